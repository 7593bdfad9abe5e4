#include "admin/cell_calls.h"

namespace buddy {
namespace {

constexpr Duration kIdleTimeout = 1min;

void label_with_cell(CellId cell, proto::AdminReply& reply) {
  const uint32_t number = to_integer(cell);
  if (reply.has_volume()) reply.mutable_volume()->set_cell(number);
  if (reply.has_volume_page()) {
    for (auto& volume : *reply.mutable_volume_page()->mutable_volumes()) volume.set_cell(number);
  }
  if (reply.has_server_list()) {
    for (auto& server : *reply.mutable_server_list()->mutable_servers()) server.set_cell(number);
  }
}

}  // namespace

CallTimeouts limit_timeouts(const CallTimeouts& timeouts, Duration reply, Duration leader) {
  return {std::min(timeouts.reply, reply), std::min(timeouts.leader, leader),
          /*includes_earlier_calls=*/true, timeouts.deadline};
}

CellCalls::CellCalls(Runtime& runtime, ClientOptions options)
    : runtime_(runtime),
      options_(std::move(options)),
      close_timer_(runtime.create_timer([this] { close_unused_cells(); })),
      callbacks_(runtime, [](std::function<void()>& callback) { callback(); }) {
  options_.cells.emplace(kRootCell, options_.controller_addresses);
}

std::vector<CellId> CellCalls::list_cells() const {
  return list_cluster_cells(options_.cells, /*announced_cell_count=*/1);
}

uint64_t CellCalls::get_session_count(CellId cell) const {
  const auto leader = leaders_.find(cell);
  return leader == leaders_.end() ? 0 : leader->second.get_session_count();
}

Result<std::unique_ptr<Client>> CellCalls::create_cell_client(CellId cell,
                                                              Duration io_timeout) const {
  const auto addresses = find_controllers(options_.cells, cell);
  if (!addresses) return tl::unexpected(addresses.error());
  // The root's referral then shows an outdated file.
  return create_client(runtime_, {.controller_addresses = *addresses,
                                  .cells = cell == kRootCell ? options_.cells : CellAddresses(),
                                  .credential = options_.credential,
                                  .io_timeout = io_timeout});
}

void CellCalls::call_cell(CellId cell, proto::AdminRequest request, const CallTimeouts& timeouts,
                          AdminCallback callback) {
  const auto addresses = find_controllers(options_.cells, cell);
  if (!addresses) return fail_call(addresses.error(), std::move(callback));
  const auto describe_failure = [this, cell](Error error) {
    if (has_several_cells()) error.message = fmt::format("cell {}: {}", cell, error.message);
    return error;
  };
  const LeaderCalls::Handlers handlers{std::bind_front(&CellCalls::check_session, this, cell),
                                       describe_failure};
  leaders_.try_emplace(cell, runtime_, *addresses, options_.credential, handlers)
      .first->second.call(std::move(request), timeouts,
                          [cell, callback = std::move(callback)](Result<proto::AdminReply> reply) {
                            if (reply) label_with_cell(cell, *reply);
                            callback(std::move(reply));
                          });
  if (has_several_cells() && !close_timer_->is_started()) close_timer_->start(kIdleTimeout);
}

void CellCalls::call_cells(const CellRequests& requests, const CallTimeouts& timeouts,
                           std::function<void(CellReplies)> callback) {
  const auto replies = std::make_shared<CellReplies>();
  for (const auto& [cell, request] : requests) {
    call_cell(cell, request, timeouts,
              [=, cell = cell, count = requests.size()](Result<proto::AdminReply> reply) {
                replies->emplace(cell, std::move(reply));
                if (replies->size() == count) callback(std::move(*replies));
              });
  }
}

CellRequests CellCalls::address_to_all(const proto::AdminRequest& request) const {
  CellRequests requests;
  for (const CellId cell : list_cells()) requests.emplace(cell, request);
  return requests;
}

void CellCalls::fail_call(Error error, AdminCallback callback) {
  callbacks_.push([error = std::move(error), callback = std::move(callback)] {
    callback(tl::unexpected(error));
  });
}

// With a wrong or outdated file, a part of the cluster would pass for all of it.
Result<> CellCalls::check_session(CellId cell, const ControllerConnection& connection) {
  RETURN_IF_ERROR(check_listed_cell(cell, connection.get_cell()));
  for (const CellId known_cell : list_cluster_cells(options_.cells, connection.get_cell_count())) {
    if (!options_.cells.contains(known_cell))
      return tl::unexpected(make_unlisted_cell_error(known_cell));
  }
  return {};
}

void CellCalls::close_unused_cells() {
  std::erase_if(leaders_,
                [](const auto& entry) { return entry.second.is_unused_for(kIdleTimeout); });
  if (!leaders_.empty()) close_timer_->start(kIdleTimeout / 4);
}

}  // namespace buddy
