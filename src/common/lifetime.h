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

  // For a loop over callbacks, any of which may destroy the owner.
  class Observer {
   public:
    explicit Observer(const Lifetime& lifetime) : token_(lifetime.token_) {}
    bool has_ended() const { return token_.expired(); }

   private:
    std::weak_ptr<bool> token_;
  };

  // Returns a function that calls `callback` only while this object exists.
  template <typename Callback>
  auto guard(Callback callback) const {
    return [observer = Observer(*this), callback = std::move(callback)](auto&&... arguments) {
      if (!observer.has_ended()) callback(std::forward<decltype(arguments)>(arguments)...);
    };
  }

 private:
  std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

}  // namespace buddy
