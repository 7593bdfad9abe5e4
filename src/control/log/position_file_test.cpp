#include "control/log/position_file.h"

#include <gtest/gtest.h>

#include "simulator/simulated_world.h"

namespace buddy {
namespace {

class PositionFileTest : public testing::Test {
 protected:
  static constexpr uint64_t kTerm = 7;

  PositionFileTest() {
    load_file();
    EXPECT_TRUE(is_loaded);
    proto::LogPosition position;
    position.set_term(kTerm);
    file->set_position(position);
    world.run_for(1s);
  }

  void load_file() {
    file.reset();
    is_loaded = false;
    file = std::make_unique<PositionFile>(host, host.open_file("position").value(),
                                          [this] { is_loaded = true; });
    world.run_for(5s);
  }

  FileContent& get_content() { return *host.get_disk().find_file("position"); }

  SimulatedWorld world{1};
  SimulatedHost& host = world.add_host("controller");
  std::unique_ptr<PositionFile> file;
  bool is_loaded = false;
};

TEST_F(PositionFileTest, ReadErrorIsRetried) {
  get_content().add_bad_sector(0);
  load_file();
  EXPECT_FALSE(is_loaded);
  get_content().clear_bad_sectors();
  world.run_for(5s);
  EXPECT_TRUE(is_loaded);
  EXPECT_EQ(file->get_position().term(), kTerm);
}

TEST_F(PositionFileTest, WriteErrorIsRetried) {
  host.get_disk().set_conditions({.error_probability = 1});
  proto::LogPosition position;
  position.set_term(kTerm + 1);
  file->set_position(position);
  world.run_for(1s);
  host.get_disk().set_conditions({});
  // A failed write may have been applied.
  get_content().corrupt_byte(8);
  world.run_for(2s);
  load_file();
  EXPECT_EQ(file->get_position().term(), kTerm + 1);
}

TEST_F(PositionFileTest, DamagedRecordIsNotTakenForPositionZero) {
  get_content().corrupt_byte(8);
  load_file();
  EXPECT_FALSE(is_loaded);
}

TEST_F(PositionFileTest, ZeroedRecordIsNotTakenForNewFile) {
  const Buffer block = Buffer::allocate_zeroed(kBlockBytes);
  // The simulated file ends with its last non-zero block.
  block.span().back() = std::byte{1};
  get_content().write(0, {block}, /*is_durable=*/true);
  load_file();
  EXPECT_FALSE(is_loaded);
}

}  // namespace
}  // namespace buddy
