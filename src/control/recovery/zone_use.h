#pragma once

namespace buddy {

// A cell's use of the zone links, in fractions of their budget.
struct ZoneUse {
  // The most that its sources may send before the cell's share next changes. It exceeds the share
  // while they may be obeying earlier leases.
  double held_share = 0;
  // What silent sources may still send. The cell can use only the rest of its share.
  double silent_share = 0;
  // What its server and rack budgets would let it use: for all fills, and for those that restore a
  // volume's redundancy.
  double demand = 0;
  double urgent_demand = 0;
};

}  // namespace buddy
