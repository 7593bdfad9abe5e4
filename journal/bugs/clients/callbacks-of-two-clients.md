# Callbacks of two clients deadlocked

**Found by** the model that tested the clients. A program had two `Client` objects, and a callback of each called
`get_size_bytes` on the other's volume. It hung for good, although the header promises `kFailedPrecondition`. An empty callback
terminated the program.

**Cause.** A blocking method refused only the thread of its own client. `~Volume` and the join of a client's thread had the same
mistake. An empty callback threw `std::bad_function_call` on the client's thread.

**Fix.** A thread-local flag marks every client's thread. On such a thread, blocking methods fail and destructors work in the
background. An asynchronous method throws `kInvalidArgument` for an empty callback, before it submits anything.

**Cost.** A callback that blocked in another client without a cycle used to work, contrary to the header, and now fails.

**Tests.** `test_callbacks_of_two_clients_do_not_deadlock`, `test_empty_callback_is_refused`.
