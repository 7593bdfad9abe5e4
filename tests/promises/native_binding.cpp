// C entry points over the public client library, for ctypes. Each returns 0 or an ErrorCode.

#include <buddy/client.h>

#include <iostream>

namespace {

using buddy::api::AttachMode;
using buddy::api::Client;
using buddy::api::ErrorCode;
using buddy::api::Volume;

template <typename Function>
int call_library(Function function) {
  try {
    function();
    return 0;
  } catch (const buddy::api::Error& error) {
    if (error.get_code() == ErrorCode::kInvalidArgument || error.get_code() == ErrorCode::kOther) {
      std::cerr << error.what() << '\n';
    }
    return static_cast<int>(error.get_code());
  }
}

}  // namespace

extern "C" {

int create_client(const char* config_path, Client** client) {
  return call_library([&] { *client = new Client(config_path); });
}

int attach_volume(Client* client, const char* name, bool is_forced, Volume** volume,
                  uint64_t* size_bytes) {
  return call_library([&] {
    *volume = new Volume(
        client->attach_volume(name, is_forced ? AttachMode::kForced : AttachMode::kExclusive));
    *size_bytes = (*volume)->get_size_bytes();
  });
}

int detach_volume(Volume* volume) {
  return call_library([&] { volume->detach(); });
}

int read_range(Volume* volume, uint64_t offset_bytes, uint64_t length_bytes, std::byte* data) {
  return call_library([&] { volume->read(offset_bytes, {data, length_bytes}); });
}

int write_range(Volume* volume, uint64_t offset_bytes, uint64_t length_bytes,
                const std::byte* data) {
  return call_library([&] { volume->write(offset_bytes, {data, length_bytes}); });
}

int zero_range(Volume* volume, uint64_t offset_bytes, uint64_t length_bytes,
               const std::byte* /*data*/) {
  return call_library([&] { volume->write_zeroes(offset_bytes, length_bytes); });
}

}  // extern "C"
