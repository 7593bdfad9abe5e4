// Asynchronous calls: copies FILE to the start of a volume, with several writes in flight.

#include <deque>
#include <fstream>
#include <future>
#include <iostream>
#include <vector>

#include <buddy/client.h>

namespace {

constexpr size_t kChunkBytes = 1 << 20;
constexpr size_t kQueueDepth = 8;

std::future<void> start_write(buddy::api::Volume& volume, uint64_t offset_bytes,
                              std::span<const char> data) {
  const auto promise = std::make_shared<std::promise<void>>();
  std::future<void> future = promise->get_future();
  volume.write_async(offset_bytes, std::as_bytes(data),
                     [promise](std::optional<buddy::api::Error> error) {
                       if (error) return promise->set_exception(std::make_exception_ptr(*error));
                       promise->set_value();
                     });
  return future;
}

uint64_t copy_stream(std::istream& input, buddy::api::Volume& volume) {
  std::deque<std::future<void>> writes;
  std::vector<char> chunk(kChunkBytes);
  uint64_t offset_bytes = 0;
  while (input.read(chunk.data(), kChunkBytes) || input.gcount() > 0) {
    if (writes.size() == kQueueDepth) {
      writes.front().get();
      writes.pop_front();
    }
    writes.push_back(start_write(volume, offset_bytes, std::span(chunk).first(input.gcount())));
    offset_bytes += input.gcount();
  }
  for (std::future<void>& write : writes) write.get();
  return offset_bytes;
}

}  // namespace

int main(int argument_count, char** arguments) try {
  if (argument_count != 4) {
    std::cerr << "usage: copy_file CONFIG_FILE VOLUME FILE\n";
    return 2;
  }
  std::ifstream input(arguments[3], std::ios::binary);
  buddy::api::Volume volume = buddy::api::Client(arguments[1]).attach_volume(arguments[2]);
  const uint64_t copied_bytes = copy_stream(input, volume);
  if (!input.eof()) throw std::runtime_error(std::string("cannot read ") + arguments[3]);
  std::cout << "copied " << copied_bytes << " bytes\n";
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
