# Any key could declare a truncation harmless

**Found by** the model that followed up leads from the design review.

**How it showed.** Both members lose the last acknowledged write, and wait. A read-only key sends one request with the writer's identifier, its
generation and `acknowledged_sequence=1`. The request is refused, but the volume serves again without the write.

**Cause.** `is_truncation_harmless` compared only the client's identifier, which any key can claim in its hello.

**Fix.** `may_give_evidence` requires the key of the attachment's gateway, or one that may write every volume. The evidence of a loss uses it too.

**Cost.** None. **Test.** `WriterEvidenceTest.AnotherKeyCannotPoseAsTheWriter`.
