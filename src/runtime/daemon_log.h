#pragma once

#include "common/log.h"

namespace buddy {

// Writes this process's log records to standard error, rate-limited per event name. Call it once,
// before starting threads.
void install_daemon_log(LogLevel minimum_level);

}  // namespace buddy
