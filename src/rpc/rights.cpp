#include "rpc/rights.h"

namespace buddy {

bool has_right(const Principal& principal, Right right) {
  return principal.role == KeyRole::kAdministrator ||
         (principal.role == KeyRole::kServer && right == Right::kActAsServer);
}

}  // namespace buddy
