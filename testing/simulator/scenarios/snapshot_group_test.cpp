// Snapshots of several volumes, under a writer whose every write depends on the previous one.

#include "admin/snapshot_group.h"

#include "admin/snapshot_requests.h"
#include "client/snapshot_client.h"
#include "rpc/lineage.h"
#include "simulator/known_miss.h"
#include "simulator/scenarios/cell_fixture.h"
#include "simulator/scenarios/simulated_command.h"
#include "simulator/schedule/fault_injector.h"
#include "simulator/schedule/schedule.h"

namespace buddy {
namespace {

using testing::HasSubstr;
using GroupCommand = SimulatedCommand<SnapshotGroupCreation, Result<SnapshotGroup>>;

struct GroupVolume {
  const char* name;  // NameWorkload's prefix keeps the block workload away.
  uint32_t cell;
};
constexpr std::array<GroupVolume, 3> kVolumes = {
    {{"shared-a", 1}, {"shared-b", 2}, {"shared-c", 1}}};

// Writes the number n to volume n % kVolumes.size(), once n - 1 has been acknowledged. So at any
// one instant, the volumes hold consecutive numbers.
class DependentWriter {
 public:
  DependentWriter(SimulatedCells& cells, Duration interval)
      : host_(cells.get_world().add_host("writer")),
        client_(create_client(host_, make_cells_options(cells))),
        interval_(interval),
        timer_(host_.create_timer([this] { write_next(); })) {
    for (const auto& [name, cell] : kVolumes) {
      EXPECT_TRUE(cells.get_cell(cell).execute_request(make_create_request(name, kMiB)));
      volumes_.push_back(
          cells.get_root()
              .wait_for_result<std::shared_ptr<AttachedVolume>>([&, name = name](auto callback) {
                client_->attach_volume(name, /*is_forced=*/false, callback);
              })
              .value());
    }
    write_next();
    EXPECT_TRUE(cells.run_until([&] { return acknowledged_ > kVolumes.size(); }));
  }

  uint64_t get_acknowledged() const { return acknowledged_; }
  Duration take_longest_wait() { return std::exchange(longest_wait_, {}); }
  void stop() { is_stopped_ = true; }

 private:
  void write_next() {
    if (is_stopped_) return;
    const uint64_t number = acknowledged_ + 1;
    Buffer block = generate_sectors(WriteId{number}, 0, kSectorsPerBlock);
    volumes_[number % volumes_.size()]->write(
        0, std::move(block), [this, start_time = host_.get_time()](const Result<>& result) {
          if (result) ++acknowledged_;
          longest_wait_ = std::max(longest_wait_, host_.get_time() - start_time);
          timer_->start(interval_);
        });
  }

  SimulatedHost& host_;
  const std::unique_ptr<Client> client_;
  std::vector<std::shared_ptr<AttachedVolume>> volumes_;
  const Duration interval_;
  const std::unique_ptr<Timer> timer_;
  uint64_t acknowledged_ = 0;
  Duration longest_wait_{};
  bool is_stopped_ = false;
};

// Takes groups, and checks them against the writer.
class GroupChecker {
 public:
  GroupChecker(SimulatedCells& cells, Duration write_interval)
      : writer(cells, write_interval), cells_(cells) {
    for (SimulatedCluster& cell : cells.get_cells())
      cell.add_record_observer([this] { check_publications(); });
  }

  // Returns the name of its snapshots. kVolumes[first_index] decides the group.
  std::string start_command(std::optional<GroupCommand>& command, size_t first_index = 0) {
    std::string name = fmt::format("group-{}", bounds_.size());
    bounds_[name] = {writer.get_acknowledged()};
    std::vector<GroupMember> members;
    members.reserve(kVolumes.size());
    for (const GroupVolume& volume : kVolumes) members.push_back({volume.name, name});
    std::swap(members[0], members[first_index]);
    command.emplace(cells_);
    command->operation.emplace(command->admin, members, std::chrono::system_clock::time_point(),
                               CallTimeouts{60s, 6s},
                               [this, name, &command](Result<SnapshotGroup> group) {
                                 if (group) bounds_[name].last = writer.get_acknowledged() + 1;
                                 command->outcome = std::move(group);
                               });
    return name;
  }

