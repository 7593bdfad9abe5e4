// Clones of another cell's snapshot. The template is in cell 1, and the clones are in cell 2.

#include <ranges>

#include "client/snapshot_client.h"
#include "rpc/fill_cost.h"
#include "rpc/lineage.h"
#include "simulator/known_miss.h"
#include "simulator/scenarios/cell_fixture.h"
#include "simulator/schedule/fault_injector.h"
#include "simulator/schedule/schedule.h"

namespace buddy {
namespace {

using testing::HasSubstr;

// NameWorkload's prefix keeps the block workload away from these volumes.
constexpr const char* kTemplateName = "shared-template";
constexpr const char* kSnapshotPath = "shared-template@base";
constexpr uint64_t kSizeBytes = 4 * kMiB + 1536;
constexpr uint64_t kDataBytes = 2 * kMiB;
constexpr uint64_t kSlowBudget = kDataBytes / 8;

class TemplateCells {
 public:
  explicit TemplateCells(SimulatedCells& cells)
      : cells_(cells), source_(cells.get_cell(1)), target_(cells.get_cell(2)) {}

  // With holes, a partial last block, and later writes that the snapshot lacks.
  void create_template() {
    ASSERT_TRUE(source_.execute_request(make_create_request(kTemplateName, kSizeBytes)));
    const VolumeId volume = source_.get_state().volume_ids.at(kTemplateName);
    constexpr uint64_t kHalfBlockCount = kDataBytes / kBlockBytes / 2;
    ASSERT_TRUE(source_.write_blocks(volume, 0, kHalfBlockCount));
    ASSERT_TRUE(source_.write_blocks(volume, 2 * kHalfBlockCount + 3, kHalfBlockCount));
    ASSERT_TRUE(
        source_.execute_io(volume, VolumeHistory::Kind::kWrite, kSizeBytes / kSectorBytes - 1, 1));
    ASSERT_TRUE(change_snapshot(/*is_deletion=*/false));
    expected_content_ = read_content(source_, kSnapshotPath).value();
    ASSERT_TRUE(source_.write_blocks(volume, kHalfBlockCount - 5, 10));
    proto::AdminRequest request;
    request.mutable_describe_template()->set_path(kSnapshotPath);
    *import_request_.mutable_import_snapshot() =
        source_.execute_request(request).value().clone_template().snapshot();
  }

  Result<proto::AdminReply> change_snapshot(bool is_deletion) {
    proto::AdminRequest request;
    const auto set_names = [](auto& message) {
      message.set_volume(kTemplateName);
      message.set_name("base");
    };
    is_deletion ? set_names(*request.mutable_delete_snapshot())
                : set_names(*request.mutable_create_snapshot());
    return source_.execute_request(request);
  }

  const proto::AdminRequest& get_import_request() const { return import_request_; }

  // Empty while the import is unfinished.
  std::string request_import() {
    const Result<proto::AdminReply> reply = target_.execute_request(import_request_);
    return reply ? reply->import_status().parent() : "";
  }

  std::string wait_for_import(Duration timeout = 60s) {
    const Duration deadline = cells_.get_world().get_time() + timeout;
    std::string parent = request_import();
    for (; parent.empty() && cells_.get_verdict() && cells_.get_world().get_time() < deadline;
         parent = request_import())
      cells_.run_for(250ms);
    return parent;
  }

  const Volume* find_import() {
    for (const auto& [id, volume] : target_.get_state().volumes) {
      if (volume.get_lineage().has_import()) return &volume;
    }
    return nullptr;
  }

  Result<proto::AdminReply> create_clone(const std::string& parent, const std::string& name) {
    proto::AdminRequest request = make_create_request(name, 0);
    request.mutable_create_volumes()->mutable_volumes(0)->set_parent(parent);
    return target_.execute_request(request);
  }

  void expect_template_content(const std::string& name) {
    const Result<std::string> content = read_content(target_, name);
    ASSERT_EQ(get_error_message(content), "");
    EXPECT_TRUE(*content == expected_content_) << name;
  }

  void expect_clone_of_import() {
    const std::string parent = wait_for_import();
    ASSERT_EQ(get_error_message(create_clone(parent, "shared-clone")), "");
    expect_template_content("shared-clone");
  }

