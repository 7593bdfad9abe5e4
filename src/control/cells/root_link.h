#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "control/cells/cell_link.h"
#include "control/leader_context.h"
#include "control/membership/log_verifier.h"
#include "rpc/controller_connection.h"

namespace buddy {

// A cell's side of cell_link.h. It reports once a second, and sooner on request.
class RootLink {
 public:
  RootLink(LeaderContext& context, const ControllerOptions& options, LogVerifier& log_verifier,
           std::vector<ReportSource*> sources);

  // Sends a report as soon as the rules allow.
  void request_report();
  // Since the last answer that the root has not refused, or since this leader's takeover.
  Duration get_silence() const { return context_.runtime.get_time() - answer_time_; }
  bool has_been_answered() const { return has_been_answered_; }
  // Why no answer arrives.
  std::string describe_failure() const;

 private:
  enum class Phase { kAwaitingAppend, kIdle, kAwaitingAnswer };

  void start_session();
  void send_report_after_append();
  void become_idle(Duration report_delay);
  void send_report();
  void queue_root_cluster_id(uint64_t cluster_id);
  void handle_frame(const Frame& frame);

  LeaderContext& context_;
  LogVerifier& log_verifier_;
  const std::vector<ReportSource*> sources_;
  Phase phase_ = Phase::kIdle;
  // Only the last of these appends ends kAwaitingAppend.
  uint64_t append_count_ = 0;
  proto::CellReport report_;
  bool is_report_requested_ = false;
  std::string refusal_;
  MonotonicTime answer_time_;
  bool has_been_answered_ = false;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<ControllerConnection> connection_;
};

}  // namespace buddy
