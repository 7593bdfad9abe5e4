#pragma once

#include <functional>

#include "common/result.h"

namespace buddy {

// Suspends every later renameat of the calling thread, and of the program that it executes, until
// `hook` has returned in a child process. The system call fails if `hook` fails. The child ends
// with the calling thread, and the calling process gets SIGKILL when the child ends. No thread but
// the daemon log's may exist.
// Once the caller has executed a program, the child also runs `after_exec`, on a second thread.
Result<> install_rename_hook(const std::function<Result<>()>& hook,
                             const std::function<void()>& after_exec);

}  // namespace buddy
