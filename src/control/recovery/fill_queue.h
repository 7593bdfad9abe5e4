#pragma once

// Admission control for fills. Each source and target runs only as many at a time as keep its share
// of the budget busy; the rest wait here, by priority and then by rank.

#include <array>
#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include <boost/container/flat_set.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "control/recovery/budget_allocator.h"
#include "control/recovery/fill_priority.h"

namespace buddy {

struct FillRequest {
  FlowId flow;
  FillPriority priority{};
  uint64_t estimated_bytes = 0;
  // The lowest is admitted first.
  uint64_t rank = 0;
  // Otherwise the request only counts towards the backlog.
  bool is_admissible = true;

  bool operator==(const FillRequest&) const = default;
};

struct FlowBacklog {
  struct Requests {
    uint64_t count = 0;
    uint64_t remaining_bytes = 0;
  };

  FlowId id;
  LinkPath path;
  std::array<Requests, kFillPriorityCount> requests;
  bool is_running = false;
  bool awaits_admission = false;
};

class FillQueue {
 public:
  using PathFunction = std::function<LinkPath(FlowId)>;

  FillQueue(BudgetAllocator& allocator, PathFunction get_path);

  // kUnlimitedRate admits everything at once.
  void set_server_budget(uint64_t bytes_per_second);

  // Adds or updates the volume's one request, and returns whether it is admitted. An admitted
  // request stays admitted, unless its priority falls.
  bool submit(VolumeId volume, const FillRequest& request);
  void remove(VolumeId volume);
  bool is_admitted(VolumeId volume) const;
  // Admits the first request of a flow with free capacity, and the small ones that follow it. A
  // batch shares its control messages, disk flushes and connection. Empty if no flow has any.
  std::vector<VolumeId> admit_batch();

  // Whether the admitted request's fill has been ordered, so that its flow needs a rate.
  void set_running(VolumeId volume, bool is_running, MonotonicTime now);
  void record_progress(VolumeId volume, uint64_t added_bytes, MonotonicTime now);
  void set_remaining_bytes(VolumeId volume, uint64_t remaining_bytes);
  // Passes the changed flows to the allocator, and a slice of those that share an endpoint with
  // one.
  void publish_demands();
  // The running fills of the flows that have had a usable rate but no progress for `timeout`.
  std::vector<VolumeId> find_stalled_fills(MonotonicTime now, Duration timeout);
  // The same, with the leases as of the last such call.
  std::vector<VolumeId> list_idle_fills(MonotonicTime now, Duration timeout) const;

  size_t get_running_count() const { return running_count_; }
  size_t get_waiting_count() const { return entries_.size() - running_count_; }
  uint64_t get_remaining_bytes() const { return remaining_bytes_; }
  // The number of requests that are more urgent than `priority`.
  size_t count_more_urgent(FillPriority priority) const;
  std::vector<FlowBacklog> list_backlogs() const;

 private:
  enum class Stage : uint8_t { kQueued, kAdmitted, kRunning };

  struct Entry {
    FillRequest request;
    Stage stage = Stage::kQueued;
    uint64_t remaining_bytes = 0;
    uint64_t weight = 0;
  };

  using QueueKey = std::tuple<FillPriority, uint64_t, VolumeId>;

  struct Flow {
    LinkPath path;
    std::set<QueueKey> queued;
    boost::container::flat_set<VolumeId> running;
    size_t entry_count = 0;
    std::array<FlowBacklog::Requests, kFillPriorityCount> requests;
    MonotonicTime progress_time;
  };

  struct Load {
    uint64_t admitted_count = 0;
    uint64_t admitted_weight = 0;
    uint64_t remaining_bytes = 0;  // Of queued requests too.
  };

  // A disk as a source or as a target.
  struct Endpoint {
    boost::container::flat_set<FlowId> flows;
    std::array<Load, kFillPriorityCount> loads;
  };
  using EndpointId = std::pair<DiskId, bool>;

  static std::array<EndpointId, 2> get_endpoints(FlowId flow) {
    return {{{flow.source, false}, {flow.target, true}}};
  }

  void insert_entry(VolumeId volume, const FillRequest& request, Stage stage);
  void add_remaining_bytes(Entry& entry, int64_t bytes);
  void add_admitted_load(const Entry& entry, int64_t sign);
  std::vector<VolumeId> admit_requests(Flow& flow);
  bool can_admit(FlowId flow, FillPriority priority) const;
  void publish_demand(FlowId id, const Flow& flow);

  BudgetAllocator& allocator_;
  PathFunction get_path_;
  uint64_t server_budget_ = 0;
  boost::unordered_flat_map<VolumeId, Entry> entries_;  // Never iterated.
  std::map<FlowId, Flow> flows_;
  std::map<EndpointId, Endpoint> endpoints_;
  // Endpoints that may have capacity for a queued request, and those whose flows' weights changed.
  std::set<EndpointId> admission_candidates_;
  EndpointId last_admission_endpoint_;
  std::set<EndpointId> changed_endpoints_;
  // The changed endpoints whose turn has come, and the flows whose own fills have changed.
  std::set<EndpointId> due_endpoints_;
  std::set<FlowId> changed_flows_;
  std::array<size_t, kFillPriorityCount> entry_counts_{};
  size_t running_count_ = 0;
  uint64_t remaining_bytes_ = 0;
};

}  // namespace buddy
