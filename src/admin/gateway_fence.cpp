#include "admin/gateway_fence.h"

#include "attachment/gateway_access.h"
#include "common/name_list.h"
#include "control/restore/substitute_names.h"
#include "health/stall_bound.h"

namespace buddy {
namespace {

// No round begins after the first, and no volume after the second.
constexpr Duration kRetryTimeout = kStallBound;
constexpr Duration kQueueTimeout = 15s;
constexpr Duration kRetryDelay = 100ms;
constexpr CallTimeouts kSurveyTimeouts{.reply = 10s, .leader = 6s};
constexpr size_t kMaxRunningCount = 512;
constexpr size_t kMaxListedNames = 10;

bool is_attached_at(const proto::AttachmentTable& table, const std::string& gateway) {
  return std::ranges::any_of(table.attachments(), [&](const proto::Attachment& attachment) {
    return attachment.gateway() == gateway && attachment.role() != proto::Attachment::FENCED;
  });
}

}  // namespace

Result<> FenceReport::check_complete(const std::string& gateway) const {
  std::vector<std::string> causes;
  for (const bool is_known : {true, false}) {
    std::vector<std::string> names;
    for (const UnfencedVolume& volume : remaining_volumes) {
      if (volume.is_known_attached == is_known) names.push_back(volume.name);
    }
    if (names.empty()) continue;
    causes.push_back(
        fmt::format("no primary has confirmed the detach of {}, which {} attached there",
                    format_names(names, kMaxListedNames), is_known ? "were" : "may be"));
  }
  ErrorCode code = ErrorCode::kUnavailable;
  for (const auto& [cell, error] : incomplete_cells) {
    if (!is_retryable(error.code)) code = error.code;
    causes.push_back(fmt::format("cell {} may have further volumes ({})", cell, error.message));
  }
  if (causes.empty()) return {};
  return make_error(code, "gateway {:?} is not fenced: {}", gateway, fmt::join(causes, "; "));
}

GatewayFence::GatewayFence(CellCalls& cells, std::string gateway,
                           std::function<void(FenceReport)> callback,
                           std::function<bool()> is_cancelled)
    : cells_(cells),
      gateway_(std::move(gateway)),
      is_cancelled_(std::move(is_cancelled)),
      callback_(std::move(callback)),
      start_time_(cells.get_runtime().get_time()) {
  for (const CellId cell : cells.list_cells()) {
    CellFence& fence = fences_.emplace_back(CellFence{cell});
    fence.timer = cells.get_runtime().create_timer([this, &fence] { start_round(fence); });
    start_round(fence);
  }
}

void GatewayFence::start_round(CellFence& fence) {
  proto::AdminRequest request;
  request.mutable_survey_gateway()->set_name(gateway_);
  cells_.call_cell(fence.cell, request, kSurveyTimeouts, [this, &fence](const auto& reply) {
    fence.completeness = reply.and_then([&](const proto::AdminReply& list) {
      return queue_volumes(fence, list.gateway_volumes());
    });
    if (!fence.completeness || reply->gateway_volumes().has_all_candidates())
      return advance_round(fence);
    queue_other_volumes(fence, "");
  });
}

void GatewayFence::queue_other_volumes(CellFence& fence, const std::string& after_name) {
  proto::AdminRequest request;
  request.mutable_list_volumes()->set_after_name(after_name);
  cells_.call_cell(fence.cell, request, kSurveyTimeouts, [this, &fence](const auto& reply) {
    if (!reply) {
      fence.completeness = tl::unexpected(reply.error());
      return advance_round(fence);
    }
    const proto::VolumePage& page = reply->volume_page();
    std::set<std::string> queued_names;
    for (const UnfencedVolume& volume : fence.queue) queued_names.insert(volume.name);
    for (const proto::VolumeDescription& volume : page.volumes()) {
      if (volume.epoch() != 0 && !queued_names.contains(volume.name()))
        fence.queue.push_back({volume.name(), false});
    }
    if (page.next_after_name().empty()) return advance_round(fence);
    queue_other_volumes(fence, page.next_after_name());
  });
}

Result<> GatewayFence::queue_volumes(CellFence& fence, const proto::GatewayVolumes& list) {
  if (!fence.client) {
    auto client = cells_.create_cell_client(fence.cell, kStallBound);
    RETURN_IF_ERROR(client);
    fence.client = std::move(*client);
  }
  fence.failures.clear();
  for (const std::string& name : list.attached_volumes()) fence.queue.push_back({name, true});
  for (const std::string& name : list.unanswered_volumes()) fence.queue.push_back({name, false});
  if (list.may_lack_volumes()) {
    return make_error(ErrorCode::kUnavailable, "its restore is unconfirmed");
  }
  if (list.omitted_count() == 0) return {};
  return make_error(ErrorCode::kUnavailable, "{} more have not been checked", list.omitted_count());
}

void GatewayFence::advance_round(CellFence& fence) {
  const bool is_overdue = cells_.get_runtime().get_time() >= start_time_ + kQueueTimeout;
  for (; !fence.queue.empty() && fence.running_count < kMaxRunningCount; fence.queue.pop_front()) {
    if (is_overdue) {
      fence.queue.front().reason = "the call has timed out before it could ask the primary";
      fence.failures.push_back(fence.queue.front());
    } else {
      ++fence.running_count;
      fence_volume(fence, fence.queue.front());
    }
  }
  if (fence.running_count == 0) end_round(fence);
}

// A primary answers an inspection from a committed table of the current epoch.
void GatewayFence::fence_volume(CellFence& fence, const UnfencedVolume& volume) {
  proto::AttachmentChange inspection;
  inspection.mutable_inspect();
  fence.client->change_attachments(volume.name, inspection, [=, this, &fence](const auto& state) {
    // A leader lists its imports, which no client can open.
    if (!state && state.error().code == ErrorCode::kNotFound &&
        volume.name.starts_with(kImportPrefix)) {
      return end_volume(fence, volume, {});
    }
    if (!state) return end_volume(fence, volume, tl::unexpected(state.error()));
    report_.is_gateway_named |= names_gateway(state->table(), gateway_);
    if (check_detached_from(state->table(), volume.name, gateway_))
      return end_volume(fence, volume, {});
    const bool is_attached = is_attached_at(state->table(), gateway_);
    if (is_cancelled_()) {
      return end_volume(fence, {volume.name, is_attached},
                        make_error(ErrorCode::kUnavailable, "the caller has cancelled the fence"));
    }
    proto::AttachmentChange change;
    change.mutable_detach_gateway()->set_gateway(gateway_);
    fence.client->change_attachments(volume.name, change, [=, this, &fence](const auto& result) {
      const Result<> outcome = result.and_then([&](const proto::AttachmentResult& changed) {
        return check_detached_from(changed.table(), volume.name, gateway_);
      });
      if (outcome) report_.fenced_volumes.insert(volume.name);
      end_volume(fence, {volume.name, is_attached && !result}, outcome);
    });
  });
}

// Even a volume that is not found needs another round, because a restore can rename it.
void GatewayFence::end_volume(CellFence& fence, UnfencedVolume volume, const Result<>& result) {
  if (!result) {
    volume.reason = result.error().message;
    fence.failures.push_back(std::move(volume));
  }
  --fence.running_count;
  advance_round(fence);
}

void GatewayFence::end_round(CellFence& fence) {
  const bool may_improve =
      fence.completeness ? !fence.failures.empty() : is_retryable(fence.completeness.error().code);
  if (may_improve && !is_cancelled_() &&
      cells_.get_runtime().get_time() < start_time_ + kRetryTimeout)
    return fence.timer->start(kRetryDelay);
  std::ranges::move(fence.failures, std::back_inserter(report_.remaining_volumes));
  if (!fence.completeness) report_.incomplete_cells.emplace(fence.cell, fence.completeness.error());
  if (++finished_cell_count_ < fences_.size()) return;
  std::ranges::sort(report_.remaining_volumes, {}, [](const UnfencedVolume& volume) {
    return std::pair(!volume.is_known_attached, std::string_view(volume.name));
  });
  callback_(std::move(report_));
}

}  // namespace buddy
