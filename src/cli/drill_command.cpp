// `buddy drill`: hands over to the Python package buddy_drill.

#include <cstdlib>

#include "cli/replace_process.h"
#include "command_line/command.h"

namespace buddy {
namespace {

namespace fs = std::filesystem;

// The distribution's interpreter is the one that has the distribution's numpy and matplotlib.
constexpr const char* kDefaultInterpreter = "/usr/bin/python3";

// The build directory has a link named share/buddy, and an installation has that beside bin.
Result<fs::path> find_package_parent(const fs::path& executable) {
  const fs::path directory = executable.parent_path();
  for (const fs::path& prefix : {directory, directory.parent_path()}) {
    if (fs::exists(prefix / "share/buddy/buddy_drill/__main__.py")) return prefix / "share/buddy";
  }
  return make_error(ErrorCode::kNotFound, "share/buddy/buddy_drill is neither in {} nor beside it",
                    directory.string());
}

class DrillCommand : public Command {
  std::vector<std::string>* get_unparsed_arguments() override { return &arguments_; }

  Result<> run(const GlobalOptions& global) override {
    const fs::path executable = fs::read_symlink("/proc/self/exe");
    const auto package_parent = find_package_parent(executable);
    RETURN_IF_ERROR(package_parent);
    setenv("PYTHONPATH", package_parent->c_str(), 1);
    setenv("BUDDY_EXECUTABLE", executable.c_str(), 1);
    if (!global.config_path.empty()) setenv("BUDDY_CONFIG", global.config_path.c_str(), 1);

    const char* interpreter = std::getenv("BUDDY_PYTHON");
    if (interpreter == nullptr) interpreter = kDefaultInterpreter;
    arguments_.insert(arguments_.begin(), {interpreter, "-B", "-P", "-Xutf8", "-m", "buddy_drill"});
    return make_error(ErrorCode::kNotFound, "{}; install python3 or set BUDDY_PYTHON",
                      replace_process(arguments_).error().message);
  }

  std::vector<std::string> arguments_;
};

const CommandRegistration<DrillCommand> kDrill(
    "drill", "Run a fault scenario on a local cluster, and check each promise");

}  // namespace
}  // namespace buddy
