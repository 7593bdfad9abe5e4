#pragma once

// The options that several volume commands share.

#include <algorithm>
#include <optional>

#include "command_line/options.h"
#include "rpc/admin.pb.h"

namespace buddy {

inline google::protobuf::RepeatedPtrField<std::string> sort_labels(
    std::vector<std::string> labels) {
  std::ranges::sort(labels);
  return {labels.begin(), labels.end()};
}

struct LimitOptions {
  void declare_options(OptionList& options) {
    options.add("--iops", max_operations_per_second, "Limit on requests per second; 0 is none");
    options.add_rate("--bandwidth", max_bytes_per_second, "Limit on throughput; 0 is none");
  }

  template <typename Message>
  void set_limits(Message& message) const {
    if (max_operations_per_second)
      message.set_max_operations_per_second(*max_operations_per_second);
    if (max_bytes_per_second) message.set_max_bytes_per_second(*max_bytes_per_second);
  }

  std::optional<uint64_t> max_operations_per_second;
  std::optional<uint64_t> max_bytes_per_second;
};

// Of a new volume or clone.
struct CreationOptions {
  void declare_options(OptionList& options) {
    options.add("--zone", zone, "Preferred zone of the primary");
    options.add("--label", labels, "KEY=VALUE, by which `volume list` can select");
    limits.declare_options(options);
  }

  void set_properties(proto::VolumeSpecification& volume) const {
    volume.set_preferred_zone(zone);
    *volume.mutable_labels() = sort_labels(labels);
    limits.set_limits(*volume.mutable_limits());
  }

  std::string zone;
  std::vector<std::string> labels;
  LimitOptions limits;
};

}  // namespace buddy
