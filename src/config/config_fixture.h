#pragma once

// For tests that read and write configuration files.

#include <cstdlib>
#include <filesystem>
#include <string>

#include <gmock/gmock.h>

#include "common/check.h"
#include "runtime/file_system.h"

namespace buddy {

class ConfigFixture : public testing::Test {
 protected:
  ConfigFixture() {
    std::string path = std::filesystem::temp_directory_path() / "buddy-config-XXXXXX";
    CHECK(mkdtemp(path.data()) != nullptr);
    directory_ = std::filesystem::canonical(path);
  }
  ~ConfigFixture() override { std::filesystem::remove_all(directory_); }

  std::filesystem::path write_file(const std::string& name, std::string_view text) const {
    CHECK(replace_file(directory_ / name, text));
    return directory_ / name;
  }

  template <typename Value>
  static std::string get_error_message(const Result<Value>& result) {
    return result ? "no error" : result.error().message;
  }

  std::filesystem::path directory_;
};

}  // namespace buddy
