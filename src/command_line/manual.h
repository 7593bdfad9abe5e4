#pragma once

// Manual pages and shell completion, generated from the registered commands.

#include <map>
#include <string>

namespace buddy {

// By file name: buddy.1, and one page such as buddy-volume-create.1 for each command and group.
std::map<std::string, std::string> generate_manual_pages();

std::string generate_bash_completion();

}  // namespace buddy
