#pragma once

#include "frontend/commands/command_queue.h"
#include "frontend/commands/guest_statistics.h"
#include "frontend/exports/export_opener.h"
#include "frontend/gateway.h"
#include "frontend/gateway_counters.h"
#include "frontend/memory_budget.h"

namespace buddy {

// What the connections of one gateway share.
struct GatewayContext {
  Runtime& runtime;
  const GatewayOptions options;
  Client& client;
  SnapshotClient& snapshots;
  MarkerTable markers;
  ConnectionGroupTable groups;
  ExportOpener opener;
  MemoryBudget memory;
  GatewayCounters counters;
  GuestStatisticsTable guests{runtime};
  CommandQueue::Groups command_groups{};
  // The next process decides every further open, so no handshake reads another option.
  bool is_being_replaced = false;
};

}  // namespace buddy
