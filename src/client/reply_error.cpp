#include "client/reply_error.h"

#include <algorithm>
#include <array>

namespace buddy {
namespace {

struct StatusMeaning {
  ReplyStatus status;
  ErrorCode code;
  std::string_view description;
};

constexpr auto kStatusMeanings = std::to_array<StatusMeaning>({
    {ReplyStatus::kWrongEpoch, ErrorCode::kUnavailable, "in another epoch"},
    {ReplyStatus::kNotPrimary, ErrorCode::kUnavailable, "not the primary"},
    {ReplyStatus::kUnavailable, ErrorCode::kUnavailable, "temporarily unavailable"},
    {ReplyStatus::kWaitingForClient, ErrorCode::kUnavailable, "possibly in use by another client"},
    {ReplyStatus::kRollingBack, ErrorCode::kUnavailable, "being rolled back or deleted"},
    {ReplyStatus::kWaitingForRepair, ErrorCode::kUnavailable,
     "waiting for an absent copy of a damaged block"},
    {ReplyStatus::kWaitingForSpace, ErrorCode::kUnavailable, "waiting for spare disk space"},
    {ReplyStatus::kSuperseded, ErrorCode::kUnavailable, "superseded by a later connection"},
    {ReplyStatus::kVersionMismatch, ErrorCode::kUnavailable, "changed by another client"},
    {ReplyStatus::kReadCountOutdated, ErrorCode::kUnavailable,
     "overtaken by another client's request"},
    {ReplyStatus::kAmbiguousWrite, ErrorCode::kIoError,
     "refused, because it may repeat a write from before a reconnect or a migration, and would "
     "then revert another shared writer's write"},
    {ReplyStatus::kAttachedElsewhere, ErrorCode::kAttachedElsewhere, "read-only for this client"},
    {ReplyStatus::kFenced, ErrorCode::kFenced,
     "fenced: this client's attachment has been replaced or detached, or the volume rolled back"},
    {ReplyStatus::kDenied, ErrorCode::kUnauthenticated,
     "denied: the volume is not attached for this key, or the key's role does not permit it"},
    {ReplyStatus::kInvalidRequest, ErrorCode::kInvalidArgument, "rejected as an invalid request"},
    {ReplyStatus::kNoSpace, ErrorCode::kNoSpace, "out of disk space"},
    {ReplyStatus::kDamaged, ErrorCode::kDamaged, "damaged on every copy"},
    {ReplyStatus::kDamagedOnReachableCopies, ErrorCode::kDamagedOnReachableCopies,
     "damaged on every reachable copy"},
    {ReplyStatus::kSnapshotDeleted, ErrorCode::kNotFound, "the snapshot has been deleted"},
    {ReplyStatus::kClientUnreachable, ErrorCode::kUnavailable,
     "open at a gateway or library client that does not answer: it is cut off or has ended"},
});

StatusMeaning get_meaning(ReplyStatus status) {
  const auto* meaning = std::ranges::find(kStatusMeanings, status, &StatusMeaning::status);
  if (meaning != kStatusMeanings.end()) return *meaning;
  return {status, ErrorCode::kProtocolViolation, "answered with an unknown status"};
}

}  // namespace

std::string_view describe_status(ReplyStatus status) {
  return get_meaning(status).description;
}

Error make_reply_error(std::string_view volume_name, const RequestPart& part, ReplyStatus status) {
  const StatusMeaning meaning = get_meaning(status);
  if (status == ReplyStatus::kAttachedElsewhere || status == ReplyStatus::kFenced ||
      status == ReplyStatus::kClientUnreachable || status == ReplyStatus::kDenied) {
    return {meaning.code, fmt::format("volume '{}' is {}", volume_name, meaning.description)};
  }
  return {meaning.code, fmt::format("volume '{}': offset_bytes={} length_bytes={}: {}", volume_name,
                                    part.offset_bytes, part.length_bytes, meaning.description)};
}

}  // namespace buddy
