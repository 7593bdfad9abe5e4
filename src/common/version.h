#pragma once

namespace buddy {

// Such as "0.2.0".
const char* get_product_version();

}  // namespace buddy
