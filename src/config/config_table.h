#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/result.h"
#include "common/units.h"

namespace buddy {

// One table of a TOML file. The `read` methods leave their target unchanged if the key is absent.
// They record errors instead of returning them: call `finish` after reading every known key.
class ConfigTable {
 public:
  static Result<ConfigTable> load_file(const std::filesystem::path& path);

  // An absent table is empty.
  ConfigTable get_table(const std::string& key);
  // The entries of [[key]].
  std::vector<ConfigTable> get_tables(const std::string& key);

  bool contains(const std::string& key) const;
  void require(std::initializer_list<const char*> keys);
  void ignore(std::initializer_list<const char*> keys);
  // Records an error that names the file, the line and the key.
  void reject(const std::string& key, const std::string& reason);

  void read(const std::string& key, std::string& value);
  void read(const std::string& key, bool& value);
  void read(const std::string& key, std::vector<std::string>& values);
  void read_count(const std::string& key, uint32_t& value, uint32_t minimum, uint32_t maximum);
  void read_counts(const std::string& key, std::vector<uint32_t>& values, uint32_t maximum);
  void read_size(const std::string& key, uint64_t& size_bytes);
  void read_duration(const std::string& key, Duration& duration);
  // 1 to 128 letters, digits, '.', '_' and '-', so that it is also a safe file name.
  void read_name(const std::string& key, std::string& name);
  // Records an error if `path`, the value of `key`, cannot mean what it says.
  void validate_path(const std::string& key, const std::string& path);
  // A relative path starts from the directory of the file.
  void read_path(const std::string& key, std::string& path);
  void read_address(const std::string& key, std::string& address);
  // With `is_unix_allowed`, also "unix:PATH", which is resolved as in read_path.
  void read_addresses(const std::string& key, std::vector<std::string>& addresses,
                      bool is_unix_allowed = false);
  // Passes a string, number or boolean to `parse` as text.
  void read_scalar(const std::string& key,
                   const std::function<Result<>(const std::string&)>& parse);

  // Each key with its value in TOML syntax.
  std::map<std::string, std::string> get_literals() const;

  // Fails if a table obtained from this file has a key that was never read, or recorded an error.
  Result<> finish() const;

 private:
  struct Document;
  struct Section;

  ConfigTable(std::shared_ptr<Document> document, Section& section)
      : document_(std::move(document)), section_(&section) {}

  std::string resolve_path(const std::string& path) const;

  std::shared_ptr<Document> document_;
  Section* section_;
};

// Returns `text` as a TOML string.
std::string quote_toml(const std::string& text);

}  // namespace buddy