  const proto::VolumeSnapshot* find_member(const GroupVolume& volume, const std::string& name) {
    const ClusterState& state = cells_.get_cell(volume.cell).get_state();
    return find_snapshot(state.volumes.find(state.volume_ids.at(volume.name))->get_lineage(), name,
                         &proto::VolumeSnapshot::name);
  }

  // Waits until no snapshot of the group is pending, and returns whether the group exists.
  bool check_group(const std::string& name) {
    SCOPED_TRACE(name);
    const auto count_members = [&](bool is_published_member) {
      return std::ranges::count_if(kVolumes, [&](const GroupVolume& volume) {
        const proto::VolumeSnapshot* snapshot = find_member(volume, name);
        return snapshot != nullptr && is_published(*snapshot) == is_published_member;
      });
    };
    EXPECT_TRUE(cells_.run_until([&] { return count_members(false) == 0; }));
    const Bounds& bounds = bounds_.at(name);
    if (count_members(true) == 0 && !bounds.last) return false;
    EXPECT_EQ(count_members(true), std::ssize(kVolumes));
    std::vector<uint64_t> numbers;
    numbers.reserve(kVolumes.size());
    for (const GroupVolume& volume : kVolumes) numbers.push_back(read_number(volume, name));
    const auto [lowest, highest] = std::ranges::minmax(numbers);
    EXPECT_EQ(highest - lowest, kVolumes.size() - 1) << "the snapshots are of different instants";
    EXPECT_GE(highest, bounds.first);
    EXPECT_LE(highest, bounds.last.value_or(UINT64_MAX));
    return true;
  }

  DependentWriter writer;

 private:
  // Of the highest number in a group.
  struct Bounds {
    uint64_t first = 0;
    std::optional<uint64_t> last{};  // If the command has succeeded.
  };

  // No snapshot is readable before all have been taken.
  void check_publications() {
    for (const auto& [name, bounds] : bounds_) {
      bool is_readable = false;
      bool is_complete = true;
      for (const GroupVolume& volume : kVolumes) {
        const proto::VolumeSnapshot* snapshot = find_member(volume, name);
        is_readable |= snapshot != nullptr && is_published(*snapshot);
        is_complete &= snapshot != nullptr && !is_pending(*snapshot);
      }
      if (is_readable && !is_complete) {
        cells_.get_root().get_observations().record_result(
            make_error(ErrorCode::kFailedPrecondition, "{} is readable, but incomplete", name));
      }
    }
  }

  uint64_t read_number(const GroupVolume& volume, const std::string& name) {
    SimulatedCluster& cell = cells_.get_cell(volume.cell);
    const auto client = create_snapshot_client(
        reader_host_, {.controller_addresses = cell.get_controller_addresses(),
                       .credential = Deployment::get_credential(),
                       .io_timeout = 50s});
    const auto snapshot = cell.wait_for_result<std::shared_ptr<AttachedVolume>>(
        [&](auto callback) { client->open_snapshot(volume.name + ("@" + name), callback); });
    const Result<Buffer> block = snapshot.and_then([&](const auto& open) {
      return cell.wait_for_result<Buffer>(
          [&](auto callback) { open->read(0, kBlockBytes, callback); });
    });
    EXPECT_EQ(get_error_message(block), "");
    return block ? to_integer(identify_sector(block->span(), 0).value()) : 0;
  }

  SimulatedCells& cells_;
  SimulatedHost& reader_host_ = cells_.get_world().add_host("reader");
  std::map<std::string, Bounds> bounds_;
};

class SnapshotGroupTest : public CellTest {
 protected:
  // The messages of a command that has reached every primary, in their order.
  enum class Step { kHold, kCreation, kFirstCommit, kOtherCommits };
  static constexpr std::array kSteps = {Step::kHold, Step::kCreation, Step::kFirstCommit,
                                        Step::kOtherCommits};

