#include "admin/reply_merge.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "admin/server_location.h"
#include "admin/status_merge.h"
#include "admin/stop_selection.h"
#include "admin/volume_creation.h"

namespace buddy {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr CellId kFirstCell{1};
constexpr CellId kSecondCell{2};

template <typename Message = proto::AdminReply>
Message parse_text(const std::string& text) {
  Message message;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &message));
  return message;
}

Result<proto::AdminReply> make_silence() {
  return make_error(ErrorCode::kUnavailable, "cell 1: no controller is reachable");
}

// As a leader that scans at most `scan_count` volumes for a page.
proto::AdminReply list_page(const std::set<std::string>& names, const proto::ListVolumes& request,
                            int scan_count) {
  proto::AdminReply reply;
  proto::VolumePage& page = *reply.mutable_volume_page();
  for (auto name = names.upper_bound(request.after_name()); name != names.end(); ++name) {
    if (page.volumes_size() == scan_count) {
      page.set_next_after_name(*std::prev(name));
      break;
    }
    page.add_volumes()->set_name(*name);
  }
  return reply;
}

TEST(ReplyMergeTest, PagesListEachVolumeOnceAndInOrder) {
  for (const uint32_t limit : {0, 1, 2, 5}) {
    proto::AdminRequest request;
    proto::ListVolumes& query = *request.mutable_list_volumes();
    query.set_limit(limit);
    std::string names;
    do {
      const CellReplies replies = {{kRootCell, list_page({"a", "b", "c", "h"}, query, 2)},
                                   {kFirstCell, list_page({}, query, 2)},
                                   {kSecondCell, list_page({"d", "e", "f", "g", "i"}, query, 3)}};
      const proto::VolumePage page = merge_replies(request, replies).value().volume_page();
      EXPECT_TRUE(limit == 0 || std::cmp_less_equal(page.volumes_size(), limit));
      for (const proto::VolumeDescription& volume : page.volumes()) names += volume.name();
      query.set_after_name(page.next_after_name());
    } while (!query.after_name().empty());
    EXPECT_EQ(names, "abcdefghi");
  }
}

TEST(ReplyMergeTest, ServerIsUnknownOnlyIfEveryCellSaysSo) {
  const auto request = parse_text<proto::AdminRequest>("list_servers { name: 's' }");
  const Result<proto::AdminReply> absent = make_error(ErrorCode::kNotFound, "no such server");
  const auto merge = [&](const auto& root, const auto& first) {
    return merge_replies(request, {{kRootCell, root}, {kFirstCell, first}});
  };
  EXPECT_EQ(merge(absent, absent).error().code, ErrorCode::kNotFound);
  EXPECT_EQ(merge(absent, make_silence()).error().code, ErrorCode::kUnavailable);
  EXPECT_TRUE(
      check_complete(merge(parse_text("server_list { servers {} }"), make_silence()).value()));
}

TEST(ServerLocationTest, RecordOfARetiredServerNeverPassesForTheServer) {
  const auto make_record = [](int cell, const char* state, const char* mode) {
    return parse_text(fmt::format("server_list {{ servers {{ cell: {} state: '{}' mode: {} }} }}",
                                  cell, state, mode));
  };
  const auto locate = [](const Result<proto::AdminReply>& root,
                         const Result<proto::AdminReply>& first) {
    const Result<CellId> cell =
        merge_replies(parse_text<proto::AdminRequest>("list_servers { name: 's' }"),
                      {{kRootCell, root}, {kFirstCell, first}})
            .and_then(locate_server);
    return cell ? fmt::format("cell {}", *cell) : "refused";
  };
  const auto removed = make_record(0, "removed", "MODE_REMOVED");
  const auto drained = make_record(0, "down", "MODE_DRAINING");
  EXPECT_EQ(locate(removed, make_record(1, "up", "MODE_ACTIVE")), "cell 1");
  EXPECT_EQ(locate(removed, make_record(1, "down", "MODE_ACTIVE")), "cell 1");
  EXPECT_EQ(locate(removed, make_error(ErrorCode::kNotFound, "no such server")), "cell 0");
  EXPECT_EQ(locate(make_silence(), make_record(1, "up", "MODE_ACTIVE")), "cell 1");
  EXPECT_EQ(locate(removed, make_record(1, "removed", "MODE_REMOVED")), "refused");
  EXPECT_EQ(locate(drained, make_record(1, "up", "MODE_ACTIVE")), "refused");
  EXPECT_EQ(locate(removed, make_silence()), "refused");
  EXPECT_EQ(locate(drained, make_silence()), "refused");
}

