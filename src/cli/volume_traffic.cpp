// buddy volume top, and the same figures in `volume show`.

#include "cli/volume_traffic.h"

#include <boost/algorithm/string/case_conv.hpp>

#include "admin/admin_json.h"
#include "admin/cluster_settings.h"
#include "admin/reply_merge.h"
#include "cli/admin_command.h"

namespace buddy {
namespace {

constexpr const char* kUnknown = "unknown";

std::string format_used_bytes(const proto::VolumeDescription& volume) {
  return volume.has_used_bytes() ? format_size(volume.used_bytes()) : kUnknown;
}

std::string format_latency(bool is_present, double seconds) {
  return is_present ? format_duration(from_seconds(seconds)) : "-";
}

// IOPS, bandwidth and mean latency, each for reads and writes, and the maximum latency.
TableRow format_traffic(const auto& volume) {
  const proto::VolumeTraffic& traffic = volume.traffic();
  TableRow cells = {
      fmt::format("{:.0f}", std::ceil(traffic.reads_per_second())),
      fmt::format("{:.0f}", std::ceil(traffic.writes_per_second())),
      format_rate(traffic.read_bytes_per_second()),
      format_rate(traffic.written_bytes_per_second()),
      format_latency(traffic.has_mean_read_seconds(), traffic.mean_read_seconds()),
      format_latency(traffic.has_mean_write_seconds(), traffic.mean_write_seconds()),
      format_latency(traffic.has_max_latency_seconds(), traffic.max_latency_seconds())};
  if (!volume.has_traffic()) std::ranges::fill(cells, kUnknown);
  return cells;
}

Result<proto::TrafficOrder> parse_order(const std::string& text) {
  proto::TrafficOrder order{};
  if (proto::TrafficOrder_Parse("ORDER_" + boost::to_upper_copy(text), &order)) return order;
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid order '{}': expected iops, bandwidth, latency or used", text);
}

class TopCommand : public AdminCommand {
  void declare_options(OptionList& options) override {
    options.add_parsed("--sort", order_, "By iops, bandwidth, latency or used", "ORDER",
                       parse_order, [](proto::TrafficOrder order) {
                         return format_enum_name(proto::TrafficOrder_Name(order));
                       });
    options.add("--count", count_, "How many volumes to list, at most 10000");
    declare_cell_option(options, "Only volumes of this cell");
  }

  Result<> check_arguments() const override {
    if (count_ == 0)
      return make_error(ErrorCode::kInvalidArgument, "--count 0: expected at least 1");
    return {};
  }

  Result<> execute() override {
    proto::AdminRequest request;
    request.mutable_top_volumes()->set_order(order_);
    request.mutable_top_volumes()->set_limit(count_);
    return get_client().call_available_cells(request).and_then([&](const proto::AdminReply& reply) {
      is_json() ? print_json(convert_to_json(reply.volume_page())["volumes"])
                : print_volumes(reply.volume_page());
      return check_complete_list(reply);
    });
  }

  static void print_volumes(const proto::VolumePage& page) {
    std::vector<TableRow> rows = {{"NAME", "READS/S", "WRITES/S", "READ", "WRITTEN", "READ-MEAN",
                                   "WRITE-MEAN", "MAX", "USED", "PRIMARY"}};
    for (const proto::VolumeDescription& volume : page.volumes()) {
      TableRow& row = rows.emplace_back(format_traffic(volume));
      row.insert(row.begin(), volume.name());
      row.insert(row.end(), {format_used_bytes(volume), volume.primary()});
    }
    print_table(rows);
  }

  proto::TrafficOrder order_ = proto::ORDER_IOPS;
  uint32_t count_ = 20;
};

const CommandRegistration<TopCommand> kTop("volume top", "List the busiest or the largest volumes");

}  // namespace

std::vector<TableRow> format_usage_rows(const proto::VolumeDescription& volume) {
  std::vector<TableRow> rows = {{"Used:", format_used_bytes(volume)}};
  if (!volume.traffic().has_max_latency_seconds()) {
    rows.push_back({"Traffic:", volume.has_traffic() ? "idle" : kUnknown});
    return rows;
  }
  const TableRow cells = format_traffic(volume);
  rows.insert(rows.end(),
              {{"IOPS:", fmt::format("{} read, {} write", cells[0], cells[1])},
               {"Bandwidth:", fmt::format("{} read, {} write", cells[2], cells[3])},
               {"Latency:", fmt::format("mean {} read, {} write; maximum {}, at the primary",
                                        cells[4], cells[5], cells[6])}});
  return rows;
}

void print_guests(const Result<proto::GuestList>& list) {
  if (!list) return fmt::print("\nThe guests' latency is unknown: {}\n", list.error().message);
  if (list->guests().empty()) return;
  std::vector<TableRow> rows = {{"GUEST", "GATEWAY", "READS/S", "WRITES/S", "READ", "WRITTEN",
                                 "READ-MEAN", "WRITE-MEAN", "MAX", "THROTTLED-MEAN"}};
  for (const proto::GuestTraffic& guest : list->guests()) {
    TableRow& row = rows.emplace_back(format_traffic(guest));
    row.insert(row.begin(), {guest.attachment().empty() ? guest.export_name() : guest.attachment(),
                             guest.gateway()});
    row.push_back(
        format_latency(guest.has_mean_throttled_seconds(), guest.mean_throttled_seconds()));
  }
  fmt::print("\n");
  print_table(rows);
}

}  // namespace buddy
