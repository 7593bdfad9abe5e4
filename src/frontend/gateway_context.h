#pragma once

#include "frontend/exports/export_opener.h"
#include "frontend/gateway.h"
#include "frontend/gateway_counters.h"
#include "frontend/memory_budget.h"
#include "frontend/nbd/command_queue.h"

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
  CommandQueue::Groups command_groups{};
};

}  // namespace buddy
