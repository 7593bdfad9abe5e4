#include "daemon/space_monitor.h"

#include <sys/stat.h>

#include <condition_variable>
#include <filesystem>

#include "common/log.h"

namespace buddy {
namespace {

constexpr Duration kMeasurementInterval = 1s;

}  // namespace

SpaceMonitor::SpaceMonitor(ServerOptions options) : options_(std::move(options)) {
  measure_usage();
  thread_ = std::jthread([this](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    while (!std::condition_variable_any().wait_for(lock, stop, kMeasurementInterval,
                                                   [&] { return stop.stop_requested(); })) {
      measure_usage();
    }
  });
}

void SpaceMonitor::measure_usage() try {
  const auto directory = std::filesystem::path(options_.store_path).parent_path();
  uint64_t quarantined_bytes = 0;
  uint64_t usable_bytes = std::filesystem::space(directory).available;
  free_bytes_ = usable_bytes / options_.loop_count;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    struct stat status {};
    if (lstat(entry.path().c_str(), &status) != 0) continue;  // It has just been moved.
    const bool is_quarantined =
        entry.path().filename().string().find(kQuarantineInfix) != std::string::npos;
    (is_quarantined ? quarantined_bytes : usable_bytes) += status.st_blocks * S_BLKSIZE;
  }
  const uint64_t missing_bytes =
      subtract_saturating(options_.capacity_bytes * options_.loop_count, usable_bytes);
  quarantined_bytes_ = std::min(quarantined_bytes, missing_bytes) / options_.loop_count;
} catch (const std::filesystem::filesystem_error& error) {
  // The previous result stays in effect. The store reports a failed disk.
  log_event(LogLevel::kDebug, "data_directory_unreadable", "reason=\"{}\"", error.what());
}

}  // namespace buddy
