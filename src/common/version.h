#pragma once

// docs/upgrades.md has the rules by which a release changes a message or a stored format.

#include <cstdint>

namespace buddy {

// Numbers the messages, log entries and stored formats that a cluster may use. The control log
// records it, and it never decreases. 0 stands for a release before 0.4.0.
using ClusterVersion = uint32_t;

// The cluster versions in which a process can take part, which are also the protocol versions that
// it speaks. A channel uses the highest one that both sides have.
struct VersionRange {
  uint16_t max = 0;  // First, because a peer of protocol 6 or earlier reads only this field.
  uint16_t min = 0;

  bool operator==(const VersionRange&) const = default;
};

// The version that 0.5.0 adds.
inline constexpr ClusterVersion kVersion8 = 8;

inline constexpr VersionRange kReleaseVersions = {.max = kVersion8, .min = 7};
// Stands for the next release in tests, and is supported only by buddy-next and the simulator. It
// adds FrameType::kTestReport and LogEntry.add_test_report, and changes the store's superblock.
inline constexpr ClusterVersion kTestVersion = kReleaseVersions.max + 1;
inline constexpr VersionRange kTestReleaseVersions = {.max = kTestVersion,
                                                      .min = kReleaseVersions.max};

// Such as "0.2.0".
const char* get_product_version();
// Those of this executable. Code that the simulator runs asks its Runtime instead.
VersionRange get_executable_versions();

}  // namespace buddy
