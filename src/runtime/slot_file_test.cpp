#include "runtime/slot_file.h"

#include <gmock/gmock.h>

#include "simulator/simulated_world.h"

namespace buddy {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

class SlotFileTest : public testing::Test {
 protected:
  // Cuts the power first.
  Result<SlotFile::RecordMap> reopen_file() {
    host.lose_power();
    file.reset();
    host.restore_power();
    std::optional<Result<SlotFile::RecordMap>> records;
    file = SlotFile::open(host, "state", [&](auto loaded) { records = std::move(loaded); }).value();
    world.run_for(1s);
    return records.value();
  }

  void store_records(int count) {
    for (int index = 0; index < count; ++index) {
      file->store_record(file->allocate_slot(), std::to_string(index));
    }
    world.run_for(1s);
  }

  SimulatedWorld world;
  SimulatedHost& host = world.add_host("host");
  std::unique_ptr<SlotFile> file;
};

TEST_F(SlotFileTest, KeepsRecordsAndFreeSlots) {
  ASSERT_TRUE(reopen_file());
  store_records(3);
  file->free_slot(1);
  world.run_for(1s);
  EXPECT_THAT(reopen_file().value(), ElementsAre(Pair(0, "0"), Pair(2, "2")));
  EXPECT_EQ(file->allocate_slot(), 1);
}

TEST_F(SlotFileTest, PowerLossWhileTheFileGrowsIsNoDamage) {
  for (size_t record_count = 0; record_count < 100;) {
    const Result<SlotFile::RecordMap> records = reopen_file();
    ASSERT_TRUE(records);
    ASSERT_GE(records->size(), record_count);
    record_count = records->size();
    for (int index = 0; index < 3; ++index) file->store_record(file->allocate_slot(), "record");
    world.run_for(std::chrono::microseconds(world.get_random().generate() % 1000));
  }
}

TEST_F(SlotFileTest, ZeroedSectorsAndBlocksAreDamage) {
  for (const auto& [offset_bytes, length_bytes] :
       {std::pair(0, 512), {4096, 512}, {0, 4096}, {4096, 4096}}) {
    static_cast<void>(reopen_file());
    store_records(9);
    ASSERT_EQ(reopen_file().value().size(), 9);
    file.reset();
    auto raw_file = host.open_file("state").value();
    const Buffer blocks = Buffer::allocate_aligned(2 * kBlockBytes);
    raw_file->read(0, blocks, [](const Result<>&) {});
    world.run_for(1s);
    std::ranges::fill(blocks.span().subspan(offset_bytes, length_bytes), std::byte{0});
    raw_file->write(0, {blocks}, /*is_durable=*/true, [](const Result<>&) {});
    world.run_for(1s);
    raw_file.reset();
    EXPECT_THAT(reopen_file().error().message,
                HasSubstr(fmt::format("record {} of state", offset_bytes / 512)));
  }
}

}  // namespace
}  // namespace buddy
