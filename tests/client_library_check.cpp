// Run by test_client_library.py with the configuration of a cluster that has a 64 MiB volume
// "disk".

#include <array>
#include <atomic>
#include <future>
#include <latch>
#include <thread>

#include <buddy/client.h>
#include <gtest/gtest.h>

namespace buddy::api {
namespace {

std::string config_path;

std::optional<ErrorCode> get_error_code(const std::function<void()>& call) {
  try {
    call();
  } catch (const Error& error) {
    return error.get_code();
  }
  return std::nullopt;
}

TEST(ClientLibraryTest, ThreadsShareOneBlock) {
  Volume volume = Client(config_path).attach_volume("disk");
  std::vector<std::jthread> threads;
  threads.reserve(8);
  for (uint64_t thread_index = 0; thread_index < 8; ++thread_index) {
    threads.emplace_back([&volume, thread_index] {
      for (int round = 0; round < 50; ++round) {
        const std::vector data(100, std::byte(thread_index + round));
        std::vector<std::byte> result(data.size());
        volume.write(thread_index * data.size(), data);
        volume.read(thread_index * data.size(), result);
        EXPECT_EQ(result, data);
      }
    });
  }
}

TEST(ClientLibraryTest, DestructorWaitsForCallbacks) {
  std::atomic<int> success_count = 0;
  const auto count_success = [&](const std::optional<Error>& error) { success_count += !error; };
  std::vector<std::byte> result(2);
  {
    Volume volume = Client(config_path).attach_volume("disk");
    volume.write_async(0, std::vector(2, std::byte{7}), count_success);
    volume.write_zeroes_async(1, volume.get_size_bytes() - 1, count_success);
    volume.read_async(0, result, count_success);
    EXPECT_TRUE(volume.get_block_status(4096, 4096).front().is_zero);
  }
  EXPECT_EQ(success_count, 3);
  EXPECT_EQ(result, (std::vector{std::byte{7}, std::byte{0}}));
}

TEST(ClientLibraryTest, ReportsErrorCodes) {
  Client client(config_path);
  EXPECT_EQ(client.list_volumes(), std::vector<std::string>{"disk"});
  Volume first = client.attach_volume("disk");
  Client other_client(config_path);
  const uint64_t size_bytes = other_client.look_up_size_bytes("disk");
  EXPECT_EQ(get_error_code([&] { first.write_zeroes(size_bytes, 1); }), ErrorCode::kOutOfRange);
  EXPECT_EQ(get_error_code([&] { other_client.attach_volume("disk"); }),
            ErrorCode::kAttachedElsewhere);
  Volume second = other_client.attach_volume("disk", AttachMode::kForced);
  EXPECT_EQ(get_error_code([&] { first.write_zeroes(0, 1); }), ErrorCode::kFenced);
  second.detach();
  EXPECT_EQ(get_error_code([&] { second.write_zeroes(0, 1); }), ErrorCode::kFailedPrecondition);
  EXPECT_THROW(Client("/nonexistent.toml"), Error);
}

TEST(ClientLibraryTest, CreatesResizesAndDeletes) {
  Client client(config_path);
  client.create_volume("new", 4096);
  EXPECT_EQ(get_error_code([&] { client.create_volume("new", 4096); }), ErrorCode::kAlreadyExists);
  for (const char* name : {"", "a b", "\xff"}) {
    EXPECT_EQ(get_error_code([&] { client.create_volume(name, 4096); }),
              ErrorCode::kInvalidArgument);
  }
  EXPECT_EQ(get_error_code([&] { client.resize_volume("absent", 4096); }), ErrorCode::kNotFound);
  client.resize_volume("new", 8192);
  Volume volume = client.attach_volume("new");
  EXPECT_EQ(volume.get_size_bytes(), 8192);
  EXPECT_EQ(get_error_code([&] { client.delete_volume("new"); }), ErrorCode::kAttachedElsewhere);
  volume.write_zeroes(0, 8192);
  client.delete_volume("new", DeleteMode::kForced);
  client.create_volume("new", 4096);
  client.delete_volume("new");
  EXPECT_EQ(client.list_volumes(), std::vector<std::string>{"disk"});
}

TEST(ClientLibraryTest, SnapshotsClonesAndRollsBack) {
  Client client(config_path);
  client.create_volume("image", 16384);
  Volume volume = client.attach_volume("image");
  const std::vector data(4096, std::byte{1});
  volume.write(0, data);
  client.create_snapshot("image@first");
  volume.write(8192, data);
  client.create_snapshot("image@second");
  volume.write_zeroes(0, 16384);
  EXPECT_EQ(client.list_snapshots("image").at(1).name, "second");
  EXPECT_EQ(get_error_code([&] { client.roll_back_volume("image@first"); }),
            ErrorCode::kAttachedElsewhere);
  EXPECT_EQ(get_error_code([&] { client.create_snapshot("image@\xff"); }),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code([&] { client.open_snapshot("image"); }), ErrorCode::kNotFound);
  volume.detach();

  Volume snapshot = client.open_snapshot("image@second");
  const std::vector<ChangedRange> changes = snapshot.get_changes("first", 8192, 8192);
  EXPECT_TRUE(changes.at(0).is_changed && changes.at(0).length_bytes == 4096);
  EXPECT_EQ(get_error_code([&] { snapshot.write(0, data); }), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code([&] { snapshot.get_changes("third", 0, 1); }), ErrorCode::kNotFound);
  client.clone_snapshot("image@first", "clone");
  client.roll_back_volume("image@first");
  for (const char* name : {"image", "clone"}) {
    std::vector<std::byte> result(data.size());
    client.attach_volume(name).read(0, result);
    EXPECT_EQ(result, data);
  }
  client.delete_volume("clone");
  for (const char* path : {"image@first", "image@second"}) client.delete_snapshot(path);
  client.delete_volume("image");
}

// With several cells, the volumes and the later clones are in different ones.
TEST(ClientLibraryTest, AdministersManyVolumesAndClones) {
  Client client(config_path);
  Client other_client(config_path);
  client.create_volume("template", 4096);
  const std::vector data(4096, std::byte{3});
  client.attach_volume("template").write(0, data);
  client.create_snapshot("template@base");
  for (int index = 0; index < 40; ++index) {
    const std::string name = "member" + std::to_string(index);
    client.create_volume(name, 4096);
    EXPECT_EQ(get_error_code([&] { other_client.clone_snapshot("template@base", name); }),
              ErrorCode::kAlreadyExists);
    other_client.delete_volume(name);
    client.clone_snapshot("template@base", name);
    other_client.resize_volume(name, 8192);
    other_client.create_snapshot(name + "@first");
    client.attach_volume(name).write_zeroes(0, 8192);
    other_client.roll_back_volume(name + "@first");
    std::vector<std::byte> result(data.size());
    other_client.attach_volume(name).read(0, result);
    EXPECT_EQ(result, data);
    EXPECT_EQ(client.list_snapshots(name).at(0).size_bytes, 8192);
    client.delete_snapshot(name + "@first");
  }
  int member_count = 0;
  for (const std::string& name : other_client.list_volumes()) {
    if (!name.starts_with("member")) continue;
    other_client.delete_volume(name);
    ++member_count;
  }
  EXPECT_EQ(member_count, 40);
  client.delete_snapshot("template@base");
  client.delete_volume("template");
  EXPECT_EQ(client.list_volumes(), std::vector<std::string>{"disk"});
}

TEST(ClientLibraryTest, HandsVolumeOverAtTheFirstWrite) {
  Client client(config_path);
  Volume source = client.attach_volume("disk");
  EXPECT_EQ(get_error_code([&] { client.allow_handover("disk", std::chrono::seconds(-1)); }),
            ErrorCode::kInvalidArgument);
  client.allow_handover("disk");
  Volume destination = Client(config_path).attach_volume("disk");
  const std::vector data(2, std::byte{9});
  std::vector<std::byte> result(data.size());
  source.write(0, data);
  destination.read(0, result);
  EXPECT_EQ(result, data);
  destination.write_zeroes(0, 1);
  EXPECT_EQ(get_error_code([&] { source.write(0, data); }), ErrorCode::kFenced);
}

TEST(ClientLibraryTest, CallbackCannotBlockButMayDestroyVolumeAndClient) {
  auto volume = std::make_unique<Volume>(Client(config_path).attach_volume("disk"));
  std::promise<void> submitted;
  std::promise<void> destroyed;
  volume->write_zeroes_async(0, 1, [&](const std::optional<Error>&) {
    submitted.get_future().wait();
    EXPECT_EQ(get_error_code([&] { volume->detach(); }), ErrorCode::kFailedPrecondition);
    volume.reset();
    destroyed.set_value();
  });
  submitted.set_value();
  destroyed.get_future().wait();
  // The detach continues in the background.
  Client client(config_path);
  while (get_error_code([&] { client.attach_volume("disk"); }) == ErrorCode::kAttachedElsewhere) {
  }
}

TEST(ClientLibraryTest, CallbackMayUseTheVolumeWhoseDestructorWaitsForIt) {
  Client client(config_path);
  std::array<std::byte, 4096> block{};
  for (int round = 0; round < 20; ++round) {
    int callback_count = 0;
    {
      Volume volume = client.attach_volume("disk");
      volume.read_async(0, block, [&](const std::optional<Error>&) {
        EXPECT_GT(volume.get_size_bytes(), 0);
        volume.write_async(0, block, [&](const std::optional<Error>&) {
          volume.write_zeroes_async(0, 1, [&](const std::optional<Error>&) { ++callback_count; });
        });
      });
    }
    EXPECT_EQ(callback_count, 1);
  }
}

TEST(ClientLibraryTest, AttachWaitsForTheWritesOfABackgroundDetach) {
  constexpr int kWriteCount = 2000;
  Client client(config_path, std::chrono::seconds(60));
  const std::vector block(4096, std::byte{9});
  std::latch destroyed(1);
  std::atomic<int> success_count = 0;
  auto volume = std::make_unique<Volume>(client.attach_volume("disk"));
  std::latch submitted(1);
  volume->write_async(0, block, [&](const std::optional<Error>&) {
    submitted.wait();
    for (size_t index = 0; index < kWriteCount; ++index) {
      volume->write_async(index * block.size(), block,
                          [&](const std::optional<Error>& error) { success_count += !error; });
    }
    volume.reset();
    destroyed.count_down();
  });
  submitted.count_down();
  destroyed.wait();
  std::vector<std::byte> result(block.size());
  client.attach_volume("disk").read((kWriteCount - 1) * block.size(), result);
  EXPECT_EQ(success_count, kWriteCount);
  EXPECT_EQ(result, block);
}

TEST(ClientLibraryTest, AttachmentHasTheNewSizeWhenResizeReturns) {
  Client client(config_path, std::chrono::seconds(60));
  client.create_volume("growing", 4096);
  Volume volume = client.attach_volume("growing");
  // The callback keeps the library's thread from receiving the route that the controller pushes.
  std::latch blocked(1);
  std::promise<void> resized;
  volume.write_zeroes_async(0, 1, [&](const std::optional<Error>&) {
    blocked.count_down();
    if (resized.get_future().wait_for(std::chrono::seconds(2)) == std::future_status::ready) {
      EXPECT_EQ(volume.get_size_bytes(), 8192);
    }
  });
  blocked.wait();
  client.resize_volume("growing", 8192);
  resized.set_value();
  EXPECT_EQ(get_error_code([&] { volume.write_zeroes(8191, 1); }), std::nullopt);
  volume.detach();
  client.delete_volume("growing");
}

}  // namespace
}  // namespace buddy::api

int main(int argument_count, char** arguments) {
  testing::InitGoogleTest(&argument_count, arguments);
  if (argument_count != 2) return 2;
  buddy::api::config_path = arguments[1];
  return RUN_ALL_TESTS();
}
