#include "api/key_sessions.h"

#include "rpc/key_file.h"

namespace buddy {
namespace {

constexpr size_t kMaxRunningCountPerKey = 128;
constexpr uint64_t kSessionsPerSecond = 100;
constexpr uint64_t kSessionsPerSecondPerPeer = 20;
// Each rate may be exceeded by this much of its own time.
constexpr Duration kBurstDuration = 1s;
// `buddy key rotate` waits for the connections of earlier tokens to close.
constexpr Duration kConnectionTimeout = 3s;
constexpr Duration kSessionTimeout = 24h;
constexpr Duration kCleanupInterval = 1s;

bool try_consume(RateLimiter& limiter, MonotonicTime now) {
  if (limiter.get_delay(now) + RateLimiter::kBurstDuration > kBurstDuration) return false;
  limiter.consume(now, 1);
  return true;
}

bool has_reached_leader(KeySession& session) {
  const CellCalls& cells = session.admin->get_cells();
  return std::ranges::any_of(cells.list_cells(),
                             [&](CellId cell) { return cells.get_session_count(cell) > 0; });
}

tl::unexpected<HttpsResponse> make_rate_refusal(const std::string& message) {
  return tl::unexpected(make_error_response(429, "too_many_requests", message));
}

}  // namespace

KeySessions::KeySessions(Runtime& runtime, uint32_t requests_per_second)
    : runtime_(runtime),
      requests_per_second_(requests_per_second),
      cleanup_timer_(runtime.create_timer([this] { remove_idle_entries(); })) {
  session_limiter_.set_rate(kSessionsPerSecond);
  cleanup_timer_->start(kCleanupInterval);
}

void KeySessions::set_cells(const CellAddresses& cells) {
  if (std::exchange(cells_, cells) != cells) sessions_.clear();
}

tl::expected<std::shared_ptr<KeySession>, HttpsResponse> KeySessions::begin_request(
    const Key& key, const std::string& peer_host) {
  const std::string encoded_key = encode_key(key);
  auto entry = sessions_.find(encoded_key);
  if (entry == sessions_.end()) {
    if (!try_admit_session(peer_host))
      return make_rate_refusal("too many requests have had a token that is new or invalid");
    const auto session = std::make_shared<KeySession>();
    session->key = key;
    session->limiter.set_rate(requests_per_second_);
    entry = sessions_.emplace(encoded_key, session).first;
  }
  KeySession& session = *entry->second;
  if (session.running_count == kMaxRunningCountPerKey) {
    return make_rate_refusal(fmt::format("key '{}' has the maximum of {} running requests",
                                         key.principal.name, kMaxRunningCountPerKey));
  }
  session.last_use_time = runtime_.get_time();
  if (!try_consume(session.limiter, session.last_use_time)) {
    return make_rate_refusal(fmt::format("key '{}' exceeds {} requests per second",
                                         key.principal.name, requests_per_second_));
  }
  ++session.running_count;
  if (session.admin == nullptr) {
    session.admin = std::make_unique<ClusterAdmin>(
        runtime_, ClientOptions{.cells = cells_, .credential = Credential(key)});
  }
  return entry->second;
}

void KeySessions::end_request(const std::shared_ptr<KeySession>& session, bool is_key_refused) {
  --session->running_count;
  session->is_accepted = session->is_accepted || has_reached_leader(*session);
  if (!is_key_refused && (session->running_count > 0 || session->is_accepted)) return;
  const auto entry = sessions_.find(encode_key(session->key));
  if (entry != sessions_.end() && entry->second == session) sessions_.erase(entry);
}

bool KeySessions::try_admit_session(const std::string& peer_host) {
  const MonotonicTime now = runtime_.get_time();
  const auto known = peer_session_limiters_.find(peer_host);
  RateLimiter limiter = known != peer_session_limiters_.end() ? known->second : RateLimiter();
  limiter.set_rate(kSessionsPerSecondPerPeer);
  if (!try_consume(limiter, now) || !try_consume(session_limiter_, now)) return false;
  peer_session_limiters_[peer_host] = limiter;
  return true;
}

void KeySessions::remove_idle_entries() {
  const MonotonicTime now = runtime_.get_time();
  std::erase_if(peer_session_limiters_,
                [&](const auto& entry) { return entry.second.is_full(now); });
  std::erase_if(sessions_, [&](const auto& entry) {
    return now - entry.second->last_use_time > kSessionTimeout;
  });
  for (const auto& [encoded_key, session] : sessions_) {
    if (session->running_count == 0 && now - session->last_use_time > kConnectionTimeout)
      session->admin.reset();
  }
  cleanup_timer_->start(kCleanupInterval);
}

}  // namespace buddy
