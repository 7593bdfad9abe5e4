// A guest's init. Each of several threads writes, zeroes and reads its own part of /dev/vda with
// direct I/O, and prints a line with FAULT for an I/O error or wrong data. Read buffers are checked
// again much later, because a migration loses the pages that are missing from the dirty log.

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <ctime>
#include <random>
#include <span>
#include <thread>
#include <vector>

namespace {

constexpr size_t kThreadCount = 8;
constexpr size_t kBlockBytes = 4096;
constexpr size_t kBlocksPerThread = 512;
constexpr size_t kMaxRequestBlockCount = 8;
constexpr size_t kBufferCount = 128;

struct alignas(kBlockBytes) Block {
  // The stamp is at both ends. It is 0 in a zeroed block, and unique otherwise.
  std::array<uint64_t, kBlockBytes / sizeof(uint64_t)> words;
};

struct ReadBuffer {
  std::array<Block, kMaxRequestBlockCount> blocks;
  std::vector<uint64_t> expected_stamps;
};

class Worker {
 public:
  explicit Worker(size_t index) : index_(index), random_(index), last_stamp_(index << 48) {}

  void run() {
    for (uint64_t count = 0;; ++count) {
      const auto start_time = std::chrono::steady_clock::now();
      const size_t block_count = 1 + random_() % kMaxRequestBlockCount;
      const size_t first_block = random_() % (kBlocksPerThread - block_count + 1);
      const std::span stamps = std::span(stamps_).subspan(first_block, block_count);
      const uint64_t offset_bytes = (index_ * kBlocksPerThread + first_block) * kBlockBytes;
      if (random_() % 2 == 0) {
        read_blocks(offset_bytes, stamps);
      } else if (random_() % 32 == 0) {
        zero_blocks(offset_bytes, stamps);
      } else {
        write_blocks(offset_bytes, stamps);
      }
      longest_request_ = std::max(longest_request_, std::chrono::steady_clock::now() - start_time);
      report_progress(count);
    }
  }

 private:
  void check_call(bool is_successful, const char* name) const {
    if (!is_successful) printf("FAULT thread=%zu call=%s error=%m\n", index_, name);
  }

  void check_buffer(const ReadBuffer& buffer, const char* occasion) const {
    for (size_t index = 0; index < buffer.expected_stamps.size(); ++index) {
      const auto& words = buffer.blocks[index].words;
      const uint64_t expected = buffer.expected_stamps[index];
      if (words.front() == expected && words.back() == expected) continue;
      printf("FAULT thread=%zu occasion=%s expected=%lx first=%lx last=%lx\n", index_, occasion,
             expected, words.front(), words.back());
    }
  }

  void read_blocks(uint64_t offset_bytes, std::span<const uint64_t> stamps) {
    ReadBuffer& buffer = buffers_[read_count_++ % kBufferCount];
    check_buffer(buffer, "reuse");
    const auto size = static_cast<ssize_t>(stamps.size() * kBlockBytes);
    check_call(pread(disk_, buffer.blocks.data(), size, static_cast<off_t>(offset_bytes)) == size,
               "read");
    buffer.expected_stamps.assign(stamps.begin(), stamps.end());
    check_buffer(buffer, "read");
  }

  void write_blocks(uint64_t offset_bytes, std::span<uint64_t> stamps) {
    for (size_t index = 0; index < stamps.size(); ++index) {
      payload_[index].words.front() = payload_[index].words.back() = stamps[index] = ++last_stamp_;
    }
    const auto size = static_cast<ssize_t>(stamps.size() * kBlockBytes);
    check_call(pwrite(disk_, payload_.data(), size, static_cast<off_t>(offset_bytes)) == size,
               "write");
  }

  void zero_blocks(uint64_t offset_bytes, std::span<uint64_t> stamps) {
    std::array range{offset_bytes, stamps.size() * kBlockBytes};
    check_call(ioctl(disk_, random_() % 2 == 0 ? BLKDISCARD : BLKZEROOUT, range.data()) == 0,
               "zero");
    std::ranges::fill(stamps, 0);
  }

  void report_progress(uint64_t request_count) {
    if (const time_t now = time(nullptr); report_time_ != now) {
      report_time_ = now;
      printf("thread=%zu requests=%lu size_bytes=%ld longest_ms=%ld\n", index_, request_count,
             lseek(disk_, 0, SEEK_END), longest_request_ / std::chrono::milliseconds(1));
      longest_request_ = {};
    }
  }

  const size_t index_;
  const int disk_ = open("/dev/vda", O_RDWR | O_DIRECT);
  std::mt19937_64 random_;
  uint64_t last_stamp_;
  std::vector<uint64_t> stamps_ = std::vector<uint64_t>(kBlocksPerThread);
  std::vector<Block> payload_ = std::vector<Block>(kMaxRequestBlockCount);
  std::vector<ReadBuffer> buffers_ = std::vector<ReadBuffer>(kBufferCount);
  size_t read_count_ = 0;
  time_t report_time_ = 0;
  std::chrono::steady_clock::duration longest_request_{};  // Since report_time_.
};

}  // namespace

int main() {
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (size_t index = 0; index < kThreadCount; ++index) {
    threads.emplace_back([index] { Worker(index).run(); });
  }
}
