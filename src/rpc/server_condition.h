#pragma once

#include "health/health.h"
#include "rpc/control.pb.h"

namespace buddy {

// A stopping server is about to serve nothing, and a hung disk cannot even record a promise.
constexpr Health to_health(proto::ServerCondition condition) {
  switch (condition) {
    case proto::CONDITION_HEALTHY:
      return Health::kHealthy;
    case proto::CONDITION_SLOW_DISK:
      return Health::kDegraded;
    case proto::CONDITION_STOPPING:
    case proto::CONDITION_FULL_DISK:
      return Health::kBlocked;
    default:
      return Health::kUnreachable;
  }
}

constexpr bool is_slow_or_hung(proto::ServerCondition condition) {
  return condition == proto::CONDITION_SLOW_DISK || condition == proto::CONDITION_HUNG_DISK;
}

}  // namespace buddy
