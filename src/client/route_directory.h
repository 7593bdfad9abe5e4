#pragma once

#include <list>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include <absl/container/btree_set.h>

#include "client/client.h"
#include "client/completion_queue.h"
#include "client/route_source.h"
#include "common/lifetime.h"
#include "rpc/controller_connection.h"
#include "rpc/health.pb.h"

namespace buddy {

// The client's side of the control protocol: lookups, subscriptions and server addresses. All
// requests of one loop iteration share a message, and a new session repeats what is outstanding.
// Every controller gets the subscriptions, so that a takeover needs no message from a client.
// Without a leader, the standbys are asked for the routes whose subscription awaits one.
//
// It serves one cell. The methods are those of RouteSource.
class RouteDirectory {
 public:
  using Handlers = RouteSource::Handlers;
  using ListCallback = RouteSource::ListCallback;
  // From the root, for a name that it does not have itself.
  struct Referral {
    std::optional<CellId> cell;  // Absent if any cell may have it.
  };
  using Answer = std::variant<proto::Route, Referral>;
  using AnswerCallback = std::function<void(Result<Answer>)>;

  // Unless options.cells is empty, it accepts answers only from a leader of `cell`.
  RouteDirectory(Runtime& runtime, const ClientOptions& options, Handlers handlers,
                 CellId cell = kRootCell);

  void look_up(const std::string& name, AnswerCallback callback);
  void list_names(ListCallback callback);
  void subscribe(VolumeId volume);
  void unsubscribe(VolumeId volume);
  void report_contested_volume(VolumeId volume);
  void report_stalled_volume(VolumeId volume);

  bool has_session() const { return connection_->has_session(); }
  bool has_subscriptions() const { return !subscriptions_.empty(); }
  // For how long lookups have found no leader.
  Duration get_absence_duration() const {
    return runtime_.get_time() - absence_start_time_.value_or(runtime_.get_time());
  }
  uint32_t get_cell_count() const { return connection_->get_cell_count(); }

 private:
  struct Waiter {
    MonotonicTime deadline;
    AnswerCallback callback;
    // It came after the request was sent, so the answer may name a volume deleted before then.
    bool is_late = false;
  };
  using Lookup = std::vector<Waiter>;  // Never empty.
  struct Listing {
    MonotonicTime deadline;
    ListCallback callback;
    std::vector<std::string> names;
  };

  void check_leader_silence();
  void expire_lookups();
  void send_subscriptions(Channel& channel);
  void start_session();
  // Whether `update` is from the cluster of the subscribed volumes. Without any, its cluster is
  // adopted.
  Result<> accept_cluster(const proto::RouteUpdate& update);
  // Fails the lookups and the listing that another cluster has answered.
  void refuse_answers(const proto::RouteUpdate& update, const Error& reason);
  void handle_frame(Frame& frame);
  void handle_relayed_request(const Frame& frame);
  void handle_standby_frame(Frame& frame);
  void handle_route(const proto::Route& route);
  void handle_answer(const std::string& name, const Result<Answer>& answer);
  void handle_name_page(const Result<proto::NamePage>& page);
  void finish_lookup(const std::string& name, const Result<Answer>& result);
  void finish_waiter(Waiter& waiter, const Result<Answer>& result);
  void finish_listing(Result<std::vector<std::string>> result);
  void mark_changed(VolumeId volume);
  void send_requests();
  void send_standby_requests();
  void send_process_report();
  Error make_lookup_error() const;

  Runtime& runtime_;
  const std::optional<CellId> expected_cell_;
  const Credential credential_;
  const std::string zone_;
  const Duration timeout_;
  const std::function<Duration()> get_submit_delay_;
  const decltype(ClientOptions::serve_request) serve_request_;
  const Handlers handlers_;

  absl::btree_set<VolumeId> subscriptions_;
  std::optional<uint64_t> cluster_id_;  // Of subscriptions_.
  std::map<std::string, Lookup> lookups_;
  std::optional<MonotonicTime> absence_start_time_;
  // One for each request of this session whose lookup has timed out. Answers arrive in order.
  std::multiset<std::string> expired_requests_;
  // Only the first is in progress.
  std::list<Listing> listings_;

  // What the next message contains.
  std::set<std::string> unsent_names_;
  absl::btree_set<VolumeId> changed_subscriptions_;
  absl::btree_set<VolumeId> stalled_volumes_;

  bool is_page_requested_ = false;
  // The listing that requested the outstanding page has timed out.
  bool is_page_obsolete_ = false;

  std::unique_ptr<Timer> send_timer_;
  std::unique_ptr<Timer> standby_timer_;
  std::unique_ptr<Timer> expiry_timer_;
  std::unique_ptr<Timer> silence_timer_;
  proto::ProcessReport process_report_;
  std::unique_ptr<Timer> report_timer_;  // Only in a gateway.
  CompletionQueue<std::function<void()>> callbacks_;
  std::unique_ptr<ControllerConnection> connection_;
  Lifetime lifetime_;
};

Error make_unknown_volume_error(const std::string& name);

}  // namespace buddy
