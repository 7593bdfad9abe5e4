// `buddy gateway` without the other commands, so that ThreadSanitizer needs only a small build.

#include <cstdio>

#include "daemon/daemons.h"

int main(int argument_count, char** arguments) {
  if (argument_count != 4) {
    (void)std::fputs("usage: buddy-gateway gateway --config FILE\n", stderr);
    return 2;
  }
  const auto result = buddy::load_gateway_config(arguments[3]).and_then(buddy::run_gateway);
  if (!result) (void)std::fprintf(stderr, "error: %s\n", result.error().message.c_str());
  return result ? 0 : 1;
}
