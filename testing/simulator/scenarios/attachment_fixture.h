#pragma once

#include <list>

#include "attachment/endpoint.h"
#include "simulator/scenarios/scenario_fixture.h"

namespace buddy {

// Its users are outside the volume's history, so the tests check their data.
class AttachmentFixture : public ScenarioTest {
 protected:
  using Handle = std::shared_ptr<AttachedVolume>;

  // The checkers know nothing of this block.
  static constexpr uint64_t kOffsetBytes = 2 * kPrefilledBytes;

  struct User {
    SimulatedHost& host;
    std::unique_ptr<Client> client;
    std::shared_ptr<OpenVolume> volume;
  };

  void SetUp() override {
    start_cluster(make_options(900, /*server_count=*/6));
    cluster->set_sample_probabilities(0, 0);
    name = cluster->get_volume(volume).name;
    get_client().detach_volume(volume);
    cluster->run_for(1s);
  }

  // It has the volume open.
  User& add_user(Duration io_timeout = 8s) {
    SimulatedHost& host = cluster->get_world().add_host(fmt::format("user-{}", users.size()));
    ClientOptions options = cluster->get_client_options();
    options.io_timeout = io_timeout;
    User& user = users.emplace_back(User{host, create_client(host, options)});
    user.volume = cluster
                      ->wait_for_result<std::shared_ptr<OpenVolume>>(
                          [&](auto callback) { user.client->open_volume(name, callback); })
                      .value();
    return user;
  }

  // Returns the token.
  std::string attach_token(const proto::AttachmentChange& change) {
    return cluster->change_attachments(volume, change).value().attachment().token();
  }

  Result<Handle> open_token(const User& user, const std::string& token) {
    proto::AttachmentChange change;
    change.mutable_open_token()->set_token(token);
    return cluster
        ->wait_for_result<proto::AttachmentResult>(
            [&](auto callback) { user.volume->change_attachments(change, callback); })
        .map([&](const auto& result) {
          return user.volume->create_view(get_volume_access(result));
        });
  }

  static Buffer make_block(char value) {
    Buffer block = Buffer::allocate(kBlockBytes);
    std::ranges::fill(block.span(), static_cast<std::byte>(value));
    return block;
  }

  Result<> write_block(const Handle& handle, char value) {
    return cluster->wait_for_result<void>(
        [&](auto callback) { handle->write(kOffsetBytes, make_block(value), callback); });
  }

  Result<char> read_block(const Handle& handle) {
    return cluster
        ->wait_for_result<Buffer>(
            [&](auto callback) { handle->read(kOffsetBytes, kBlockBytes, callback); })
        .map([](const Buffer& data) { return static_cast<char>(data.span().front()); });
  }

  static std::optional<ErrorCode> get_error_code(const auto& result) {
    return result ? std::nullopt : std::optional(result.error().code);
  }

  void fail_primary() {
    SimulatedServer& primary = get_primary();
    cluster->isolate_process(primary);
    EXPECT_TRUE(cluster->run_until([&] { return !is_member(primary); }));
  }

  std::string name;
  std::list<User> users;
};

}  // namespace buddy
