#include "attachment/gateway_access.h"

#include <gmock/gmock.h>

#include "attachment/testing/table_fixture.h"

namespace buddy {
namespace {

class GatewayAccessTest : public testing::Test, public TableFixture {
 protected:
  std::string attach_preemptible() {
    Change::Attach request;
    request.set_name("vm");
    request.set_is_preemptible(true);
    return attach(request).value().attachment().token();
  }
  bool try_fence(const std::string& gateway) {
    Change change;
    change.mutable_detach_gateway()->set_gateway(gateway);
    return check_detached_from(apply(change).value().table(), "disk", gateway).has_value();
  }
};

TEST_F(GatewayAccessTest, FenceConcernsOnlyTheGatewaysThatAPreemptibleTokenHasUsed) {
  const std::string token = attach_preemptible();
  ASSERT_TRUE(open_token(token, make_peer(0, "b")));
  EXPECT_TRUE(try_fence("a") && try_fence("c"));
  EXPECT_FALSE(open_token(token, make_peer(0, "a")));
  EXPECT_TRUE(open_token(token, make_peer(0, "c")));
}

TEST_F(GatewayAccessTest, PreemptibleTokenOfVersion7MayHaveUsedAnyGateway) {
  cluster_version = kVersion8 - 1;
  const std::string token = attach_preemptible();
  EXPECT_FALSE(try_fence("b"));
  cluster_version = kVersion8;
  EXPECT_TRUE(try_fence("b"));
  EXPECT_FALSE(open_token(token, make_peer(0, "b")));
}

TEST_F(GatewayAccessTest, FullListsProveNoFence) {
  const std::string token = attach_preemptible();
  for (int index = 0; index <= kMaxListedGatewayCount; ++index) {
    ASSERT_TRUE(open_token(token, make_peer(0, std::to_string(index))));
  }
  for (int index = 0; index < kMaxListedGatewayCount; ++index) {
    EXPECT_TRUE(try_fence(std::to_string(index)));
  }
  EXPECT_FALSE(try_fence("a"));
}

TEST_F(GatewayAccessTest, TableProvesTheNameOfAFencedGateway) {
  attach_preemptible();
  EXPECT_TRUE(try_fence("a") && try_fence("misspelled"));
  EXPECT_TRUE(names_gateway(table, "a"));
  EXPECT_FALSE(names_gateway(table, "misspelled"));
}

}  // namespace
}  // namespace buddy
