#pragma once

// The blocking form of DurableLog's operations. docs/etcd.md gives the key layout.

#include "control/log/durable_log.h"
#include "etcd/client/etcd_api.h"

namespace buddy {

struct AppendRequest {
  LogHead expected;
  uint64_t term = 0;
  std::string record;
  // Random. Tells this append from another controller's with the same content.
  uint64_t nonce = 0;
};

// Putting this into etcd sets LogHead::is_truncated.
KeyValue make_truncation_marker();

Result<LogPage> read_log_page(HttpsClient& client, uint64_t first_index, size_t max_record_count,
                              Duration timeout);
Result<bool> append_log_record(HttpsClient& client, const AppendRequest& request, Duration timeout);

// `nonce` is random, and separates concurrent uploads for one index.
Result<> write_log_snapshot(HttpsClient& client, const LogSnapshot& snapshot, uint64_t nonce);
Result<LogSnapshot> read_log_snapshot(HttpsClient& client);

}  // namespace buddy
