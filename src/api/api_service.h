#pragma once

#include "api/key_sessions.h"
#include "api/operations.h"
#include "common/metrics.h"
#include "runtime/io_uring_runtime.h"

namespace buddy {

// Answers the requests of docs/api.md. It keeps nothing that a restart could lose. Only
// handle_request may be called from other threads than the loop's.
class ApiService {
 public:
  ApiService(EventLoop& loop, uint32_t requests_per_second);

  void set_cells(const CellAddresses& cells) { sessions_.set_cells(cells); }
  // Blocks, so it must not run on the loop's thread.
  HttpsResponse handle_request(const HttpsRequest& request);
  void collect_metrics(MetricList& metrics) const;

 private:
  HttpsResponse admit_request(const HttpsRequest& request);
  HttpsResponse run_operation(const ParsedRequest& request, KeySession& session,
                              const std::function<bool()>& is_cancelled);

  EventLoop& loop_;
  const ApiDescription description_;
  OperationTable operations_;
  std::timed_mutex scan_mutex_;
  KeySessions sessions_;
  std::map<int, uint64_t> response_counts_ = {{200, 0}};  // By HTTP status.
};

}  // namespace buddy
