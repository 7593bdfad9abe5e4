# Several event loops in one gateway

## Problem

One loop spends about 10 us on a 4 KiB write, three quarters of it in the kernel's socket code, so a
gateway stopped at about 100,000 writes/s. The goal of 400,000 needs at least four cores.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| `SO_REUSEPORT`, or accepting in turn | The connections of a volume must share one attachment and one request queue, and the volume is known only late in the handshake. |
| NBD on the main loop, sockets and clients on workers | Every request crosses threads four times, which depth 1 pays for. |
| Sessions on the main loop, transmission on workers | Closing an old connection before a new one opens is synchronous today, and safety depends on it. |
| **One whole gateway per loop, and the connection moves** | Chosen. No request crosses a thread, and the session logic stays single-threaded. |

## Details

- The new loop gets the handshake's state by replaying the client's flags and the options that set
  state, with their replies suppressed. A structure for that state would have to follow every new option.
- The loop count is a constant, and a volume's loop is a hash of its name. Each loop has its own
  session files, so a count that followed the machine's cores would lose sessions after a change.
  A loop starts with its first connection, so a small gateway pays for none that it does not use.
- The limits on connections and memory are two shared atomic counters. Dividing them by eight would
  have refused large requests at the documented minimum.
- Two busy volumes share a loop with a probability of 1/8.

In three alternating runs with 24 volumes in tmpfs, 113,000 to 135,000 writes/s became 353,000 to 414,000.
