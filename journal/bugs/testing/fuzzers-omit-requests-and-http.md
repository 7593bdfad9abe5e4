# No fuzzer covered requests or HTTP

**Found by** the model that listed the known bugs. `scripts/fuzz` also did not build, because Clang 14 cannot compile
the standard library's views.

**Fix.** The fuzzers use Clang 22. `request_fuzzer` sends structured administrative, route and client requests to a
simulated cluster, and restarts it. `http_fuzzer` sends bytes to the dashboard.

**Wrong guess.** The first failures looked like a cluster that did not restart. The simulated administrator was
repeating a request that is not UTF-8, which closed its connection each time.
