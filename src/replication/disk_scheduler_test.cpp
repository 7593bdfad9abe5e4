#include "replication/disk_scheduler.h"

#include <deque>

#include <gtest/gtest.h>

#include "replication/role/read_queue.h"
#include "simulator/simulated_world.h"

namespace buddy {
namespace {

class DiskSchedulerTest : public testing::Test {
 protected:
  // A volume that reads in a closed loop.
  struct Reader {
    Reader(DiskScheduler& scheduler, VolumeId volume) : queue(scheduler, volume) {}

    ReadQueue queue;
    uint64_t finished_bytes = 0;
  };

  Reader& add_reader() { return readers.emplace_back(scheduler, VolumeId{readers.size() + 1}); }

  // The device serves bytes_per_second in arrival order, and then adds its latency.
  void submit_read(Reader& reader, uint64_t size_bytes, std::function<void()> callback) {
    const auto start = [=, this](auto on_finished) {
      const Duration now = world.get_time();
      world.schedule(device.enqueue_bytes(now, size_bytes) - now + latency,
                     [on_finished] { on_finished(true); });
    };
    reader.queue.submit(size_bytes, start, [=, &reader](bool) {
      reader.finished_bytes += size_bytes;
      callback();
    });
  }

  void start_loop(Reader& reader, uint64_t size_bytes, int queue_depth) {
    for (; queue_depth > 0; --queue_depth) {
      submit_read(reader, size_bytes, [=, this, &reader] { start_loop(reader, size_bytes, 1); });
    }
  }

  // Of the next second.
  double measure_utilization() {
    const uint64_t start_bytes = device.total_bytes;
    world.run_for(1s);
    return static_cast<double>(device.total_bytes - start_bytes) /
           static_cast<double>(device.bytes_per_second);
  }

