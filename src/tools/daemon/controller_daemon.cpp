#include <malloc.h>
#include <sys/mman.h>

#include "runtime/file_system.h"
#include "tools/daemon/daemon_loop.h"
#include "tools/daemon/daemons.h"
#include "tools/dashboard/dashboard.h"

namespace buddy {
namespace {

// A failover visits most volumes in random order, which misses the TLB with 4 KiB pages. This grows
// the heap by address space that is marked for huge pages, and keeps the allocator inside it.
void use_huge_pages_for_heap() {
  constexpr size_t kHeapBytes = 1536 * kMiB;
  mallopt(M_MMAP_MAX, 0);
  mallopt(M_TRIM_THRESHOLD, -1);
  const std::unique_ptr<void, decltype(&free)> heap(aligned_alloc(2 * kMiB, kHeapBytes), free);
  if (heap) madvise(heap.get(), kHeapBytes, MADV_HUGEPAGE);
}

}  // namespace

Result<> run_controller(const ControllerConfig& config) {
  RETURN_IF_ERROR(create_private_directory(config.data_directory));
  auto loop = create_daemon_loop(config);
  RETURN_IF_ERROR(loop);
  use_huge_pages_for_heap();
  auto log = create_etcd_log(**loop, config.etcd);
  RETURN_IF_ERROR(log);
  auto controller = start_controller(**loop, config.options, std::move(*log));
  RETURN_IF_ERROR(controller);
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
