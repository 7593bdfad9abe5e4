#include "runtime/read_thread.h"

#include <sys/mman.h>

#include <numeric>
#include <vector>

#include <gtest/gtest.h>

#include "runtime/file_descriptor.h"

namespace buddy {
namespace {

TEST(ReadThreadTest, CompletesEachReadOnceAndRefusesReadsBeyondItsLimit) {
  std::vector<uint32_t> expected(4096);
  std::iota(expected.begin(), expected.end(), 1);
  const FileDescriptor file(memfd_create("data", MFD_CLOEXEC));
  const size_t size_bytes = expected.size() * sizeof(uint32_t);
  ASSERT_EQ(write(file.get(), expected.data(), size_bytes), static_cast<ssize_t>(size_bytes));
  const std::unique_ptr<ReadThread> reader = ReadThread::create();
  ASSERT_NE(reader, nullptr);

  std::vector<uint32_t> actual(expected.size());
  std::vector<int> completion_counts(expected.size());
  size_t round_count = 0;
  for (size_t index = 0; index < expected.size(); ++round_count) {
    for (; index < expected.size(); ++index) {
      io_uring_sqe* entry = reader->try_get_entry();
      if (entry == nullptr) break;
      io_uring_prep_read(entry, file.get(), &actual[index], sizeof(uint32_t),
                         index * sizeof(uint32_t));
      io_uring_sqe_set_data64(entry, index);
    }
    while (reader->has_requests_in_flight()) {
      reader->wait_for_completion();
      if (reader->count_completions() == 0) continue;
      const io_uring_cqe completion = reader->take_completion();
      EXPECT_EQ(completion.res, static_cast<int>(sizeof(uint32_t)));
      ++completion_counts.at(completion.user_data);
    }
  }
  EXPECT_GT(round_count, 1U);
  EXPECT_EQ(actual, expected);
  EXPECT_EQ(completion_counts, std::vector<int>(expected.size(), 1));
}

}  // namespace
}  // namespace buddy
