#include "rpc/key_file.h"

#include <gmock/gmock.h>
#include <boost/algorithm/string/replace.hpp>

#include "runtime/event_loop_fixture.h"
#include "runtime/file_system.h"

namespace buddy {
namespace {

using testing::HasSubstr;

class KeyFileTest : public EventLoopFixture {
 protected:
  const Key issuer_ = make_shared_cluster_key({std::byte{1}});
  const Key gateway_ = derive_key(issuer_, {"gateway-1", KeyRole::kGateway, true, 5});
  const std::string text_ = encode_key(gateway_);
};

TEST_F(KeyFileTest, EveryRoleKeepsItsSecretsDuringARotation) {
  Key issuer = issuer_;
  add_cluster_key(issuer);
  for (const KeyRole role : {KeyRole::kAdministrator, KeyRole::kServer, KeyRole::kGateway,
                             KeyRole::kOrchestrator, KeyRole::kReadOnly, KeyRole::kSharedClient}) {
    const Key key = derive_key(issuer, generate_principal("checksum", role));
    EXPECT_EQ(parse_key(encode_key(key)).value(), key);
  }
}

TEST_F(KeyFileTest, MatchesGoldenText) {
  EXPECT_EQ(text_, R"(buddy-key-v2
name gateway-1
role gateway
self-attach yes
serial 0000000000000005
cluster-key-id 0000000000000000
controller-secret 33ffe7bbfa597614ba3ba238f6ae8ce1dff7ad388792c3383a7e6369f8542d66
server-secret aa01c3cfadeb6807037746aa631ea17664cdcbd58ad69fb92f529cafb19a132a
checksum e8dff818eda6f39b
)");
}

TEST_F(KeyFileTest, ReadsBothFilesOfVersion1) {
  EXPECT_EQ(parse_key("buddy-cluster-key-v1 01" + std::string(62, '0') + "\n").value(), issuer_);
  EXPECT_EQ(parse_key("buddy-client-key-v1 "
                      "ce3deb545a7a4a188c9dfc95fe6e0ccbe457e5f34098b1ea23deb7ab848cf292\n")
                .value(),
            derive_key(issuer_, make_shared_client_principal()));
}

TEST_F(KeyFileTest, ReadsAFileThatAnEditorHasSaved) {
  for (const std::string& text :
       {boost::replace_all_copy(text_, "\n", "\r\n"), boost::replace_all_copy(text_, " ", " \t"),
        "\xEF\xBB\xBF" + text_, text_.substr(0, text_.size() - 1), "\n" + text_ + "\n\n"}) {
    EXPECT_EQ(parse_key(text).value(), gateway_);
  }
  EXPECT_THAT(parse_key("\xFF\xFE" + text_).error().message, HasSubstr("UTF-16"));
}

TEST_F(KeyFileTest, RefusesATruncatedOrEditedFile) {
  for (size_t size_bytes = 0; size_bytes + 1 < text_.size(); ++size_bytes)
    EXPECT_FALSE(parse_key(text_.substr(0, size_bytes))) << size_bytes;
  EXPECT_THAT(parse_key(boost::replace_all_copy(text_, "yes", "no")).error().message,
              HasSubstr("edited"));
  const std::string label = "buddy-cluster-key-v1 ";
  for (const std::string& text :
       {label + "00", label + std::string(64, 'g'), "key " + std::string(64, '0')}) {
    EXPECT_EQ(parse_key(text).error().code, ErrorCode::kInvalidArgument);
  }
}

TEST_F(KeyFileTest, FileIsPrivateAndNeverOverwritten) {
  const std::string path = get_path("gateway.key");
  ASSERT_TRUE(save_key(path, gateway_));
  EXPECT_EQ(save_key(path, issuer_).error().code, ErrorCode::kAlreadyExists);
  EXPECT_EQ(load_key(path).value(), gateway_);
  std::filesystem::permissions(path, std::filesystem::perms{0644});
  EXPECT_THAT(load_key(path).error().message, HasSubstr("mode 0644"));
}

TEST_F(KeyFileTest, CredentialFollowsTheFileWhileThatIsUsable) {
  const std::string path = get_path("cluster.key");
  ASSERT_TRUE(save_key(path, issuer_));
  const Credential credential = open_credential(path, Right::kAdminister).value();
  for (const std::string& text : {text_.substr(0, 50), text_}) {
    ASSERT_TRUE(replace_file(path, text));
    EXPECT_EQ(*credential.get_key(), issuer_);
  }
  Key rotated = issuer_;
  add_cluster_key(rotated);
  ASSERT_TRUE(replace_key(path, rotated));
  EXPECT_EQ(*credential.get_key(), rotated);
}

}  // namespace
}  // namespace buddy
