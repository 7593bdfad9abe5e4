#include "etcd/client/numeric_peer_url.h"

#include <algorithm>

#include "common/log.h"
#include "runtime/host_cache.h"

namespace buddy {
namespace {

// Empty if `member` has no such peer address.
std::string get_peer_address(const ListedMember& member, bool is_named) {
  const auto address = std::ranges::find(member.peer_addresses, is_named, has_host_name);
  return address == member.peer_addresses.end() ? "" : *address;
}

// Keeps the named URL. An empty `numeric_address` removes the numeric one.
Result<> set_numeric_peer_url(HttpsClient& client, ListedMember& member,
                              const std::string& numeric_address, CallTiming timing) {
  std::vector<std::string> addresses = {get_peer_address(member, /*is_named=*/true)};
  if (!numeric_address.empty()) addresses.insert(addresses.begin(), numeric_address);
  Json request = {{"ID", std::to_string(member.identifier)}};
  for (const std::string& address : addresses) request["peerURLs"] += make_member_url(address);
  RETURN_IF_ERROR(call_membership(client, "update", request, timing));
  member.peer_addresses = std::move(addresses);
  return {};
}

bool is_resolved_to(const std::string& named_address, const std::string& numeric_address) {
  const auto resolution = find_cached_address(named_address);
  const auto numeric = parse_host_and_port(numeric_address);
  return resolution && *resolution && numeric &&
         std::ranges::count(**resolution, numeric->host, format_ip_address) > 0;
}

}  // namespace

std::string find_numeric_peer_address(const ListedMember& member) {
  const std::string named = get_peer_address(member, /*is_named=*/true);
  const std::string ip_address = named.empty() ? "" : find_address_hint(named);
  if (ip_address.empty()) return "";
  return join_address(ip_address, parse_host_and_port(named).value().port);
}

Result<> publish_numeric_peer_url(HttpsClient& client, std::vector<ListedMember>& members,
                                  ListedMember& member, const std::string& numeric_address,
                                  CallTiming timing) {
  for (ListedMember& holder : members) {
    if (std::ranges::count(holder.peer_addresses, numeric_address) == 0) continue;
    if (&holder == &member) return {};
    const std::string named = get_peer_address(holder, /*is_named=*/true);
    if (named.empty() || is_resolved_to(named, numeric_address)) {
      return make_error(ErrorCode::kAlreadyExists,
                        "etcd members {} and {} both have the address {}", member.name, holder.name,
                        numeric_address);
    }
    RETURN_IF_ERROR(set_numeric_peer_url(client, holder, "", timing));
  }
  RETURN_IF_ERROR(set_numeric_peer_url(client, member, numeric_address, timing));
  log_event(LogLevel::kInfo, "etcd_peer_address_added", "name={} address={}", member.name,
            numeric_address);
  return {};
}

Result<> correct_numeric_peer_urls(HttpsClient& client, CallTiming timing) {
  auto members = call_membership(client, "list", Json::object(), timing);
  RETURN_IF_ERROR(members);
  // Collected first, because publishing one member's URL can remove another's.
  std::vector<std::pair<ListedMember*, std::string>> corrections;
  for (ListedMember& member : *members) {
    const std::string stored = get_peer_address(member, /*is_named=*/false);
    const std::string current = find_numeric_peer_address(member);
    if (!stored.empty() && !current.empty() &&
        !is_resolved_to(get_peer_address(member, /*is_named=*/true), stored)) {
      corrections.emplace_back(&member, current);
    }
  }
  for (const auto& [member, current] : corrections) {
    Result<> result = publish_numeric_peer_url(client, *members, *member, current, timing);
    if (!result && result.error().code == ErrorCode::kAlreadyExists) {
      result = set_numeric_peer_url(client, *member, "", timing);
    }
    RETURN_IF_ERROR(result);
  }
  return {};
}

}  // namespace buddy
