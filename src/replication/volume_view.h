#pragma once

#include <algorithm>
#include <memory>
#include <tuple>
#include <vector>

#include "common/identifiers.h"
#include "rpc/lineage.pb.h"

namespace buddy {

// This server's latest knowledge of the controller's record of a volume.
struct VolumeView {
  // The epoch, the lineage's revision and the size.
  using Version = std::tuple<Epoch, uint64_t, uint64_t>;

  Version get_version() const { return {epoch, get_lineage().revision(), size_bytes}; }
  Epoch epoch{};
  DiskId primary{};
  DiskId buddy{};
  bool is_primary_complete = false;
  bool is_buddy_complete = false;
  bool is_partner_lost = false;
  // `retained` omits a copy until the controller has compared its log with the pair's.
  bool has_unverified_copy = false;
  uint64_t size_bytes = 0;
  std::vector<DiskId> retained;
  std::vector<DiskId> unreserved;
  std::shared_ptr<const proto::Lineage> lineage;  // Null if the message has none.

  const proto::Lineage& get_lineage() const {
    return lineage ? *lineage : proto::Lineage::default_instance();
  }
  bool has_member(DiskId disk) const { return disk == primary || disk == buddy; }
  bool is_complete(DiskId member) const {
    return member == primary ? is_primary_complete : is_buddy_complete;
  }
  bool is_reserved(DiskId disk) const {
    return (has_member(disk) || std::ranges::count(retained, disk) > 0) &&
           std::ranges::count(unreserved, disk) == 0;
  }
  DiskId get_partner(DiskId member) const { return member == primary ? buddy : primary; }

  std::vector<DiskId> list_other_copies(DiskId disk) const {
    std::vector<DiskId> copies = {primary, buddy};
    copies.insert(copies.end(), retained.begin(), retained.end());
    std::erase(copies, disk);
    std::erase(copies, DiskId{});
    if (is_partner_lost) std::erase(copies, get_partner(disk));
    return copies;
  }
};

}  // namespace buddy