TEST(ReplyMergeTest, VolumesOfAServerAreIncompleteWithASilentCell) {
  const auto request = parse_text<proto::AdminRequest>("list_volumes { server: 's' }");
  EXPECT_FALSE(check_complete(merge_replies(request, {{kRootCell, parse_text("volume_page {}")},
                                                      {kFirstCell, make_silence()}})
                                  .value()));
}

TEST(ReplyMergeTest, StatusAddsUpTheCellsAndCountsASilentOneAsUnknown) {
  const auto part = parse_text(R"(status {
    volumes { healthy: 3 degraded: 1 } recopy { replay_bytes: 5 seconds_to_heal: 2 }
    fleet { server_count: 2 groups { name: "a" server_count: 2 } } control { term: 7 grant_count: 1 }
    budget { zone_bytes_per_second: 9 zones { name: "a" used_bytes_per_second: 4 } }
    processes { role: "gateway" name: "g" } cluster_version: 2
  })");
  const auto request = parse_text<proto::AdminRequest>("get_status {}");
  proto::AdminReply reply =
      merge_replies(request, {{kRootCell, part}, {kFirstCell, make_silence()}, {kSecondCell, part}})
          .value();
  finish_status(parse_text<proto::CellList>("cells { cell: 1 load { volume_count: 10 } }"), reply);
  const proto::ClusterStatus& status = reply.status();
  EXPECT_EQ(status.volumes().ShortDebugString(), "healthy: 6 degraded: 12");
  EXPECT_EQ(status.unknown_volume_count(), 10U);
  EXPECT_EQ(status.recopy().ShortDebugString(), "replay_bytes: 10");
  EXPECT_EQ(status.fleet().groups(0).server_count(), 4U);
  EXPECT_EQ(status.control().ShortDebugString(), "term: 7 grant_count: 2");
  EXPECT_EQ(status.budget().zone_bytes_per_second(), 9U);
  EXPECT_EQ(status.budget().zones(0).used_bytes_per_second(), 8U);
  EXPECT_EQ(status.processes_size(), 1);
  EXPECT_EQ(status.cluster_version(), 2U);
  EXPECT_EQ(status.verdict(), proto::VERDICT_CRITICAL);
  EXPECT_FALSE(status.cells(1).is_known());
}

TEST(StopSelectionTest, FailsOnlyIfASilentCellMayHaveASelectedProcess) {
  const auto servers = parse_text(R"(
    server_list { servers { name: "s" zone: "a" rack: "r" cell: 2 }
                  servers { name: "old" state: "removed" mode: MODE_REMOVED } }
    silent_cells { cell: 1 error_code: 1 }
  )");
  const auto split = [&](const std::string& text) {
    return split_stop_selection(parse_text<proto::CheckStop>(text), servers, {});
  };
  for (const char* text : {"names: 's'", "racks: 'a/r'"})
    EXPECT_THAT(split(text).value(), ElementsAre(Pair(kSecondCell, testing::_)));
  for (const char* text :
       {"names: ['s', 't']", "names: 'old'", "racks: 'r'", "racks: 'b/r'", "zones: 'a'"})
    EXPECT_FALSE(split(text)) << text;
}

TEST(VolumeCreationTest, DividesByFreeSpaceAmongTheUsableCells) {
  auto cells = parse_text<proto::CellList>(R"(
    cells { cell: 0 is_reporting: true load { free_bytes: 999999 } }
    cells { cell: 1 is_reporting: true load { free_bytes: 2999999 } }
    cells { cell: 2 is_reporting: true load { free_bytes: 9999999 is_overloaded: true } }
    cells { cell: 3 load { free_bytes: 9999999 } }
  )");
  for (const uint64_t random : {uint64_t{0}, UINT64_MAX})
    EXPECT_THAT(divide_among_cells(cells, 8, random),
                ElementsAre(Pair(kRootCell, 2), Pair(kFirstCell, 6)));
  EXPECT_THAT(divide_among_cells(cells, 1, UINT64_MAX / 10 * 7), ElementsAre(Pair(kFirstCell, 1)));
  EXPECT_THAT(divide_among_cells(cells, 1, UINT64_MAX / 10 * 8), ElementsAre(Pair(kRootCell, 1)));
  cells.mutable_cells()->DeleteSubrange(0, 2);
  EXPECT_THAT(divide_among_cells(cells, 5, 0), ElementsAre(Pair(kSecondCell, 5)));
}

}  // namespace
}  // namespace buddy