 private:
  Result<std::string> read_content(SimulatedCluster& cell, const std::string& name) {
    SimulatedHost& host = cells_.get_world().add_host(
        cell.add_cell_prefix(fmt::format("reader-{}", cells_.get_world().get_hosts().size())));
    const ClientOptions options{.controller_addresses = cell.get_controller_addresses(),
                                .credential = cell.get_client_options().credential,
                                .io_timeout = 50s};
    const auto client = create_client(host, options);
    const auto snapshots = create_snapshot_client(host, options);
    const auto volume = cell.wait_for_result<std::shared_ptr<AttachedVolume>>([&](auto callback) {
      is_snapshot_path(name) ? snapshots->open_snapshot(name, callback)
                             : client->attach_volume(name, /*is_forced=*/true, callback);
    });
    RETURN_IF_ERROR(volume);
    return cell
        .wait_for_result<Buffer>([&](auto callback) { (*volume)->read(0, kSizeBytes, callback); })
        .map([](const Buffer& data) {
          return std::string(reinterpret_cast<const char*>(data.data()), data.size());
        });
  }

  SimulatedCells& cells_;
  SimulatedCluster& source_;
  SimulatedCluster& target_;
  std::string expected_content_;
  proto::AdminRequest import_request_;
};

// The result counts the data that `cell` sends to clients.
std::shared_ptr<uint64_t> count_sent_bytes(SimulatedCluster& cell) {
  auto sent_bytes = std::make_shared<uint64_t>(0);
  cell.get_frame_monitor().add_observer([sent_bytes](const ObservedFrame& frame) {
    if (frame.type == ClientReply::kType) *sent_bytes += frame.payload.size();
  });
  return sent_bytes;
}

class ImportTest : public CellTest {
 protected:
  void SetUp() override { imports.create_template(); }

  void set_budget(uint64_t bytes_per_second) {
    ASSERT_TRUE(cells.get_root().execute_request(make_budget_request(bytes_per_second)));
    cells.run_for(5s);
  }

  // Returns when a part of the data has been copied.
  void begin_slow_import() {
    set_budget(kSlowBudget);
    ASSERT_EQ(imports.request_import(), "");
    cells.run_for(4s);
    ASSERT_TRUE(is_pending(imports.find_import()->get_lineage().snapshots(0)));
  }

  // Returns count_sent_bytes(source), when the first data has been sent.
  std::shared_ptr<uint64_t> begin_two_imports() {
    auto sent_bytes = count_sent_bytes(source);
    for (SimulatedCluster* cell : {&cells.get_root(), &target})
      EXPECT_TRUE(cell->execute_request(imports.get_import_request()));
    EXPECT_TRUE(cells.run_until([&] { return *sent_bytes > 0; }));
    return sent_bytes;
  }

