#pragma once

#include <memory>
#include <utility>

namespace buddy {

// A member that cancels its owner's callbacks when the owner is destroyed. For callbacks that are
// held by a longer-lived object.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  // Returns a function that calls `callback` only while this object exists.
  template <typename Callback>
  auto guard(Callback callback) const {
    return [token = std::weak_ptr(token_), callback = std::move(callback)](auto&&... arguments) {
      if (!token.expired()) callback(std::forward<decltype(arguments)>(arguments)...);
    };
  }

 private:
  std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

}  // namespace buddy
