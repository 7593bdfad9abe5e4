#include "attachment/gateway_access.h"

#include <algorithm>

#include "common/checksum.h"

namespace buddy {
namespace {

using Entry = proto::Attachment;

uint64_t hash_gateway(const std::string& gateway) {
  return compute_checksum(std::as_bytes(std::span(gateway)));
}

bool is_gateway_known(const Entry& token, const std::string& gateway) {
  return std::ranges::count(token.known_gateways(), hash_gateway(gateway)) != 0;
}

}  // namespace

bool may_be_used_at(const Entry& attachment, const std::string& gateway) {
  if (attachment.role() == Entry::FENCED) return false;
  if (attachment.gateway() == gateway || is_unclaimed(attachment)) return true;
  return attachment.is_preemptible() && !is_gateway_fenced(attachment, gateway) &&
         (attachment.known_gateways().empty() || is_gateway_known(attachment, gateway));
}

bool names_gateway(const proto::AttachmentTable& table, const std::string& gateway) {
  return table.last_fenced_gateway() == gateway ||
         std::ranges::any_of(table.attachments(), [&](const Entry& entry) {
           return entry.gateway() == gateway || is_gateway_known(entry, gateway);
         });
}

Result<> check_detached_from(const proto::AttachmentTable& table, const std::string& volume_name,
                             const std::string& gateway) {
  const auto entry = std::ranges::find_if(
      table.attachments(), [&](const Entry& other) { return may_be_used_at(other, gateway); });
  if (entry == table.attachments().end()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "volume '{0}' has the attachment {1}, {2}; run `buddy volume detach {0} {3}`",
                    volume_name, describe_attachment(*entry),
                    is_unclaimed(*entry)
                        ? "whose gateway is unknown since the upgrade from 0.3.0"
                        : fmt::format("which gateway {} can still open, because it has --preempt, "
                                      "and the upgrade is not finalized or {} gateways are fenced",
                                      gateway, kMaxListedGatewayCount),
                    entry->name());
}

bool is_gateway_fenced(const Entry& token, const std::string& gateway) {
  return std::ranges::count(token.fenced_gateways(), hash_gateway(gateway)) != 0;
}

void begin_known_gateways(Entry& token) {
  token.add_known_gateways(hash_gateway(token.gateway()));
}

void admit_gateway(Entry& token, const std::string& gateway) {
  auto& fenced = *token.mutable_fenced_gateways();
  fenced.erase(std::remove(fenced.begin(), fenced.end(), hash_gateway(gateway)), fenced.end());
  if (token.known_gateways().empty() || is_gateway_known(token, gateway)) return;
  if (token.known_gateways_size() == kMaxListedGatewayCount) return token.clear_known_gateways();
  token.add_known_gateways(hash_gateway(gateway));
}

void fence_gateway(Entry& token, const std::string& gateway) {
  if (token.fenced_gateways_size() < kMaxListedGatewayCount) {
    token.add_fenced_gateways(hash_gateway(gateway));
  }
}

}  // namespace buddy
