#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "admin/cluster_admin.h"
#include "api/https_message.h"
#include "client/rate_limiter.h"

namespace buddy {

// The connections to the cluster with one caller's key.
struct KeySession {
  Key key;
  std::unique_ptr<ClusterAdmin> admin;    // Null while the session is idle.
  std::atomic<bool> is_accepted = false;  // By a controller.
  RateLimiter limiter;
  size_t running_count = 0;
  MonotonicTime last_use_time;
};

// Admits requests, and keeps a session for each key in use. Only controllers can tell whether a key
// is valid, so new sessions have a low rate, and one that no controller has accepted ends with its
// last request.
class KeySessions {
 public:
  KeySessions(Runtime& runtime, uint32_t requests_per_second);

  // Later requests get new sessions if these differ from the previous ones.
  void set_cells(const CellAddresses& cells);

  // A failure is the response. Call end_request after a success.
  tl::expected<std::shared_ptr<KeySession>, HttpsResponse> begin_request(
      const Key& key, const std::string& peer_host);
  void end_request(const std::shared_ptr<KeySession>& session, bool is_key_refused);

 private:
  bool try_admit_session(const std::string& peer_host);
  void remove_idle_entries();

  Runtime& runtime_;
  const uint32_t requests_per_second_;
  CellAddresses cells_;
  std::map<std::string, std::shared_ptr<KeySession>> sessions_;  // By the encoded key.
  RateLimiter session_limiter_;
  std::map<std::string, RateLimiter> peer_session_limiters_;
  std::unique_ptr<Timer> cleanup_timer_;
};

}  // namespace buddy
