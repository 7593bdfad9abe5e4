// Partitions that leave the holder a path to only some of the pairs that the servers can form.

#include "simulator/scenarios/stall_fixture.h"

namespace buddy {
namespace {

class PartialPartitionTest : public StallTest {
 protected:
  // Leaves old_primary a path to one other server, and old_buddy to none.
  void isolate_pair_except_from(const SimulatedServer& candidate) {
    for (const SimulatedServer& server : cluster->get_servers()) {
      if (&server != old_buddy) partition_processes(*old_buddy, server);
      if (!is_member(server) && &server != &candidate) partition_processes(*old_primary, server);
    }
  }

  std::vector<const SimulatedServer*> list_spares_in_primary_rack() {
    const auto& primary = old_primary->get_loop_options().front();
    std::vector<const SimulatedServer*> spares = list_spare_servers();
    std::erase_if(spares, [&](const SimulatedServer* server) {
      const auto& options = server->get_loop_options().front();
      return options.zone != primary.zone || options.rack != primary.rack;
    });
    return spares;
  }
};

TEST_F(PartialPartitionTest, IdleHolderKeepsAPrimaryWhenTheBuddyLosesBoth) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    start_cluster(make_stall_options(/*server_count=*/6, seed));
    cluster->run_for(8s + 130ms * static_cast<int64_t>(seed));
    partition_processes(*old_buddy, *old_primary);
    partition_processes(*old_buddy, get_client());
    cluster->run_for(2s);
    check_known_stall(measure_stall(), "the buddy has replaced the primary");
  }
}

TEST_F(PartialPartitionTest, MemberFindsItsOnlyCandidateAmong30Servers) {
  start_cluster(make_stall_options(/*server_count=*/30));
  cluster->run_for(3s);
  isolate_pair_except_from(*list_spares_in_primary_rack().back());
  check_known_stall(measure_stall(), "servers without a link are tried in turn");
}

TEST_F(PartialPartitionTest, MemberFindsItsOnlyCandidateAmong90Servers) {
  start_cluster(make_stall_options(/*server_count=*/90));
  cluster->run_for(3s);
  isolate_pair_except_from(*list_spares_in_primary_rack().back());
  check_known_stall(measure_stall(), "servers without a link are tried in turn");
}

TEST_F(PartialPartitionTest, SurvivorThatReachesOnlyTheStandbysGetsAFailover) {
  start_cluster(make_stall_options(/*server_count=*/9));
  partition_processes(*old_buddy, *cluster->find_leader());
  cluster->run_for(2s);
  cluster->crash_server(*old_primary);
  check_known_stall(measure_stall(), "no standby forwards a report or takes over for one server");
}

}  // namespace
}  // namespace buddy