  void SetUp() override {
    for (SimulatedCluster& cell : cells.get_cells()) cell.set_sample_probabilities(0, 0);
    cells.get_root().get_frame_monitor().add_observer([this](const ObservedFrame& frame) {
      const auto header = frame.decode_header<ClientRequest>();
      if (header && header->operation == Operation::kHoldWrites) last_step = Step::kHold;
      if (frame.type != FrameType::kAdminRequest) return;
      const auto request = frame.decode_message<proto::AdminRequest>();
      if (request.has_create_snapshot()) last_step = Step::kCreation;
      if (const proto::DecideSnapshot& decision = request.decide_snapshot(); decision.is_commit())
        last_step =
            decision.volume() == kVolumes[0].name ? Step::kFirstCommit : Step::kOtherCommits;
    });
  }

  // Returns when the first message of `step` has been sent.
  std::string run_command_until(Step step) {
    last_step.reset();
    std::string name = groups.start_command(command);
    EXPECT_TRUE(cells.run_until([&] { return last_step == step; }));
    return name;
  }

  std::string finish_command() {
    EXPECT_TRUE(cells.run_until([&] { return command->outcome.has_value(); }));
    return command->outcome ? get_error_message(*command->outcome) : "unfinished";
  }

  void pause_controllers(uint32_t cell, Duration duration) {
    cells.get_cell(cell).record_fault("pause", "controllers");
    auto& controllers = cells.get_cell(cell).get_controllers();
    for (SimulatedController& controller : controllers) controller.get_host().pause();
    cells.run_for(duration);
    for (SimulatedController& controller : controllers) controller.get_host().resume();
  }

