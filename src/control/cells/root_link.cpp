#include "control/cells/root_link.h"

#include "common/log.h"
#include "common/seeded_bug.h"

namespace buddy {
namespace {

constexpr Duration kIdleInterval = 1s;
// While the root or this cell cannot use its log.
constexpr Duration kRetryInterval = 200ms;

}  // namespace

RootLink::RootLink(LeaderContext& context, const ControllerOptions& options,
                   LogVerifier& log_verifier, std::vector<ReportSource*> sources)
    : context_(context),
      log_verifier_(log_verifier),
      sources_(std::move(sources)),
      answer_time_(context.runtime.get_time()),
      timer_(context.runtime.create_timer([this] { send_report(); })),
      connection_(connect_controllers(
          context.runtime,
          options.cell == kRootCell ? options.controller_addresses : options.cells.at(kRootCell),
          options.credential,
          {.on_session_started = [this] { start_session(); },
           .on_frame = [this](Frame& frame) { handle_frame(frame); }})) {}

void RootLink::request_report() {
  is_report_requested_ = true;
  // The root answers a report without names only with its next periodic append.
  if (phase_ == Phase::kAwaitingAnswer && !has_names(report_)) phase_ = Phase::kIdle;
  if (phase_ == Phase::kIdle) timer_->start(0s);
}

std::string RootLink::describe_failure() const {
  if (!connection_->has_session()) return connection_->get_last_error().message;
  return refusal_.empty() ? "its leader does not answer" : refusal_;
}

void RootLink::start_session() {
  refusal_.clear();
  for (ReportSource* source : sources_) source->handle_new_session();
  if (is_bug_seeded("deposed_leader_reports")) return send_report();
  send_report_after_append();
}

void RootLink::send_report_after_append() {
  phase_ = Phase::kAwaitingAppend;
  timer_->stop();
  context_.queue.call_when_applied([this, count = ++append_count_] {
    if (count != append_count_) return;
    become_idle(0s);
  });
}

void RootLink::become_idle(Duration report_delay) {
  for (ReportSource* source : sources_) source->handle_applied_answer();
  phase_ = Phase::kIdle;
  timer_->start(report_delay);
}

void RootLink::send_report() {
  if (!connection_->has_session()) return;
  if (context_.work.is_mass_failover() || !log_verifier_.check_log())
    return timer_->start(kRetryInterval);
  is_report_requested_ = false;
  phase_ = Phase::kAwaitingAnswer;
  report_.Clear();
  report_.set_cell(to_integer(context_.state.get_cell()));
  report_.set_cluster_id(context_.state.cluster_id);
  report_.set_epoch(to_integer(context_.allocate_epoch()));
  report_.set_root_term(connection_->get_term());
  report_.set_root_cluster_id(context_.state.root_cluster_id);
  for (ReportSource* source : sources_) source->fill_report(report_);
  connection_->send_to_leader(FrameType::kCellReport, report_);
}

void RootLink::queue_root_cluster_id(uint64_t cluster_id) {
  proto::LogEntry entry;
  entry.set_join_root(cluster_id);
  context_.queue.add_entry(std::move(entry));
}

void RootLink::handle_frame(const Frame& frame) {
  proto::CellAnswer answer;
  if (frame.type != FrameType::kCellAnswer || !frame.decode_message(answer) ||
      phase_ != Phase::kAwaitingAnswer || answer.epoch() != report_.epoch()) {
    return;
  }
  if (std::exchange(refusal_, answer.error_message()) != refusal_ && !refusal_.empty())
    log_event(LogLevel::kWarning, "cell_report_refused", "reason=\"{}\"", refusal_);
  if (answer.is_removed()) {
    queue_root_cluster_id(0);
    return send_report_after_append();
  }
  if (!refusal_.empty()) {
    phase_ = Phase::kIdle;
    return timer_->start(kRetryInterval);
  }
  answer_time_ = context_.runtime.get_time();
  has_been_answered_ = true;
  log_verifier_.record_root_answer(answer);
  // The sources may request a report.
  phase_ = Phase::kAwaitingAppend;
  bool has_queued = context_.state.root_cluster_id == 0;
  if (has_queued) queue_root_cluster_id(answer.root_cluster_id());
  for (ReportSource* source : sources_) has_queued |= source->handle_answer(report_, answer);
  if (has_queued) return send_report_after_append();
  become_idle(is_report_requested_ ? 0s : kIdleInterval);
}

}  // namespace buddy
