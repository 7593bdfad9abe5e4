#include <malloc.h>
#include <sys/mman.h>

#include "runtime/file_system.h"
#include "tools/daemon/daemon_loop.h"
#include "tools/daemon/daemons.h"
#include "tools/dashboard/dashboard.h"

namespace buddy {
namespace {

// Keeps the allocator inside address space that is marked for huge pages, and populates as much of
// it as a leader needs. A failover visits most volumes in random order, which misses the TLB with
// 4 KiB pages, and allocates about 100 MB, whose first use takes 0.35 s on a virtual machine.
class PreparedHeap {
 public:
  PreparedHeap(Runtime& runtime, std::function<size_t()> get_volume_count)
      : get_volume_count_(std::move(get_volume_count)),
        timer_(runtime.create_timer([this] { populate_page(); })) {
    mallopt(M_MMAP_MAX, 0);
    mallopt(M_TRIM_THRESHOLD, -1);
    const std::unique_ptr<void, decltype(&free)> heap(aligned_alloc(kPageBytes, kHeapBytes), free);
    if (!heap) return;
    start_address_ = reinterpret_cast<uintptr_t>(heap.get());
    madvise(heap.get(), kHeapBytes, MADV_HUGEPAGE);
    timer_->start(kPopulateInterval);
  }

 private:
  static constexpr size_t kPageBytes = 2 * kMiB;
  static constexpr size_t kHeapBytes = 1536 * kMiB;
  static constexpr size_t kBytesPerVolume = 2 * kKiB;
  static constexpr Duration kPopulateInterval = 50ms;

  void populate_page() {
    if (populated_bytes_ + kPageBytes <=
        std::min(get_volume_count_() * kBytesPerVolume, kHeapBytes)) {
      // NOLINTNEXTLINE(performance-no-int-to-ptr): the range belongs to the allocator again.
      madvise(reinterpret_cast<void*>(start_address_ + populated_bytes_), kPageBytes,
              MADV_POPULATE_WRITE);
      populated_bytes_ += kPageBytes;
    }
    timer_->start(kPopulateInterval);
  }

  const std::function<size_t()> get_volume_count_;
  uintptr_t start_address_ = 0;
  size_t populated_bytes_ = 0;
  std::unique_ptr<Timer> timer_;
};

}  // namespace

Result<> run_controller(const ControllerConfig& config) {
  RETURN_IF_ERROR(create_private_directory(config.data_directory));
  auto loop = create_daemon_loop(config);
  RETURN_IF_ERROR(loop);
  auto log = create_etcd_log(**loop, config.etcd);
  RETURN_IF_ERROR(log);
  auto controller = start_controller(**loop, config.options, std::move(*log));
  RETURN_IF_ERROR(controller);
  PreparedHeap heap(**loop, [&] { return (*controller)->get_state().volumes.size(); });
  Result<std::unique_ptr<Listener>> dashboard;
  if (!config.dashboard_address.empty()) {
    const auto query = std::bind_front(&Controller::query, controller->get());
    dashboard =
        start_http_server(**loop, config.dashboard_address, make_dashboard_routes(**loop, query));
  }
  RETURN_IF_ERROR(dashboard);
  // Every decision is in the log, so there is nothing to hand over.
  return run_daemon_loop(**loop, config, make_collector(**controller), [&] { (*loop)->stop(); });
}

}  // namespace buddy
