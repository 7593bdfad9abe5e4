#include "client/cell_routes.h"

#include <gmock/gmock.h>

#include "client/client_fixture.h"

namespace buddy::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr CellId kFirstCell{1};
constexpr CellId kSecondCell{2};

// Three cells, each with one volume: "a" in the root, then "b" and "c".
class CellRoutesTest : public testing::Test {
 protected:
  CellRoutesTest() {
    root.cell_count = 3;
    first.cell = kFirstCell;
    second.cell = kSecondCell;
    add_volume(root, kRootCell, "a");
    add_volume(first, kFirstCell, "b");
    add_volume(second, kSecondCell, "c");
    open_routes(file_cells);
  }

  void add_volume(ScriptedController& controller, CellId cell, const std::string& name) {
    controller.routes[name].set_volume(to_integer(make_volume_id(cell, 7)));
    if (cell != kRootCell) root.referrals[name].set_cell(to_integer(cell));
  }

  void open_routes(const CellAddresses& cells) {
    const ClientOptions options{.controller_addresses = {"root:1"},
                                .cells = cells,
                                .reload_cells = [this] { return file_cells; }};
    routes.emplace(
        client_host, options,
        RouteSource::Handlers{.on_address = [](const auto&) {},
                              .on_route =
                                  [this](const proto::Route& route) {
                                    routed_cells.push_back(get_cell(VolumeId{route.volume()}));
                                  }});
    world.run_for(50ms);
  }

  Result<CellId> look_up(const std::string& name, CellId expected_cell = kRootCell) {
    Outcome<proto::Route> lookup;
    const MonotonicTime start_time = client_host.get_time();
    routes->look_up(name, expected_cell, lookup.make_callback());
    EXPECT_TRUE(world.run_until([&] { return !lookup.is_pending(); }, 10s));
    lookup_duration = client_host.get_time() - start_time;
    return lookup.result.value().map(
        [](const proto::Route& route) { return get_cell(VolumeId{route.volume()}); });
  }

  double count_used_cells() const {
    MetricList metrics;
    routes->collect_metrics(metrics);
    return std::ranges::find(metrics, "buddy_client_used_cells", &Metric::name)->value;
  }

  SimulatedWorld world;
  SimulatedHost& client_host = world.add_host("client");
  SimulatedHost& root_host = world.add_host("root");
  ScriptedController root{root_host};
  ScriptedController first{world.add_host("first")};
  ScriptedController second{world.add_host("second")};
  CellAddresses file_cells = {
      {kRootCell, {"root:1"}}, {kFirstCell, {"first:1"}}, {kSecondCell, {"second:1"}}};
  std::optional<CellRoutes> routes;
  std::vector<CellId> routed_cells;
  Duration lookup_duration{};
};

TEST_F(CellRoutesTest, FileWithExchangedCellsDeniesNoName) {
  open_routes({{kRootCell, {"root:1"}}, {kFirstCell, {"second:1"}}, {kSecondCell, {"first:1"}}});
  EXPECT_THAT(look_up("b").error().message, HasSubstr("controllers of cell 2 for cell 1"));
}

TEST_F(CellRoutesTest, ConnectsOnlyToTheCellThatTheRootNames) {
  EXPECT_EQ(look_up("a").value(), kRootCell);
  EXPECT_EQ(look_up("absent").error().code, ErrorCode::kNotFound);
  EXPECT_EQ(first.get_accepted_count(), 0U);
  EXPECT_EQ(look_up("b").value(), kFirstCell);
  EXPECT_EQ(second.get_accepted_count(), 0U);
}

TEST_F(CellRoutesTest, ClosesACellOnlyWithoutSubscriptions) {
  routes->subscribe(make_volume_id(kFirstCell, 7));
  EXPECT_EQ(look_up("c").value(), kSecondCell);
  EXPECT_THAT(routed_cells, testing::Each(kFirstCell));
  EXPECT_EQ(count_used_cells(), 3);
  world.run_for(90s);
  EXPECT_EQ(count_used_cells(), 2);
  routed_cells.clear();
  first.push_route("b");
  world.run_for(10ms);
  EXPECT_THAT(routed_cells, ElementsAre(kFirstCell));
}

