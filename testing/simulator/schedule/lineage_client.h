#pragma once

#include <array>
#include <map>

#include "checkers/content_model.h"
#include "client/snapshot_client.h"
#include "common/lifetime.h"
#include "simulator/simulated_cluster.h"

namespace buddy {

class LineageSession;

// The process of LineageWorkload. Faults reach its links and the gateways, but never kill it.
class LineageClient final : public SimulatedProcess {
 public:
  explicit LineageClient(SimulatedCluster& cluster);

  SimulatedCluster& get_cluster() const { return cluster_; }
  // There are two, for handovers.
  Client& get_native_client(size_t index) const { return *native_clients_[index]; }
  SnapshotClient& get_snapshot_client() const { return *snapshot_client_; }
  // Null without gateways.
  Client* find_guest() const { return guest_.get(); }

  std::vector<LineageSession*>& get_sessions() { return sessions_; }

  void count_event(std::string_view name) const;
  void record_result(std::string_view subject, const Result<>& result) const;

 private:
  void create_program() override;
  void destroy_program() override {}

  SimulatedCluster& cluster_;
  std::array<std::unique_ptr<Client>, 2> native_clients_;
  std::unique_ptr<SnapshotClient> snapshot_client_;
  std::unique_ptr<Client> guest_;
  std::vector<LineageSession*> sessions_;
};

// Runs concurrent requests on one volume or snapshot, natively or through a gateway. It repeats
// each until it succeeds, records an error that no fault explains as a violation, and reports the
// waits to the stall checker. Destroying it cancels the callbacks.
class LineageSession {
 public:
  using Continuation = std::function<void()>;
  enum class Access { kRead, kWrite };

  // `name` is VOLUME or VOLUME@SNAPSHOT.
  LineageSession(LineageClient& client, std::string name, VolumeId volume);
  ~LineageSession();

  const std::string& get_name() const { return name_; }
  // The size that the handle knows, or 0 without one.
  uint64_t get_size_bytes() const;
  size_t get_request_count() const { return requests_.size(); }
  bool is_guest() const { return is_guest_; }
  bool is_closing() const { return on_closed_ != nullptr; }
  bool is_idle() const { return requests_.empty() && !is_opening_ && !is_closing(); }

  // `send` accesses `range`. The session is not closing.
  template <typename Value>
  void submit_request(Access access, SectorRange range,
                      std::function<void(AttachedVolume&, AttachedVolume::Callback<Value>)> send,
                      std::function<void(const Result<Value>&)> on_success) {
    const uint64_t number = ++request_count_;
    const auto on_result = [=, this](const Result<Value>& result) {
      if (!result) return fail_request(number, result.error());
      on_success(result);
      finish_request(number);
    };
    requests_[number] = {access, range, [=](AttachedVolume& handle) { send(handle, on_result); }};
    advance();
  }

  // Does nothing if there is a handle. Requests open a native one by themselves.
  void open_handle(bool may_use_gateway = true);
  // Waits for the requests, and leaves the volume detached. The session is not closing.
  void close_handle(Continuation on_closed);
  // Attaches a standby, which shares the reads. If there is one, it replaces the holder.
  void advance_handover();
  // While the deletion of the snapshot is in flight, a request may find it missing.
  void set_deletion_pending(bool is_pending) { is_deletion_pending_ = is_pending; }
  // Whether a gateway or a standby may hold the volume without this session's knowledge.
  bool has_competitor() const { return has_competitor_; }

 private:
  struct Request {
    Access access = Access::kRead;
    SectorRange range;
    std::function<void(AttachedVolume&)> send;
    std::optional<Duration> send_time;  // Of the attempt in flight.
  };

  void advance();
  void advance_later();
  void send_requests();
  void finish_opening(Result<std::shared_ptr<AttachedVolume>> handle);
  void detach_handle();
  void drop_handles();
  void finish_request(uint64_t number);
  void fail_request(uint64_t number, const Error& error);
  void end_attempt(uint64_t number);
  void record_shared_progress(Duration send_time);
  void check_attachment_error(const Error& error) const;
  void check_request_error(const Error& error) const;
  std::optional<Duration> find_oldest_send_time() const;
  void report_wait();

  LineageClient& client_;
  SimulatedWorld& world_;
  const std::string name_;
  const VolumeId volume_;
  std::shared_ptr<AttachedVolume> handle_;
  std::shared_ptr<AttachedVolume> standby_;
  size_t client_index_ = 0;  // The standby uses the other native client.
  std::map<uint64_t, Request> requests_;
  uint64_t request_count_ = 0;
  // When the oldest attempt last ended. Later ones may have been queued behind it.
  Duration progress_time_{};
  Continuation on_closed_;
  bool is_guest_ = false;
  bool is_opening_ = false;           // The holder or a standby.
  bool is_takeover_pending_ = false;  // `handle_` was a standby, and has not written yet.
  bool is_detaching_ = false;
  bool is_backing_off_ = false;
  bool is_deletion_pending_ = false;
  bool has_competitor_ = false;
  Lifetime lifetime_;
};

}  // namespace buddy
