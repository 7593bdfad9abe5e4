# The library took a snapshot's route for a volume's

**Found by** the model that tested the clients. `look_up_size_bytes("disk@first")` returned 0, and an attach said
that the volume had been deleted. A snapshot could also be read after its detach.

**Cause.** The answer to a snapshot's lookup is a route with the identifier 0 and the size 0. A snapshot's handle
did not record its detach.

**Fix.** Each call that expects a volume refuses such a route with `kNotFound`, and a detached snapshot refuses
requests.

**Test.** `tests/test_client_library_calls.py::test_size_lookup_of_a_snapshot_is_correct_or_fails` and
`test_detached_snapshot_refuses_reads`.