TEST_F(CellRoutesTest, ExpectedCellAnswersWithoutAnyOther) {
  root.stop();
  EXPECT_EQ(look_up("c", kSecondCell).value(), kSecondCell);
  EXPECT_LT(lookup_duration, 100ms);
  EXPECT_EQ(first.get_accepted_count(), 0U);
}

TEST_F(CellRoutesTest, CellInUseAnswersBeforeASilentRootTimesOut) {
  EXPECT_EQ(look_up("c").value(), kSecondCell);
  root_host.pause();
  EXPECT_EQ(look_up("c").value(), kSecondCell);
  EXPECT_LT(lookup_duration, 200ms);
  EXPECT_EQ(first.get_accepted_count(), 0U);
}

TEST_F(CellRoutesTest, FindsANameThatHasLeftTheExpectedCell) {
  EXPECT_EQ(look_up("c", kFirstCell).value(), kSecondCell);
  EXPECT_EQ(look_up("a", kFirstCell).value(), kRootCell);
  EXPECT_EQ(look_up("a", CellId{200}).value(), kRootCell);
}

TEST_F(CellRoutesTest, SilentCellMakesAnUnknownNameRetryable) {
  root.stop();
  EXPECT_EQ(look_up("c").value(), kSecondCell);
  EXPECT_LT(lookup_duration, 1100ms);
  EXPECT_EQ(look_up("b").value(), kFirstCell);
  EXPECT_LT(lookup_duration, 100ms);
  const Error error = look_up("a").error();
  EXPECT_EQ(error.code, ErrorCode::kTimeout);
  EXPECT_THAT(error.message, HasSubstr("cell 0: "));
}

TEST_F(CellRoutesTest, ShortAbsenceOfTheRootInvolvesNoFurtherCell) {
  world.run_for(5s);
  root.stop();
  world.run_for(50ms);
  Outcome<proto::Route> lookup;
  routes->look_up("b", kRootCell, lookup.make_callback());
  world.run_for(100ms);
  root.start();
  world.run_for(2s);
  EXPECT_TRUE(lookup.has_succeeded());
  EXPECT_EQ(second.get_accepted_count(), 0U);
}

TEST_F(CellRoutesTest, RebuildingRootLeavesTheAnswerToAllCells) {
  root.referrals = {{"c", {}}, {"absent", {}}};
  EXPECT_EQ(look_up("c").value(), kSecondCell);
  EXPECT_EQ(look_up("absent").error().code, ErrorCode::kNotFound);
  first.stop();
  EXPECT_EQ(look_up("c").value(), kSecondCell);
  EXPECT_THAT(look_up("absent").error().message, HasSubstr("cell 1: "));
}

TEST_F(CellRoutesTest, OutdatedFileIsReadAgainOrReported) {
  const CellAddresses current_cells = std::exchange(file_cells, {{kRootCell, {"root:1"}}});
  open_routes(file_cells);
  root.referrals["absent"] = {};
  for (const char* name : {"b", "absent"})
    EXPECT_THAT(look_up(name).error().message, HasSubstr("no [[cluster.cell]] with the number 1"));
  Outcome<std::vector<std::string>> refused_listing;
  routes->list_names(refused_listing.make_callback());
  world.run_for(100ms);
  EXPECT_EQ(refused_listing.get_error_code(), ErrorCode::kFailedPrecondition);

  file_cells = current_cells;
  EXPECT_EQ(look_up("b").value(), kFirstCell);
  Outcome<std::vector<std::string>> listing;
  routes->list_names(listing.make_callback());
  world.run_for(100ms);
  EXPECT_THAT(listing.get_value(), ElementsAre("a", "b", "c"));
}

}  // namespace
}  // namespace buddy::test
