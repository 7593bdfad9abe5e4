#include "rpc/key_file.h"

#include <gmock/gmock.h>

#include "runtime/event_loop_fixture.h"
#include "runtime/file_system.h"

namespace buddy {
namespace {

using KeyFileTest = EventLoopFixture;

TEST_F(KeyFileTest, KeyFileKeepsLevelAndKeyAndIsPrivate) {
  const std::string path = get_path("client.key");
  const Key client =
      derive_key(make_shared_cluster_key(generate_secret()), make_shared_client_principal());
  ASSERT_TRUE(save_key(path, client));
  EXPECT_EQ(save_key(path, client).error().code, ErrorCode::kAlreadyExists);
  EXPECT_EQ(load_key(path).value(), client);

  std::filesystem::permissions(path, std::filesystem::perms{0644});
  EXPECT_THAT(load_key(path).error().message, testing::HasSubstr("mode 0644"));
}

TEST_F(KeyFileTest, RefusesMalformedKeyFiles) {
  const std::string label = "buddy-cluster-key-v1 ";
  for (const std::string& content :
       {std::string(), label + "00", label + std::string(64, 'g'), "key " + std::string(64, '0')}) {
    const std::string path = get_path(std::to_string(content.size()));
    ASSERT_TRUE(create_private_file(path, content));
    EXPECT_EQ(load_key(path).error().code, ErrorCode::kInvalidArgument);
  }
}

}  // namespace
}  // namespace buddy
