#include "runtime/host_cache.h"

#include <algorithm>
#include <deque>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "common/log.h"
#include "common/units.h"

namespace buddy {
namespace {

using Clock = std::chrono::steady_clock;
using Callback = std::function<void(Resolution)>;

constexpr size_t kMaxThreadCount = 16;
// A use of an entry starts a lookup if the last one ended this long ago.
constexpr Duration kRefreshInterval = 2s;

Resolution resolve_host(const std::string& host) {
  return resolve_address(join_address(host, 0));
}

Resolution apply_port(Resolution resolution, uint16_t port) {
  if (!resolution) return resolution;
  for (SocketAddress& address : *resolution) address.set_port(port);
  return resolution;
}

class HostCache {
 public:
  // Keeps `callback`, if it is set, exactly when it returns nothing.
  std::optional<Resolution> find_host(const HostAndPort& name, const Callback& callback) {
    const std::lock_guard lock(mutex_);
    Entry& entry = entries_[name.host];
    const bool is_awaited = callback && entry.addresses.empty();
    if (is_awaited) entry.waiters.emplace_back(name.port, callback);
    entries_by_port_[name.port].insert(&entry);
    if (is_awaited || Clock::now() >= entry.refresh_time) start_lookup(name.host);
    if (entry.addresses.empty()) return std::nullopt;
    return apply_port(entry.addresses, name.port);
  }

  bool is_reassigned(const HostAndPort& name, const SocketAddress& address) {
    const std::lock_guard lock(mutex_);
    const Entry& entry = entries_[name.host];
    if (std::ranges::none_of(entries_by_port_[name.port], [&](const Entry* other) {
          return other != &entry && other->has_address(address);
        })) {
      return false;
    }
    if (Clock::now() >= entry.refresh_time) start_lookup(name.host);
    return !entry.has_address(address);
  }

  void add_hint(const std::string& host, std::vector<SocketAddress> addresses) {
    const std::lock_guard lock(mutex_);
    if (Entry& entry = entries_[host]; !entry.is_resolved) entry.addresses = std::move(addresses);
  }

  void demote_address(const std::string& host, const SocketAddress& address) {
    const std::lock_guard lock(mutex_);
    std::ranges::stable_partition(entries_[host].addresses, [&](const SocketAddress& other) {
      return !have_same_host(other, address);
    });
  }

 private:
  struct Entry {
    bool has_address(const SocketAddress& address) const {
      return std::ranges::any_of(addresses, std::bind_front(have_same_host, std::cref(address)));
    }

    std::vector<SocketAddress> addresses;
    bool is_resolved = false;  // `addresses` is from a lookup, not from a hint.
    bool is_lookup_pending = false;
    Clock::time_point refresh_time;
    std::vector<std::pair<uint16_t, Callback>> waiters;  // With their ports.
  };

  void start_lookup(const std::string& host) {
    if (std::exchange(entries_[host].is_lookup_pending, true)) return;
    queued_hosts_.push_back(host);
    if (thread_count_ == kMaxThreadCount) return;
    ++thread_count_;
    // Detached, because getaddrinfo cannot be cancelled and must not delay a shutdown.
    std::thread([this] {
      while (const auto host = take_queued_host()) finish_lookup(*host, resolve_host(*host));
    }).detach();
  }

  // Awaited hosts go first. The calling thread must end if there is none.
  std::optional<std::string> take_queued_host() {
    const std::lock_guard lock(mutex_);
    if (queued_hosts_.empty()) {
      --thread_count_;
      return std::nullopt;
    }
    auto next = std::ranges::find_if(
        queued_hosts_, [&](const std::string& host) { return !entries_[host].waiters.empty(); });
    if (next == queued_hosts_.end()) next = queued_hosts_.begin();
    std::string host = std::move(*next);
    queued_hosts_.erase(next);
    return host;
  }

  void finish_lookup(const std::string& host, Resolution resolution) {
    std::unique_lock lock(mutex_);
    Entry& entry = entries_[host];
    entry.is_lookup_pending = false;
    entry.refresh_time = Clock::now() + kRefreshInterval;
    if (resolution) {
      // Known addresses keep their order, and new ones go first.
      const auto find_rank = [&](const SocketAddress& address) {
        const auto known =
            std::ranges::find_if(entry.addresses, std::bind_front(have_same_host, address));
        return known == entry.addresses.end() ? -1 : known - entry.addresses.begin();
      };
      std::ranges::stable_sort(*resolution, {}, find_rank);
      entry.addresses = *resolution;
      entry.is_resolved = true;
    } else if (!entry.addresses.empty()) {
      log_event(LogLevel::kWarning, "host_lookup_failed", "error=\"{}\" retained_address={}",
                resolution.error().message, format_ip_address(entry.addresses.front()));
      resolution = entry.addresses;
    }
    const auto waiters = std::exchange(entry.waiters, {});
    lock.unlock();
    for (const auto& [port, callback] : waiters) callback(apply_port(resolution, port));
  }

  std::mutex mutex_;
  std::map<std::string, Entry> entries_;
  std::map<uint16_t, std::set<const Entry*>> entries_by_port_;
  std::deque<std::string> queued_hosts_;
  size_t thread_count_ = 0;
};

HostCache& get_host_cache() {
  static auto* const cache = new HostCache;  // Never destroyed: its threads outlive main.
  return *cache;
}

std::optional<Resolution> find_address(const std::string& address, const Callback& callback) {
  if (!has_host_name(address)) return resolve_address(address);
  return get_host_cache().find_host(parse_host_and_port(address).value(), callback);
}

}  // namespace

std::optional<Resolution> find_cached_address(const std::string& address) {
  return find_address(address, {});
}

void await_cached_address(const std::string& address, Callback callback) {
  if (auto resolution = find_address(address, callback)) callback(std::move(*resolution));
}

void add_address_hint(const std::string& address, const std::string& ip_address) {
  if (!has_host_name(address) || has_host_name(join_address(ip_address, 0))) return;
  if (Resolution hint = resolve_host(ip_address)) {
    get_host_cache().add_hint(parse_host_and_port(address).value().host, std::move(*hint));
  }
}

void demote_cached_address(const std::string& address, const SocketAddress& resolved) {
  if (!has_host_name(address)) return;
  get_host_cache().demote_address(parse_host_and_port(address).value().host, resolved);
}

bool is_address_reassigned(const std::string& address, const SocketAddress& resolved) {
  return has_host_name(address) &&
         get_host_cache().is_reassigned(parse_host_and_port(address).value(), resolved);
}

std::string find_address_hint(const std::string& address) {
  const auto resolution = has_host_name(address) ? find_cached_address(address) : std::nullopt;
  if (!resolution || !*resolution) return "";
  const auto remote = std::ranges::find_if_not(**resolution, is_local_address);
  return remote == (*resolution)->end() ? "" : format_ip_address(*remote);
}

}  // namespace buddy
