#include "common/check.h"

#include <cstdio>
#include <cstdlib>

namespace buddy {

void fail_check(const char* file, int line, std::string_view description) {
  fmt::print(stderr, "{}:{}: check failed: {}\n", file, line, description);
  std::abort();
}

}  // namespace buddy
