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
constexpr std::array<std::string_view, 2> kSupportedVersions = {"3.4", "3.5"};
// After a crash, these can skip committed entries on one member.
constexpr std::array<std::string_view, 3> kUnsafeVersions = {"3.5.0", "3.5.1", "3.5.2"};
constexpr const char* kMinSoleSurvivorVersion = "3.4.14";  // etcd-io/etcd#12285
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
  if (std::ranges::count(kSupportedVersions, parse_version(version), parse_version) == 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} is etcd {}, expected {}: install one of those, or set etcd.program to it",
                      *path, version, fmt::join(kSupportedVersions, " or "));
  }
  if (std::ranges::count(kUnsafeVersions, version.substr(0, version.find_first_of("-+"))) > 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} is etcd {}, which can lose committed entries in a crash: install 3.5.3 "
                      "or a later 3.5, or set etcd.program to it",
                      *path, version);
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

Result<> check_sole_survivor_version(const EtcdProgram& program) {
  if (strverscmp(program.version.c_str(), kMinSoleSurvivorVersion) >= 0) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} is etcd {}, but --sole-survivor needs {} or later: install that, or set "
                    "etcd.program to it",
                    program.path, program.version, kMinSoleSurvivorVersion);
}

}  // namespace buddy
