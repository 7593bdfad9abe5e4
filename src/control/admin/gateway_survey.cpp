#include "control/admin/gateway_survey.h"

#include "attachment/attachment_table.h"
#include "common/seeded_bug.h"
#include "rpc/validation.h"

namespace buddy {
namespace {

constexpr Duration kAnswerTimeout = 1s;
constexpr Duration kSurveyInterval = 200ms;
constexpr size_t kMaxWaitingCallCount = 4096;
constexpr int kMaxAttachedCount = 10'000;
constexpr int kMaxUnansweredCount = 1000;

bool may_have_attachments(const Volume& volume) {
  return (volume.has_started() || volume.is_unconfirmed) && !volume.get_lineage().has_import();
}

}  // namespace

GatewaySurvey::GatewaySurvey(LeaderContext& context, ServerSessions& sessions,
                             const VolumeGateways& gateways)
    : context_(context),
      sessions_(sessions),
      gateways_(gateways),
      timer_(context.runtime.create_timer([this] { handle_timer(); })) {}

Result<> GatewaySurvey::add_request(ConnectionId connection, const proto::AdminRequest& request) {
  const std::string& gateway = request.survey_gateway().name();
  if (gateway.empty() || gateway.size() > kMaxGatewayNameBytes) {
    return make_error(ErrorCode::kInvalidArgument, "gateway name {}: expected 1 to {} bytes",
                      quote_text(gateway), kMaxGatewayNameBytes);
  }
  if (waiting_calls_.size() >= kMaxWaitingCallCount) {
    return make_error(ErrorCode::kUnavailable, "{} surveys of gateways are waiting",
                      waiting_calls_.size());
  }
  waiting_calls_.push_back({connection, request.request_id(), gateway});
  if (phase_ == Phase::kIdle) handle_timer();
  return {};
}

void GatewaySurvey::handle_timer() {
  if (phase_ == Phase::kCollecting) return end_collection();
  phase_ = Phase::kIdle;
  if (waiting_calls_.empty()) return;
  if (!context_.work.is_mass_failover()) return send_queries();
  phase_ = Phase::kPausing;
  timer_->start(kSurveyInterval);
}

void GatewaySurvey::send_queries() {
  phase_ = Phase::kCollecting;
  calls_ = std::exchange(waiting_calls_, {});
  has_all_candidates_ = true;
  for (const Call& call : calls_) attached_volumes_[call.gateway];
  proto::GatewayQuery query;
  query.set_number(++number_);
  for (const auto& [gateway, volumes] : attached_volumes_) query.add_gateways(gateway);
  answered_volumes_.reserve(context_.state.volumes.size());
  for (const Disk* disk : context_.state.disks_by_index) {
    if (!sessions_.has_session(*disk) || !context_.monitor.is_alive(*disk)) continue;
    *sessions_.get_outbox(*disk).mutable_gateway_query() = query;
    awaited_disks_.insert(disk->id);
  }
  timer_->start(awaited_disks_.empty() ? 0s : kAnswerTimeout);
}

void GatewaySurvey::handle_answer(const Disk& sender, const proto::GatewayAnswer& answer) {
  if (answer.number() != number_ || answer.volumes_size() != answer.epochs_size() ||
      awaited_disks_.erase(sender.id) == 0) {
    return;
  }
  has_all_candidates_ &= sender.server->newest_cluster_version >= kVersion8;
  for (int index = 0; index < answer.volumes_size(); ++index) {
    const Volume* volume = context_.state.volumes.find(VolumeId{answer.volumes(index)});
    if (volume != nullptr && !volume->is_unconfirmed && volume->primary == sender.id &&
        volume->epoch == Epoch{answer.epochs(index)}) {
      answered_volumes_.insert(volume->id);
    }
  }
  for (const proto::GatewayReport& match : answer.matches()) {
    for (const std::string& gateway : match.gateways()) {
      if (const auto entry = attached_volumes_.find(gateway); entry != attached_volumes_.end())
        entry->second.insert(VolumeId{match.volume()});
    }
  }
  if (awaited_disks_.empty()) timer_->start(0s);
}

// The append proves that no successor has created a volume or committed an epoch.
void GatewaySurvey::end_collection() {
  phase_ = Phase::kConfirming;
  awaited_disks_.clear();
  context_.queue.call_when_applied([this] { send_replies(); });
}

void GatewaySurvey::send_replies() {
  std::vector<const Volume*> unanswered;
  for (const auto& [id, volume] : context_.state.volumes) {
    if (!answered_volumes_.contains(id) && may_have_attachments(volume))
      unanswered.push_back(&volume);
  }
  for (const Call& call : std::exchange(calls_, {})) {
    proto::AdminReply reply;
    reply.set_request_id(call.request_id);
    *reply.mutable_gateway_volumes() = list_volumes(call.gateway, unanswered);
    context_.connections.send_message(call.connection, FrameType::kAdminReply, reply);
  }
  answered_volumes_ = {};
  attached_volumes_.clear();
  phase_ = Phase::kPausing;
  timer_->start(kSurveyInterval);
}

proto::GatewayVolumes GatewaySurvey::list_volumes(const std::string& gateway,
                                                  const std::vector<const Volume*>& unanswered) {
  proto::GatewayVolumes list;
  list.set_may_lack_volumes(context_.state.is_restore_unconfirmed);
  list.set_has_all_candidates(has_all_candidates_);
  const auto add_volume = [&](const Volume& volume, bool is_attached) {
    auto& names =
        *(is_attached ? list.mutable_attached_volumes() : list.mutable_unanswered_volumes());
    if (names.size() < (is_attached ? kMaxAttachedCount : kMaxUnansweredCount)) {
      *names.Add() = volume.name;
    } else {
      list.set_omitted_count(list.omitted_count() + 1);
    }
  };
  for (const VolumeId id : attached_volumes_.at(gateway)) {
    const Volume* volume = context_.state.volumes.find(id);
    if (volume != nullptr && answered_volumes_.contains(id)) add_volume(*volume, true);
  }
  // More than the lists hold need another survey anyway, and this loop runs for each request.
  const size_t count = std::min<size_t>(unanswered.size(), kMaxAttachedCount);
  list.set_omitted_count(list.omitted_count() + unanswered.size() - count);
  for (const Volume* volume : std::span(unanswered).first(count)) {
    const bool was_attached = gateways_.is_attached(*volume, gateway).value_or(false);
    if (was_attached || !is_bug_seeded("survey_trusts_earlier_reports"))
      add_volume(*volume, was_attached);
  }
  return list;
}

}  // namespace buddy
