// The only file that is compiled again for buddy-next.

#include "common/version.h"

namespace buddy {

const char* get_product_version() {
  return BUDDY_VERSION;
}

VersionRange get_executable_versions() {
  return BUDDY_CLUSTER_VERSIONS;
}

}  // namespace buddy
