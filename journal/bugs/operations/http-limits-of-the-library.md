# The HTTP servers trust their library's limits

**Found by** the model that tested outside contracts. Without a token, a trailer of 70,000 bytes aborted the API daemon, and a header that arrived in small
TLS records grew it by 295 MiB. It also executed the body of a request with an unknown `Transfer-Encoding`, took a token from a trailer, accepted a request
without `Host`, and refused an absolute target.

**Cause.** Beast 1.81 applies `header_limit` only to bytes that it has not consumed, and not to a trailer, where an oversized field throws. It checks no
framing rule. The metrics port made the same assumption.

**Fix.** Both servers use `HttpRequestParser`. It shows Beast at most 8 KiB at a time, counts the header's consumed bytes, copies the header before a trailer
can join it, and checks the framing. It does no I/O, so it has a fuzzer. Refusing chunked requests would have been shorter, but HTTP clients send them.

**Cost.** An HTTP/1.1 request without `Host` now gets 400, also on the metrics port, where an oversized header gets 431 instead of 400.

**Tests.** `HttpRequestParserTest`, and `test_caller_without_a_token_cannot_exceed_the_header_limit`, which failed on 22e8773c. The finder's three scripts pass.
