#include "common/version.h"

namespace buddy {

const char* get_product_version() {
  return BUDDY_VERSION;
}

}  // namespace buddy
