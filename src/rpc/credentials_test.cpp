#include "rpc/credentials.h"

#include <gmock/gmock.h>

#include "runtime/event_loop_fixture.h"
#include "runtime/file_system.h"

namespace buddy {
namespace {

using CredentialsTest = EventLoopFixture;

TEST_F(CredentialsTest, KeyFileKeepsLevelAndKeyAndIsPrivate) {
  const std::string path = get_path("client.key");
  const Credential client = derive_client_credential(generate_cluster_credential());
  ASSERT_TRUE(save_credential(path, client));
  EXPECT_EQ(save_credential(path, Credential()).error().code, ErrorCode::kAlreadyExists);
  EXPECT_EQ(load_credential(path).value().level, AccessLevel::kClient);
  EXPECT_EQ(load_credential(path).value().key, client.key);

  std::filesystem::permissions(path, std::filesystem::perms{0644});
  EXPECT_THAT(load_credential(path).error().message, testing::HasSubstr("mode 0644"));
}

TEST_F(CredentialsTest, RefusesMalformedKeyFiles) {
  const std::string label = "buddy-cluster-key-v1 ";
  for (const std::string& content :
       {std::string(), label + "00", label + std::string(64, 'g'), "key " + std::string(64, '0')}) {
    const std::string path = get_path(std::to_string(content.size()));
    ASSERT_TRUE(create_private_file(path, content));
    EXPECT_EQ(load_credential(path).error().code, ErrorCode::kInvalidArgument);
  }
}

}  // namespace
}  // namespace buddy