  GroupChecker groups{cells, /*write_interval=*/20ms};
  std::optional<GroupCommand> command;
  std::optional<Step> last_step;
};

TEST_F(SnapshotGroupTest, IsOfOneInstantAlthoughACellIsSlow) {
  const std::string name = run_command_until(Step::kCreation);
  pause_controllers(2, 500ms);
  EXPECT_EQ(finish_command(), "");
  EXPECT_TRUE(groups.check_group(name));
}

TEST_F(SnapshotGroupTest, FailsAndKeepsNothingIfAHoldExpires) {
  const std::string name = run_command_until(Step::kCreation);
  pause_controllers(2, 2 * kWriteHoldTimeout);
  EXPECT_THAT(finish_command(), HasSubstr("volume 'shared-b' has admitted writes"));
  for (const GroupVolume& volume : kVolumes) EXPECT_EQ(groups.find_member(volume, name), nullptr);
  EXPECT_FALSE(groups.check_group(name));
  EXPECT_LE(groups.writer.take_longest_wait(), kWriteHoldTimeout + 50ms);
}

TEST_F(SnapshotGroupTest, ConsecutiveHoldsDelayAWriteOnlyOnce) {
  for (int count = 0; count < 30; ++count) {
    run_command_until(Step::kHold);
    cells.run_for(100us);
    command->host.pause();
    cells.run_for(110ms);
  }
  command.reset();
  cells.run_for(2 * kWriteHoldTimeout);
  const Duration longest_wait = groups.writer.take_longest_wait();
  EXPECT_GT(longest_wait, kWriteHoldTimeout / 2);
  EXPECT_LE(longest_wait, kWriteHoldTimeout + 50ms);
}

TEST_F(SnapshotGroupTest, KilledCommandLeavesAllSnapshotsOrNone) {
  std::map<bool, int> outcome_counts;
  for (const Step step : kSteps) {
    for (const Duration delay : std::initializer_list<Duration>{0ms, 4ms}) {
      const std::string name = run_command_until(step);
      cells.run_for(delay);
      command.reset();
      cells.run_for(2 * kWriteHoldTimeout);
      const bool exists = groups.check_group(name);
      ++outcome_counts[exists];
      EXPECT_TRUE(exists || step != Step::kOtherCommits);
    }
  }
  EXPECT_EQ(outcome_counts.size(), 2U);
  EXPECT_LE(groups.writer.take_longest_wait(), kWriteHoldTimeout + 50ms);
}

TEST_F(SnapshotGroupTest, SnapshotWaitsForTheDecisionOfASilentCell) {
  const std::string name = run_command_until(Step::kOtherCommits);
  command.reset();
  stop_controllers(1);
  replace_leader(2);
  cells.run_for(3 * kGroupCommitTimeout);
  EXPECT_TRUE(is_uncommitted(*groups.find_member(kVolumes[1], name)));
  EXPECT_EQ(look_up("shared-b@" + name, cells.get_cell(2).get_controller_addresses()), "unknown");
  start_controllers(1);
  EXPECT_TRUE(groups.check_group(name));
}

using RestoredGroupTest = CellTest;

TEST_F(RestoredGroupTest, RestoreOfACellKeepsAllSnapshotsOrNone) {
  const std::array volumes = {create_written_volume(1, "shared-a"),
                              create_written_volume(2, "shared-b")};
  const auto find_member = [&](uint32_t cell) {
    return find_snapshot(cells.get_cell(cell).get_volume(volumes.at(cell - 1)).get_lineage(),
                         std::string("group"), &proto::VolumeSnapshot::name);
  };
  const proto::AdminRequest backup = take_backup(2);
  GroupCommand command(cells);
  command.operation.emplace(command.admin,
                            std::vector<GroupMember>{{"shared-a", "group"}, {"shared-b", "group"}},
                            std::chrono::system_clock::time_point(), CallTimeouts{60s, 6s},
                            [](const Result<SnapshotGroup>&) {});
  ASSERT_TRUE(
      cells.run_until([&] { return find_member(2) != nullptr && !is_pending(*find_member(2)); }));
  for (const SimulatedServer& server : cells.get_cell(2).get_servers())
    cut_links(server, cells.get_cell(2).get_controllers());
  ASSERT_TRUE(
      cells.run_until([&] { return find_member(1) != nullptr && is_published(*find_member(1)); }));
  stop_controllers(2);
  cells.get_world().get_network().heal_partitions();
  restore(2, backup);
  confirm_restore(2);
  cells.run_for(3 * kGroupCommitTimeout);
  check_known_failure((find_member(1) == nullptr) == (find_member(2) == nullptr),
                      "a restore drops a snapshot that the members have not stored as taken");
}

TEST_F(SnapshotGroupTest, OverdueGroupIsDecidedBeforeTheLaterOnesThatWaitForIt) {
  std::vector<std::string> names = {run_command_until(Step::kOtherCommits)};
  for (const size_t first_index : {1, 2}) {
    names.push_back(groups.start_command(command, first_index));
    cells.run_for(500ms);
  }
  command.reset();
  for (const uint32_t cell : {1, 2}) stop_controllers(cell);
  cells.run_for(2 * kGroupCommitTimeout);
  for (const uint32_t cell : {1, 2}) start_controllers(cell);
  for (const std::string& name : names) EXPECT_TRUE(groups.check_group(name));
}

TEST_F(SnapshotGroupTest, GroupsUnderTheSameHoldsDoNotWaitForEachOther) {
  std::optional<GroupCommand> other_command;
  const std::string other_name = groups.start_command(other_command, /*first_index=*/2);
  ASSERT_TRUE(cells.run_until([&] { return last_step == Step::kCreation; }));
  other_command->host.pause();
  const std::string name = run_command_until(Step::kCreation);
  command->host.pause();
  // An undecided entry makes each primary wait until both requests are pending.
  std::set<SimulatedHost*> buddies;
  for (const auto& [volume_name, number] : kVolumes) {
    SimulatedCluster& cell = cells.get_cell(number);
    buddies.insert(&cell.get_pair(cell.get_state().volume_ids.at(volume_name)).buddy.get_host());
    cell.get_administrator().submit_request(
        *make_create_snapshot_request(volume_name + std::string("@single"), {}));
  }
  for (SimulatedHost* buddy : buddies) buddy->pause();
  cells.run_for(20ms);
  for (GroupCommand* run : {&*command, &*other_command}) run->host.resume();
  cells.run_for(30ms);
  for (SimulatedHost* buddy : buddies) buddy->resume();
  const bool is_successful = finish_command().empty();
  EXPECT_EQ(groups.check_group(name), is_successful);
  ASSERT_TRUE(cells.run_until([&] { return other_command->outcome.has_value(); }));
  EXPECT_EQ(groups.check_group(other_name), other_command->outcome->has_value());
}

TEST_F(SnapshotGroupTest, SurvivesAFailoverOrATakeoverAtEachStep) {
  for (const Step step : kSteps) {
    for (const auto& [volume_name, number] : std::span(kVolumes).first(2)) {
      SimulatedCluster& cell = cells.get_cell(number);
      const VolumeId volume = cell.get_state().volume_ids.at(volume_name);
      std::string name = run_command_until(step);
      SimulatedServer& primary = cell.get_pair(volume).primary;
      cell.crash_server(primary);
      bool is_successful = finish_command().empty();
      EXPECT_EQ(groups.check_group(name), is_successful);
      primary.start();
      ASSERT_TRUE(cells.run_until([&] { return cell.is_synchronized(volume); }, 5min));

      name = run_command_until(step);
      replace_leader(number);
      is_successful = finish_command().empty();
      EXPECT_EQ(groups.check_group(name), is_successful);
      EXPECT_TRUE(is_successful || step <= Step::kCreation);
    }
  }
}

// BUDDY_GROUP_FIRST_SEED and BUDDY_GROUP_SEED_COUNT select other seeds.
TEST(SnapshotGroupScheduleTest, GroupsAreConsistentThroughRandomFaults) {
  const char* count = std::getenv("BUDDY_GROUP_SEED_COUNT");
  const char* first = std::getenv("BUDDY_GROUP_FIRST_SEED");
  const uint64_t first_seed = first != nullptr ? std::stoull(first) : 1;
  const uint64_t end_seed = first_seed + (count != nullptr ? std::stoull(count) : 2);
  std::map<bool, int> outcome_counts;
  for (uint64_t seed = first_seed; seed < end_seed; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ClusterOptions options{.server_count = 4, .seed = seed};
    options.is_verbose = std::getenv("BUDDY_SIMULATOR_VERBOSE") != nullptr;
    options.settings.set_hold_down_seconds(1);
    SimulatedCells cells(options, 3);
    GroupChecker groups(cells, /*write_interval=*/5ms);
    std::deque<Workload> workloads;
    std::deque<FaultInjector> injectors;
    for (const uint32_t cell : {1, 2}) {
      cells.get_cell(cell).set_sample_probabilities(0, 0.2);
      injectors.emplace_back(cells.get_cell(cell), workloads.emplace_back(cells.get_cell(cell)))
          .start();
    }
    Random& random = cells.get_world().get_random();
    std::deque<std::optional<GroupCommand>> commands;
    std::vector<std::string> names;
    for (int step = 0; step < 30; ++step) {
      std::optional<GroupCommand>& command = commands.emplace_back();
      names.push_back(groups.start_command(command, step % kVolumes.size()));
      cells.run_for(random.generate_between(0ms, 60ms));
      if (random.generate_bool(0.3)) command->host.pause();
      cells.run_for(random.generate_between(0ms, 1500ms));
      command->host.resume();
      if (random.generate_bool(0.2)) command.reset();
    }
    for (FaultInjector& injector : injectors) injector.stop();
    groups.writer.stop();
    cells.run_for(5s);  // restore_service must see the last budget, which comes from the root.
    for (const uint32_t cell : {1, 2}) {
      ASSERT_EQ(get_error_message(cells.get_verdict()), "");
      ASSERT_EQ(get_error_message(restore_service(cells.get_cell(cell))), "")
          << get_error_message(cells.get_verdict());
      admit_empty_disks(cells.get_cell(cell));
      ASSERT_EQ(get_error_message(cells.get_cell(cell).verify_convergence()), "");
    }
    ASSERT_TRUE(cells.run_until([&] {
      return std::ranges::all_of(commands, [](const auto& run) { return !run || run->outcome; });
    }));
    for (const std::string& name : names) ++outcome_counts[groups.check_group(name)];
    ASSERT_EQ(get_error_message(cells.get_verdict()), "");
  }
  RecordProperty("kept_group_count", outcome_counts[true]);
  RecordProperty("deleted_group_count", outcome_counts[false]);
  EXPECT_GT(outcome_counts[true], 0);
  EXPECT_GT(outcome_counts[false], 0);
}

}  // namespace
}  // namespace buddy
