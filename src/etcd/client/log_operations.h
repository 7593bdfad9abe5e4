#pragma once

// The blocking form of DurableLog's operations. docs/etcd.md gives the key layout.

#include "control/log/durable_log.h"
#include "etcd/client/confirming_client.h"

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

// The last index in one member's database, unconfirmed. If `is_ordered`, the member first applies
// every committed entry.
Result<uint64_t> read_last_index(HttpsClient& client, bool is_ordered, Duration timeout);

Result<LogPage> read_log_page(ConfirmingClient& client, uint64_t first_index,
                              size_t max_record_count, Duration timeout);
Result<bool> append_log_record(ConfirmingClient& client, const AppendRequest& request,
                               Duration timeout);

// `nonce` is random, and separates concurrent uploads for one index.
Result<> write_log_snapshot(ConfirmingClient& client, const LogSnapshot& snapshot, uint64_t nonce);
Result<LogSnapshot> read_log_snapshot(ConfirmingClient& client);

}  // namespace buddy