  SimulatedCluster& source = cells.get_cell(1);
  SimulatedCluster& target = cells.get_cell(2);
  TemplateCells imports{cells};
};

TEST_F(ImportTest, CloneNeedsNothingOfTheSourcesCell) {
  const std::string parent = imports.wait_for_import();
  set_budget(0);
  source.record_fault("power_loss", "cell");
  for (SimulatedProcess* process : source.list_processes()) process->lose_power();
  ASSERT_TRUE(imports.create_clone(parent, "shared-clone"));
  imports.expect_template_content("shared-clone");
}

TEST_F(ImportTest, CannotBeOpenedChangedOrClonedEarly) {
  begin_slow_import();
  const std::string name = imports.find_import()->name;
  EXPECT_EQ(look_up(name, target.get_controller_addresses()), "unknown");
  EXPECT_THAT(get_error_message(target.execute_request(make_resize_request(name, kGiB))),
              HasSubstr("is a copy of 'shared-template@base'"));
  EXPECT_THAT(get_error_message(imports.create_clone(name + "@content", "early")),
              HasSubstr("has not been taken yet"));
}

TEST_F(ImportTest, StaysWithinEachBudget) {
  proto::AdminRequest request;
  const std::array<std::function<void(uint64_t)>, 3> setters = {
      [&](uint64_t rate) { request.mutable_update_settings()->set_server_bytes_per_second(rate); },
      [&](uint64_t rate) { request.mutable_update_settings()->set_rack_bytes_per_second(rate); },
      [&](uint64_t rate) { request.mutable_update_settings()->set_zone_bytes_per_second(rate); }};
  for (size_t scope = 0; scope < setters.size(); ++scope) {
    for (size_t index = 0; index < setters.size(); ++index)
      setters[index](index == scope ? kSlowBudget : kGiB);
    ASSERT_TRUE(cells.get_root().execute_request(request));
    cells.run_for(5s);
    const Duration start_time = cells.get_world().get_time();
    ASSERT_NE(imports.wait_for_import(), "") << scope;
    EXPECT_GT(cells.get_world().get_time() - start_time, 1s * kDataBytes / kSlowBudget) << scope;
    if (scope + 1 == setters.size()) break;
    ASSERT_TRUE(imports.change_snapshot(/*is_deletion=*/true));
    ASSERT_TRUE(cells.run_until([&] { return imports.find_import() == nullptr; }, 70s));
    ASSERT_TRUE(source.execute_request(make_delete_request(kTemplateName)));
    imports.create_template();
  }
}

TEST_F(ImportTest, OfTwoCellsStayWithinTheBudgetOfTheSourceServer) {
  set_budget(kSlowBudget);
  const auto sent_bytes = begin_two_imports();
  cells.run_for(10s);
  EXPECT_GT(*sent_bytes, 8 * kSlowBudget);
  EXPECT_LE(*sent_bytes, 10 * kSlowBudget);
  imports.expect_clone_of_import();
}

TEST_F(ImportTest, OfAnUnfinishedCloneStaysWithinTheBudgetOfItsParentsServer) {
  set_budget(kSlowBudget);
  std::vector<proto::AdminRequest> import_requests;
  for (const std::string name : {"shared-first", "shared-second", "shared-third"}) {
    proto::AdminRequest request = make_create_request(name, 0);
    request.mutable_create_volumes()->mutable_volumes(0)->set_parent(kSnapshotPath);
    ASSERT_EQ(get_error_message(source.execute_request(request)), "");
    request.mutable_create_snapshot()->set_volume(name);
    request.mutable_create_snapshot()->set_name("base");
    ASSERT_EQ(get_error_message(source.execute_request(request)), "");
    request.mutable_describe_template()->set_path(name + "@base");
    *import_requests.emplace_back().mutable_import_snapshot() =
        source.execute_request(request).value().clone_template().snapshot();
  }
  const auto bytes_by_server = std::make_shared<std::map<std::string, uint64_t>>();
  source.get_frame_monitor().add_observer([bytes_by_server](const ObservedFrame& frame) {
    if ((frame.type == ClientReply::kType || frame.type == FrameType::kFillData) &&
        &frame.stream.source != &frame.stream.destination) {
      (*bytes_by_server)[frame.stream.source.get_name()] += frame.payload.size();
    }
  });
  for (const proto::AdminRequest& request : import_requests)
    ASSERT_TRUE(target.execute_request(request));
  ASSERT_TRUE(cells.get_root().execute_request(imports.get_import_request()));
  cells.run_for(6s);
  const uint64_t max_bytes = std::ranges::max(*bytes_by_server | std::views::values);
  ASSERT_GT(max_bytes, 3 * kSlowBudget);
  check_known_miss(max_bytes, 6 * kSlowBudget, /*max_ratio=*/5,
                   "a clone reads its parent as foreground traffic");
}

TEST_F(ImportTest, OfTwoCellsStayWithinTheBudgetOfTheSourceRackUnderANewLeader) {
  proto::AdminRequest request;
  request.mutable_update_settings()->set_rack_bytes_per_second(kSlowBudget / 2);
  ASSERT_TRUE(cells.get_root().execute_request(request));
  cells.run_for(5s);
  const auto sent_bytes = begin_two_imports();
  replace_leader(1);
  cells.run_for(5s);
  *sent_bytes = 0;
  cells.run_for(10s);
  EXPECT_GT(*sent_bytes, 5 * kSlowBudget / 2);
  EXPECT_LE(*sent_bytes, 10 * kSlowBudget / 2);
  imports.expect_clone_of_import();
}

TEST_F(ImportTest, WaitsForTheLeaseOfItsSourceWithoutAFailover) {
  begin_slow_import();
  const VolumeId volume = source.get_state().volume_ids.at(kTemplateName);
  const Epoch epoch = source.get_volume(volume).epoch;
  const auto sent_bytes = count_sent_bytes(source);
  source.get_frame_monitor().add_observer([](const ObservedFrame& frame) {
    const auto request = frame.decode_header<ClientRequest>();
    EXPECT_FALSE(request && request->operation == Operation::kHandover);
  });
  for (SimulatedController& controller : source.get_controllers()) controller.get_host().pause();
  cells.run_for(3s);
  *sent_bytes = 0;
  cells.run_for(40s);
  EXPECT_EQ(*sent_bytes, 0U);
  for (SimulatedController& controller : source.get_controllers()) controller.get_host().resume();
  imports.expect_clone_of_import();
  EXPECT_EQ(source.get_volume(volume).epoch, epoch);
}

TEST_F(ImportTest, ContinuesIfItReachesOnlyTheBuddyOfItsSource) {
  begin_slow_import();
  const SimulatedServer& primary =
      source.get_pair(source.get_state().volume_ids.at(kTemplateName)).primary;
  for (const SimulatedProcess* process : target.list_processes())
    cells.get_world().get_network().partition_hosts(primary.get_host(), process->get_host());
  imports.expect_clone_of_import();
}

TEST_F(ImportTest, ContinuesThroughFailoversOnBothSides) {
  begin_slow_import();
  const VolumeId import = imports.find_import()->id;
  for (const auto& [cell, volume] :
       {std::pair(&target, import),
        std::pair(&source, source.get_state().volume_ids.at(kTemplateName)),
        std::pair(&target, import)}) {
    SimulatedServer& primary = cell->get_pair(volume).primary;
    cell->crash_server(primary);
    cells.run_for(1s);
    primary.start();
    ASSERT_TRUE(cells.run_until([&] { return cell->is_synchronized(volume); }, 5min));
    cells.run_for(1500ms);
  }
  replace_leader(2);
  imports.expect_clone_of_import();
  EXPECT_EQ(imports.find_import()->id, import);
}

TEST_F(ImportTest, OfASnapshotThatIsDeletedMeanwhileIsDeleted) {
  begin_slow_import();
  ASSERT_TRUE(imports.change_snapshot(/*is_deletion=*/true));
  ASSERT_TRUE(imports.change_snapshot(/*is_deletion=*/false));
  EXPECT_TRUE(cells.run_until([&] { return imports.find_import() == nullptr; }, 15s));
}

TEST_F(ImportTest, OfASnapshotThatIsReplacedBeforeTheCheckIsNeverUsed) {
  begin_slow_import();
  ASSERT_TRUE(cells.run_until(
      [&] { return is_published(imports.find_import()->get_lineage().snapshots(0)); }));
  for (SimulatedController& controller : target.get_controllers()) controller.get_host().pause();
  ASSERT_TRUE(imports.change_snapshot(/*is_deletion=*/true));
  ASSERT_TRUE(imports.change_snapshot(/*is_deletion=*/false));
  for (SimulatedController& controller : target.get_controllers()) controller.get_host().resume();
  EXPECT_EQ(imports.wait_for_import(20s), "");
}

TEST_F(ImportTest, OutlivesItsSourceOnlyForItsClones) {
  const std::string parent = imports.wait_for_import();
  set_budget(0);
  ASSERT_TRUE(imports.create_clone(parent, "shared-clone"));
  ASSERT_TRUE(imports.change_snapshot(/*is_deletion=*/true));
  cells.run_for(70s);
  imports.expect_template_content("shared-clone");
  set_budget(kGiB);
  EXPECT_TRUE(cells.run_until([&] { return imports.find_import() == nullptr; }));
  imports.expect_template_content("shared-clone");
}

TEST_F(ImportTest, BeginsAgainAfterARestoreOfItsCell) {
  const proto::AdminRequest backup = take_backup(2);
  begin_slow_import();
  const VolumeId interrupted = imports.find_import()->id;
  restore(2, backup);
  confirm_restore(2);
  ASSERT_TRUE(cells.run_until([&] { return target.get_state().is_deleted(interrupted); }));
  EXPECT_EQ(get_error_message(target.execute_request(imports.get_import_request())), "");
  imports.expect_clone_of_import();
}

TEST_F(ImportTest, BeginsAgainAtOnceAfterARestoreOfABackupThatHasIt) {
  begin_slow_import();
  const VolumeId interrupted = imports.find_import()->id;
  restore(2, take_backup(2));
  confirm_restore(2);
  ASSERT_TRUE(cells.run_until([&] { return target.get_state().is_deleted(interrupted); }));
  EXPECT_EQ(get_error_message(target.execute_request(imports.get_import_request())), "");
  imports.expect_clone_of_import();
}

TEST_F(ImportTest, SurvivesRestoresOfBothCells) {
  const std::array backups = {take_backup(1), take_backup(2)};
  begin_slow_import();
  restore(1, backups[0]);
  confirm_restore(1);
  const std::string parent = imports.wait_for_import();
  restore(2, backups[1]);
  confirm_restore(2);
  EXPECT_EQ(imports.request_import(), parent);
  imports.expect_clone_of_import();
}

// The bytes that wait in the source's sockets leave together when its network returns.
TEST(ManyImportsTest, SourceSendsOneWindowIntoAStalledNetwork) {
  ClusterOptions options{.server_count = 3};
  options.settings.set_server_bytes_per_second(kSlowBudget);
  SimulatedCells cells(options, 8);
  TemplateCells imports(cells);
  imports.create_template();
  SimulatedCluster& source = cells.get_cell(1);
  const SimulatedHost& primary =
      source.get_pair(source.get_state().volume_ids.at(kTemplateName)).primary.get_host();
  for (SimulatedCluster& cell : cells.get_cells())
    ASSERT_TRUE(&cell == &source || cell.execute_request(imports.get_import_request()));
  cells.run_for(10s);
  const auto sent_bytes = count_sent_bytes(source);
  for (SimulatedCluster& cell : cells.get_cells()) {
    if (&cell == &source) continue;
    cell.record_fault("partition", "source");
    for (SimulatedServer& server : cell.get_servers())
      source.get_network().block_link(primary, server.get_host());
  }
  cells.run_for(1s);
  ASSERT_EQ(get_error_message(cells.get_verdict()), "");
  ASSERT_GT(*sent_bytes, 0U);
  check_known_miss(*sent_bytes, compute_max_unanswered_bytes(kSlowBudget), 7,
                   "each importer has a window of its own, and no reply is acknowledged");
}

// BUDDY_IMPORT_SEED_COUNT selects more seeds.
TEST(ImportScheduleTest, ClonesHaveTheTemplatesContentThroughRandomFaults) {
  const char* count = std::getenv("BUDDY_IMPORT_SEED_COUNT");
  for (uint64_t seed = 1; seed <= (count != nullptr ? std::stoull(count) : 2); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ClusterOptions options{.server_count = 4, .seed = seed};
    options.settings.set_server_bytes_per_second(kSlowBudget * (1 + seed % 3));
    options.settings.set_hold_down_seconds(1);
    SimulatedCells cells(options, 3);
    TemplateCells imports(cells);
    imports.create_template();
    std::deque<Workload> workloads;
    std::deque<FaultInjector> injectors;
    for (const uint32_t cell : {1, 2}) {
      cells.get_cell(cell).set_sample_probabilities(0.01, 0.2);
      injectors.emplace_back(cells.get_cell(cell), workloads.emplace_back(cells.get_cell(cell)))
          .start();
    }
    SimulatedCluster& target = cells.get_cell(2);
    int clone_count = 0;
    for (int step = 0; step < 20; ++step) {
      target.get_administrator().submit_request(
          imports.get_import_request(), [&](const auto& reply) {
            if (!reply || reply->import_status().parent().empty() || clone_count == 2) return;
            proto::AdminRequest request =
                make_create_request(fmt::format("shared-clone-{}", clone_count++), 0);
            request.mutable_create_volumes()->mutable_volumes(0)->set_parent(
                reply->import_status().parent());
            target.get_administrator().submit_request(request);
          });
      cells.run_for(2s);
    }
    for (FaultInjector& injector : injectors) injector.stop();
    // The last request of either cell's faults may pause the budget of both.
    for (const uint32_t cell : {1, 2}) static_cast<void>(restore_service(cells.get_cell(cell)));
    for (const uint32_t cell : {1, 2}) {
      ASSERT_EQ(get_error_message(cells.get_verdict()), "");
      ASSERT_EQ(get_error_message(restore_service(cells.get_cell(cell))), "");
      admit_empty_disks(cells.get_cell(cell));
      ASSERT_EQ(get_error_message(cells.get_cell(cell).verify_convergence()), "");
    }
    ASSERT_EQ(
        get_error_message(imports.create_clone(imports.wait_for_import(10min), "shared-clone")),
        "");
    for (const auto& [name, id] : std::map(target.get_state().volume_ids)) {
      if (name.starts_with("shared-clone")) imports.expect_template_content(name);
    }
    ASSERT_EQ(get_error_message(cells.get_verdict()), "");
  }
}

}  // namespace
}  // namespace buddy