  SimulatedWorld world;
  NetworkQueue device{.bytes_per_second = 1000 * kMiB};
  Duration latency = 200us;
  DiskScheduler scheduler{world.add_host("server")};
  std::deque<Reader> readers;
};

TEST_F(DiskSchedulerTest, SharesCostEquallyAtAnySizeAndQueueDepth) {
  start_loop(add_reader(), 256 * kKiB, 32);
  start_loop(add_reader(), 256 * kKiB, 4);
  start_loop(add_reader(), 64 * kKiB, 128);
  EXPECT_GT(measure_utilization(), 0.95);
  // A read costs its bytes plus 28 KiB.
  const auto get_cost = [this](size_t index, double size_kib) {
    return static_cast<double>(readers[index].finished_bytes) * (size_kib + 28) / size_kib;
  };
  EXPECT_NEAR(get_cost(1, 256) / get_cost(0, 256), 1, 0.05);
  EXPECT_NEAR(get_cost(2, 64) / get_cost(0, 256), 1, 0.05);
}

TEST_F(DiskSchedulerTest, LightVolumeOvertakesBacklogs) {
  for (int count = 0; count < 40; ++count) start_loop(add_reader(), 128 * kKiB, 16);
  world.run_for(100ms);
  Reader& light = add_reader();
  for (uint64_t count = 1; count <= 100; ++count) {
    submit_read(light, 16 * kKiB, [] {});
    // The backlogs would take 80 ms, and one operation of each 5 ms.
    world.run_for(1500us);
    ASSERT_EQ(light.finished_bytes, count * 16 * kKiB);
  }
}

TEST_F(DiskSchedulerTest, FollowsChangesOfUnloadedLatency) {
  for (int count = 0; count < 2; ++count) start_loop(add_reader(), 128 * kKiB, 128);
  world.run_for(1s);
  latency = 10ms;
  world.run_for(1s);
  EXPECT_GT(measure_utilization(), 0.9);
  latency = 200us;
  world.run_for(2s);
  EXPECT_LT(device.busy_until - world.get_time(), 1ms);
}

TEST_F(DiskSchedulerTest, ScrubDoesNotDrainTheDiskOfOneVolume) {
  latency = 2ms;
  start_loop(add_reader(), 128 * kKiB, 64);
  Reader& scrub = readers.emplace_back(scheduler, VolumeId{});
  scrub.queue.set_class(DiskScheduler::Class::kBackground);
  for (Duration time{}; time < 2s; time += 20ms) {
    world.schedule(time, [&] { submit_read(scrub, 128 * kKiB, [] {}); });
  }
  world.run_for(1s);
  EXPECT_GT(measure_utilization(), 0.995);
}

TEST_F(DiskSchedulerTest, DelayedBatchesDoNotRaiseUnloadedLatency) {
  Reader& light = add_reader();
  for (int count = 0; count < 8; ++count) {
    submit_read(light, kBlockBytes, [] {});
    world.run_for(1ms);
  }
  // Each time, 100 ms of unscheduled I/O delay four reads.
  for (int round = 0; round < 2; ++round) {
    device.enqueue_bytes(world.get_time(), 100 * kMiB);
    for (int count = 0; count < 4; ++count) submit_read(light, kBlockBytes, [] {});
    world.run_for(110ms);
  }
  for (int count = 0; count < 2; ++count) start_loop(add_reader(), 128 * kKiB, 128);
  world.run_for(100ms);
  EXPECT_LT(device.busy_until - world.get_time(), 1ms);
}

TEST_F(DiskSchedulerTest, DestroyedQueueReturnsItsShareOfTheLimit) {
  latency = 1h;
  start_loop(add_reader(), 256 * kKiB, 32);
  latency = 200us;
  start_loop(add_reader(), 256 * kKiB, 32);
  EXPECT_EQ(measure_utilization(), 0);
  readers.pop_front();
  EXPECT_GT(measure_utilization(), 0.95);
}

TEST_F(DiskSchedulerTest, RefusedWritersResumeInOrderOfUse) {
  std::vector<int> order;
  const auto direction = DiskScheduler::Direction::kWrite;
  DiskScheduler::Flow heavy(scheduler, VolumeId{1}, direction, [&] { order.push_back(1); });
  DiskScheduler::Flow light(scheduler, VolumeId{2}, direction, [&] { order.push_back(2); });
  static_cast<void>(heavy.start_operation(256 * kKiB));
  for (DiskScheduler::Flow* flow : {&heavy, &light}) {
    ASSERT_TRUE(flow->check_turn(kBlockBytes));
    flow->wait_for_store(kBlockBytes);
  }
  world.run_for(1ms);
  EXPECT_TRUE(order.empty());
  scheduler.handle_store_progress();
  world.run_for(1ms);
  EXPECT_EQ(order, (std::vector{2, 1}));
}

// Flows that each wait for the store with one write.
class RefusedWriterTest : public DiskSchedulerTest {
 protected:
  void add_writer(uint64_t data_bytes) {
    const size_t index = writers_.size();
    const auto try_write = [=, this] {
      DiskScheduler::Flow& flow = writers_[index];
      if (!flow.check_turn(data_bytes)) return;
      ++attempt_count;
      int& allowance = allowances[get_write_class(data_bytes)];
      if (allowance == 0) return flow.wait_for_store(data_bytes);
      --allowance;
      ++write_count;
      static_cast<void>(flow.start_operation(data_bytes));
    };
    writers_.emplace_back(scheduler, VolumeId{index + 1}, DiskScheduler::Direction::kWrite,
                          try_write);
    try_write();
  }

  void admit_writes(WriteClass write_class, int count) {
    allowances[write_class] = count;
    scheduler.handle_store_progress();
    world.run_for(1ms);
  }

  std::map<WriteClass, int> allowances;
  int attempt_count = 0;
  int write_count = 0;

 private:
  std::deque<DiskScheduler::Flow> writers_;
};

TEST_F(RefusedWriterTest, ProgressWakesOnlyOneMoreThanItAdmits) {
  for (int count = 0; count < 1000; ++count) add_writer(kBlockBytes);
  attempt_count = 0;
  for (int round = 0; round < 100; ++round) admit_writes(WriteClass::kSmall, 10);
  EXPECT_EQ(write_count, 1000);
  EXPECT_LE(attempt_count, 1100);
}

TEST_F(RefusedWriterTest, RefusalDelaysNoOtherClass) {
  for (const uint64_t data_bytes : {256 * kKiB, kBlockBytes, uint64_t{0}}) add_writer(data_bytes);
  admit_writes(WriteClass::kZeroing, 1);
  EXPECT_EQ(write_count, 1);
  admit_writes(WriteClass::kSmall, 1);
  EXPECT_EQ(write_count, 2);
}

}  // namespace
}  // namespace buddy
