# A slow reader was closed as stalled

**Found by** the model that tested ownership. While `total_buffer` was exhausted, a client that read 256 KiB/s from a Unix socket was closed
after 3.6 s. It was a regression of the [close of stalled clients](unread-replies-hold-gateway-memory.md).

**Cause.** Progress was what the kernel had accepted. The socket takes about 2 MiB, and is writable again only once 3/4 have been read.

**Fix.** A change of `SIOCOUTQ` counts as progress too. It changes once per socket buffer, about 36 KiB on a Unix socket.

**Test.** `test_slow_reader_of_a_unix_socket_gets_its_whole_reply`. Its clients are processes, because anonymous ones are no longer closed.
