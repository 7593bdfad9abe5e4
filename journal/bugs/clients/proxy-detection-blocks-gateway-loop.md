# Proxy detection blocked a gateway's first loop

**Found by** the stage `threads` of the test suite, after the fix for proxies that do not fork. With 20 clients of
one Python process reconnecting, the gateway's first loop under ThreadSanitizer did not answer a metrics request for
about 20 s.

**Cause.** For each connection of an unknown program with several sockets, `may_be_proxy` read `/proc/PID/net/tcp`
and `tcp6` to their ends. Closed connections made the first 14,000 to 33,000 lines long, and `cat` alone took 0.14 s
for it.

**Fix.** It looks at TCP sockets only if the process has a socket that is no Unix socket, and asks `sock_diag` for
those that are not in TIME_WAIT. That interface sees only the gateway's network namespace, so any TCP socket of a
process in another one now makes it a proxy.

**Attempts and wrong guesses.** Parsing the tables without allocations, and ending at the last socket, fixed only
the case with Unix sockets: the kernel's formatting was the larger cost.

**Test.** `test_clients_reconnect_on_several_loops_until_the_gateway_stops`, both cases of which failed without the
fix while the table was that long.
