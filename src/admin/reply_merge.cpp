#include "admin/reply_merge.h"

#include <algorithm>

#include "admin/server_location.h"
#include "admin/status_merge.h"
#include "common/check.h"

namespace buddy {
namespace {

// The figure by which the leader orders its volumes.
double compute_rank(const proto::VolumeDescription& volume, proto::TrafficOrder order) {
  const proto::VolumeTraffic& traffic = volume.traffic();
  const double request_rate = traffic.reads_per_second() + traffic.writes_per_second();
  switch (order) {
    case proto::ORDER_USED:
      return static_cast<double>(volume.used_bytes());
    case proto::ORDER_BANDWIDTH:
      return static_cast<double>(traffic.read_bytes_per_second() +
                                 traffic.written_bytes_per_second());
    case proto::ORDER_LATENCY:
      return request_rate == 0 ? 0
                               : (traffic.mean_read_seconds() * traffic.reads_per_second() +
                                  traffic.mean_write_seconds() * traffic.writes_per_second()) /
                                     request_rate;
    default:
      return request_rate;
  }
}

void truncate_page(proto::VolumePage& page, int64_t count) {
  auto& volumes = *page.mutable_volumes();
  if (count < volumes.size()) volumes.erase(volumes.begin() + count, volumes.end());
}

void add_page(const proto::VolumePage& part, proto::VolumePage& page) {
  page.mutable_volumes()->MergeFrom(part.volumes());
  page.set_unreported_count(page.unreported_count() + part.unreported_count());
  const std::string& end = part.next_after_name();
  if (!end.empty() && (page.next_after_name().empty() || end < page.next_after_name()))
    page.set_next_after_name(end);
}

// The merged page ends where the shortest of the cells' pages does.
void finish_listing(const proto::ListVolumes& request, proto::VolumePage& page) {
  auto& volumes = *page.mutable_volumes();
  std::sort(volumes.pointer_begin(), volumes.pointer_end(),
            [](const auto* left, const auto* right) { return left->name() < right->name(); });
  if (!page.next_after_name().empty()) {
    truncate_page(page, std::ranges::count_if(volumes, [&](const auto& volume) {
                    return volume.name() <= page.next_after_name();
                  }));
  }
  if (request.limit() == 0 || std::cmp_less_equal(volumes.size(), request.limit())) return;
  truncate_page(page, request.limit());
  page.set_next_after_name(volumes.rbegin()->name());
}

void finish_ranking(const proto::TopVolumes& request, proto::VolumePage& page) {
  auto& volumes = *page.mutable_volumes();
  std::stable_sort(
      volumes.pointer_begin(), volumes.pointer_end(), [&](const auto* left, const auto* right) {
        return compute_rank(*left, request.order()) > compute_rank(*right, request.order());
      });
  if (request.limit() != 0) truncate_page(page, request.limit());
}

void add_key_uses(const proto::KeyReport& part, proto::KeyReport& report) {
  // The root comes first, and has the latest records.
  if (!report.has_records()) *report.mutable_records() = part.records();
  report.mutable_uses()->MergeFrom(part.uses());
}

void add_stop_verdict(const proto::StopVerdict& part, proto::StopVerdict& verdict) {
  const double age_seconds =
      std::max(verdict.control_state_age_seconds(), part.control_state_age_seconds());
  verdict.MergeFrom(part);
  verdict.set_control_state_age_seconds(age_seconds);
  verdict.set_is_ok(verdict.obstacles().empty());
}

void add_reply(CellId cell, proto::AdminReply& part, proto::AdminReply& reply) {
  switch (part.result_case()) {
    case proto::AdminReply::kVolumePage:
      return add_page(part.volume_page(), *reply.mutable_volume_page());
    case proto::AdminReply::kStatus:
      return add_cell_status(cell, part.status(), *reply.mutable_status());
    case proto::AdminReply::kBudget:
      return add_cell_budget(part.budget(), *reply.mutable_budget());
    case proto::AdminReply::kKeyReport:
      return add_key_uses(part.key_report(), *reply.mutable_key_report());
    case proto::AdminReply::kStopVerdict:
      return add_stop_verdict(part.stop_verdict(), *reply.mutable_stop_verdict());
    case proto::AdminReply::kServerList:
    case proto::AdminReply::RESULT_NOT_SET:
      return reply.MergeFrom(part);
    default:
      CHECK(false);
  }
}

}  // namespace

Result<proto::AdminReply> merge_replies(const proto::AdminRequest& request, CellReplies replies) {
  proto::AdminReply reply;
  std::optional<Error> error;
  bool has_success = false;
  for (auto& [cell, part] : replies) {
    if (part) {
      has_success = true;
      add_reply(cell, *part, reply);
      continue;
    }
    if (!error || error->code == ErrorCode::kNotFound) error = part.error();
    if (part.error().code == ErrorCode::kNotFound) continue;
    // Such a file cannot even say which cells are missing.
    if (part.error().code == ErrorCode::kFailedPrecondition) return tl::unexpected(part.error());
    proto::SilentCell& silent = *reply.add_silent_cells();
    silent.set_cell(to_integer(cell));
    silent.set_error_code(to_integer(part.error().code));
    silent.set_error_message(part.error().message);
  }
  if (!has_success) return tl::unexpected(error.value());
  if (request.has_list_volumes())
    finish_listing(request.list_volumes(), *reply.mutable_volume_page());
  if (request.has_top_volumes())
    finish_ranking(request.top_volumes(), *reply.mutable_volume_page());
  if (reply.has_server_list()) {
    auto& servers = *reply.mutable_server_list()->mutable_servers();
    std::sort(servers.pointer_begin(), servers.pointer_end(),
              [](const auto* left, const auto* right) { return left->name() < right->name(); });
  }
  if (!request.list_servers().name().empty() &&
      std::ranges::any_of(reply.server_list().servers(), is_server_running)) {
    reply.clear_silent_cells();
  }
  return reply;
}

Result<> check_complete(const proto::AdminReply& reply) {
  if (reply.silent_cells().empty()) return {};
  Error error{static_cast<ErrorCode>(reply.silent_cells(0).error_code()), ""};
  for (const proto::SilentCell& silent : reply.silent_cells())
    error.message += (error.message.empty() ? "" : "; ") + silent.error_message();
  return tl::unexpected(error);
}

Result<> check_complete_list(const proto::AdminReply& reply) {
  return check_complete(reply).map_error([](const Error& error) {
    return Error{error.code, "the list is incomplete: " + error.message};
  });
}

}  // namespace buddy
