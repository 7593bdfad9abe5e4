#pragma once

#include "rpc/control.pb.h"

namespace buddy {

constexpr bool is_slow_or_hung(proto::ServerCondition condition) {
  return condition == proto::CONDITION_SLOW_DISK || condition == proto::CONDITION_HUNG_DISK;
}

}  // namespace buddy
