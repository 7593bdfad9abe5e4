#include "runtime/socket_address.h"

#include <gtest/gtest.h>

namespace buddy {
namespace {

bool is_local(const std::string& address) {
  return is_local_address(resolve_address(address).value().front());
}

TEST(SocketAddressTest, OnlyUnixAndLoopbackAddressesAreLocal) {
  for (const char* address :
       {"unix:/run/nbd.sock", "127.0.0.1:1", "127.9.8.7:1", "[::1]:1", "[::ffff:127.0.0.1]:1"}) {
    EXPECT_TRUE(is_local(address)) << address;
  }
  for (const char* address : {"192.0.2.127:1", "[2001:db8::1]:1", "[::ffff:192.0.2.127]:1"}) {
    EXPECT_FALSE(is_local(address)) << address;
  }
}

TEST(SocketAddressTest, HostComparisonIgnoresThePort) {
  const auto compare_hosts = [](const std::string& left, const std::string& right) {
    return have_same_host(resolve_address(left)->front(), resolve_address(right)->front());
  };
  EXPECT_TRUE(compare_hosts("192.0.2.1:1", "192.0.2.1:2"));
  EXPECT_TRUE(compare_hosts("[2001:db8::1]:1", "[2001:db8::1]:2"));
  EXPECT_FALSE(compare_hosts("192.0.2.1:1", "192.0.2.2:1"));
  EXPECT_FALSE(compare_hosts("[2001:db8::1]:1", "[2001:db8::2]:1"));
  EXPECT_FALSE(compare_hosts("192.0.2.1:1", "[2001:db8::1]:1"));
}

}  // namespace
}  // namespace buddy
