#include "etcd/launcher/etcd_program.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstring>
#include <filesystem>
#include <sstream>

#include <fmt/ranges.h>
#include <boost/algorithm/string/replace.hpp>

namespace buddy {
namespace {

// Before adding one, run etcd_test with it in PATH: etcd_files.cpp reads its private
// files, and 3.7 lacks a flag that the launcher passes.
//
// Earlier patch releases apply entries before they store them (etcd-io/etcd#14370). A crash then
// leaves a database beyond the log's end, and a single member loses acknowledged entries.
constexpr std::array<const char*, 2> kMinVersions = {"3.4.21", "3.5.5"};
constexpr std::string_view kVersionPrefix = "etcd Version: ";
constexpr size_t kMaxVersionTextBytes = 256;

// The major and the minor number, or zeros.
std::pair<int, int> parse_version(std::string_view version) {
  std::pair<int, int> numbers;
  char separator = 0;
  std::istringstream(std::string(version)) >> numbers.first >> separator >> numbers.second;
  return numbers;
}

Result<std::string> find_program(const std::string& program) {
  std::vector<std::string> candidates;
  if (program.find('/') != std::string::npos) {
    candidates.push_back(program);
  } else if (const char* search_path = getenv("PATH")) {
    std::istringstream directories(search_path);
    for (std::string directory; std::getline(directories, directory, ':');) {
      candidates.push_back(std::filesystem::path(directory) / program);
    }
  }
  for (const std::string& candidate : candidates) {
    if (access(candidate.c_str(), X_OK) == 0) return candidate;
  }
  return make_error(ErrorCode::kNotFound, "cannot find the program {}; install etcd-server",
                    program);
}

// Returns the start of what `path --version` prints.
std::string read_version_text(const std::string& path) {
  const std::string command =
      fmt::format("'{}' --version </dev/null", boost::replace_all_copy(path, "'", R"('\'')"));
  FILE* output = popen(command.c_str(), "re");  // NOLINT(bugprone-command-processor)
  if (output == nullptr) return "";
  std::string text(kMaxVersionTextBytes, '\0');
  text.resize(fread(text.data(), 1, text.size(), output));
  pclose(output);
  return text;
}

}  // namespace

Result<EtcdProgram> inspect_etcd_program(const std::string& program) {
  const Result<std::string> path = find_program(program);
  RETURN_IF_ERROR(path);
  const std::string text = read_version_text(*path);
  const std::string line = text.substr(0, text.find('\n'));
  if (!line.starts_with(kVersionPrefix)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "`{} --version` printed \"{}\", expected \"{}...\"", *path, line,
                      kVersionPrefix);
  }
  const std::string version = line.substr(kVersionPrefix.size());
  const auto* const min_version =
      std::ranges::find(kMinVersions, parse_version(version), parse_version);
  if (min_version == kMinVersions.end()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} is etcd {}, expected {} or a later patch release: install one of those, "
                      "or set etcd.program to it",
                      *path, version, fmt::join(kMinVersions, ", "));
  }
  if (strverscmp(version.c_str(), *min_version) < 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} is etcd {}, which can lose committed entries in a crash: install {} "
                      "or a later patch release, or set etcd.program to it",
                      *path, version, *min_version);
  }
  return EtcdProgram{*path, version};
}

Result<> check_cluster_version(const EtcdProgram& program, std::string_view cluster_version) {
  if (parse_version(cluster_version) <= parse_version(program.version)) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} is etcd {}, which cannot join a cluster of version {}: install the "
                    "version that the other members run",
                    program.path, program.version, cluster_version);
}

}  // namespace buddy
