#pragma once

#include <functional>
#include <optional>

#include "checkers/budget_checker.h"
#include "checkers/host_checker.h"
#include "checkers/reply_checker.h"
#include "checkers/stall_checker.h"
#include "checkers/version_checker.h"
#include "checkers/volume_set_checker.h"
#include "simulator/cluster/deployment.h"
#include "simulator/cluster/protocol_step.h"

namespace buddy {

struct ServerPair {
  SimulatedServer& primary;
  SimulatedServer& buddy;
};

// The production servers, controllers and clients in one simulated world, with every checker
// running. The methods that return a result run the world until they have it; a violation stops the
// world, and get_verdict() then names it.
class SimulatedCluster : public Deployment {
 public:
  // Returns when every server has registered.
  explicit SimulatedCluster(ClusterOptions options);

  const Result<>& get_verdict() { return get_observations().verdict; }
  uint64_t get_fill_bytes() const { return budget_checker_.get_total_bytes(); }
  BudgetChecker& get_budget_checker() { return budget_checker_; }
  Duration get_longest_stall() const { return stall_checker_.get_longest_stall(); }
  // The share of acknowledgements, and of changes to a volume's record, at which the disks are
  // recovered and checked.
  void set_sample_probabilities(double for_acknowledgements, double for_records);

  void run_for(Duration duration);
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout = 60s);
  // Returns when a message of `step` has been sent and has not yet arrived.
  [[nodiscard]] bool run_until_step(ProtocolStep step, Duration timeout = 60s);
  // Calls `callback` with the sender and the receiver, `delay` after the next message of `step`.
  void add_step_trigger(ProtocolStep step, Duration delay,
                        std::function<void(SimulatedHost&, SimulatedHost&)> callback);
  void clear_step_triggers() { triggers_.clear(); }

  // Runs the world until the callback given to `begin` has been called.
  template <typename Value>
  Result<Value> wait_for_result(const std::function<void(Client::Callback<Value>)>& begin) {
    constexpr Duration kTimeout = 60s;
    const auto outcome = std::make_shared<std::optional<Result<Value>>>();
    begin([outcome](Result<Value> result) { *outcome = std::move(result); });
    static_cast<void>(run_until([&] { return outcome->has_value(); }, kTimeout));
    RETURN_IF_ERROR(Result<>(get_verdict()));
    return outcome->value_or(
        make_error(ErrorCode::kTimeout, "no answer within {} s", to_seconds(kTimeout)));
  }

  Result<proto::AdminReply> execute_request(proto::AdminRequest request);
  Result<proto::AttachmentResult> change_attachments(VolumeId volume,
                                                     proto::AttachmentChange change);
  // Records a violation and returns the identifier 0 if the volume does not start.
  VolumeId create_volume(uint64_t size_bytes = kGiB);
  // The volume exists.
  const Volume& get_volume(VolumeId volume) const;
  ServerPair get_pair(VolumeId volume);
  bool is_synchronized(VolumeId volume) const;

  bool has_unfinished_attach();

  // These attach the client by force if it is not attached. The checkers verify what a read
  // returns.
  Result<> attach_volume(VolumeId volume, size_t client_index = 0, bool is_forced = true);
  Result<> execute_io(VolumeId volume, VolumeHistory::Kind kind, uint64_t first_sector,
                      uint64_t sector_count, size_t client_index = 0);
  Result<> write_blocks(VolumeId volume, uint64_t first_block, uint64_t block_count = 1);
  // Reads every block that was ever written.
  Result<> read_written_blocks(VolumeId volume, size_t client_index = 0);

  // Restarts the stall clock. Tests that use the world's faults directly call it too.
  void record_fault(std::string_view name, std::string_view target);
  void isolate_process(SimulatedProcess& process);
  // These leave the server without power.
  void crash_server(SimulatedServer& server);
  void wipe_server(SimulatedServer& server);
  void roll_back_server(SimulatedServer& server, const SimulatedDisk::Snapshot& snapshot);
  // Inverts one byte in each of up to `block_count` random disk blocks that are not all zero.
  // Returns whether a superblock was among them.
  bool corrupt_disk(SimulatedServer& server, size_t block_count, bool is_client_data_only);
  // Makes up to `block_count` random blocks of client data unreadable. Only one server of a cluster
  // can have such blocks.
  void add_bad_sectors(SimulatedServer& server, size_t block_count);
  // Gives the server other files in place of its own, and leaves it without power. The result
  // puts its own files back in the same way.
  [[nodiscard]] std::function<void()> displace_disk(SimulatedServer& server,
                                                    const SimulatedDisk::Snapshot& substitute);
  // Starts a copy of the server's files under the same name on another host, beside the original.
  SimulatedServer& duplicate_server(const SimulatedServer& original);

  // Checks invariants 2 and 5 and the recorded coverage of every volume.
  void check_all_copies();
  // Waits for invariant 6, then reads every written block and checks the copies.
  Result<> verify_convergence(Duration timeout = 10min);

 private:
  struct StepTrigger {
    ProtocolStep step;
    Duration delay;
    std::function<void(SimulatedHost&, SimulatedHost&)> callback;
  };

  // Calls `damage` for up to `block_count` random blocks of one of the server's stores.
  void damage_blocks(SimulatedServer& server, size_t block_count, bool is_client_data_only,
                     const std::function<void(FileContent&, uint64_t offset_bytes)>& damage);
  // Requires that every guest's requests finish, and kills the guests and the gateways.
  void stop_guests();
  void handle_frame(const ObservedFrame& frame);
  void handle_state_change();
  // Starts and ends the exemptions of `disk`, and requires one if it is recorded as lost.
  void check_disk_record(const Disk& disk);
  void check_volume(const Volume& volume);

  ReplyChecker reply_checker_;
  BudgetChecker budget_checker_;
  StallChecker stall_checker_;
  VolumeSetChecker volume_set_checker_;
  HostChecker host_checker_;
  VersionChecker version_checker_;
  double record_sample_probability_ = 1;
  std::map<VolumeId, std::string> volume_descriptions_;
  std::vector<StepTrigger> triggers_;
  uint64_t created_volume_count_ = 0;
};

}  // namespace buddy
