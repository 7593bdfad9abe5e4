#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "common/units.h"
#include "rpc/credentials.h"
#include "storage/store.h"

namespace buddy {

// Separates the name of a quarantined store from its random suffix.
inline constexpr std::string_view kQuarantineInfix = ".quarantined-";

// One event loop's share.
struct FileSystemSpace {
  // The part of the capacity that quarantined stores occupy.
  uint64_t quarantined_bytes = 0;
  uint64_t free_bytes = UINT64_MAX;
};

// The settings of one event loop of a storage server. Loops share only the name and the location.
struct ServerOptions {
  std::string name;
  uint32_t loop_index = 0;
  uint32_t loop_count = 1;
  std::string zone;
  std::string rack;
  std::string physical_host;  // Empty selects the host of `address`.

  // Clients and peers connect to `address`, fill sources to `fill_address`. The listen addresses
  // may differ from these, for example by naming 0.0.0.0.
  std::string address;
  std::string listen_address;
  std::string fill_address;
  std::string fill_listen_address;
  std::vector<std::string> controller_addresses;
  Credential credential;

  std::string store_path;
  std::string mount_point;  // Of the store's file system.
  uint64_t capacity_bytes = 0;
  uint64_t cache_bytes = 64 * kMiB;
  std::function<FileSystemSpace()> get_file_system_space = [] { return FileSystemSpace(); };

  StoreOptions make_store_options(bool may_convert = false) const {
    return {.path = store_path,
            .capacity_bytes = capacity_bytes,
            .cache_bytes = cache_bytes,
            .max_tail_reserve_bytes = 64 * kMiB,
            .may_convert = may_convert};
  }
};

}  // namespace buddy
