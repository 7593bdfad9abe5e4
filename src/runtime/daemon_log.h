#pragma once

#include "common/log.h"

namespace buddy {

// Writes this process's log records to standard error, rate-limited per event name. Call it once,
// before starting threads. It ignores SIGPIPE, so that the process outlives the log's reader.
void install_daemon_log(LogLevel minimum_level);

// Waits until all records have been written, but at most 2 s, because the reader may have stopped.
// Runs at exit; call it before exec.
void flush_daemon_log();

}  // namespace buddy
