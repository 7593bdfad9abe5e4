# Attaching while I/O is outstanding

A gateway attaches, detaches and requests claims while I/O is outstanding, because
[the first write decides](attachment-ownership.md#the-first-write-decides) who may write. Two of 50,000 schedules stalled
because the client library still assumed that those requests come first and last.

- A read waited for an absent copy of a damaged block. The guest's first write needed an attach, which waited for that
  read, and every other block waited for the attach. These requests now overtake reads, and I/O overtakes a claim.
  An attach or a detach still waits for earlier writes, including a partial write of such a block.
- With an `io_timeout` of 2 s, a clone's primary could not reach its parent. After each timeout it answered the
  gateway's detach, which counted as progress, so the gateway never asked for a handover. After a timeout of I/O,
  only I/O counts now.
