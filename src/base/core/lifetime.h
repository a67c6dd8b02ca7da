#pragma once

#include <memory>
#include <utility>

namespace tracksplit {

/// Tells whether a Lifetime still exists.
using LifetimeToken = std::weak_ptr<const void>;

/// A member for an object that hands out callbacks which can outlive it, such as posted tasks and completion
/// handlers. A callback that the object owns through a Timer or a Connection needs no guard.
///
/// Any thread may create a guarded callback or a token, but only the object's thread may call or check it.
class Lifetime {
 public:
  Lifetime() = default;
  /// Callbacks capture the address of the object, so it can be neither copied nor moved.
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  /// Returns a function that calls `callback` while this object exists, and does nothing afterwards.
  template <class Callback>
  auto guard_callback(Callback callback) const {
    return [token = get_token(),
            callback = std::move(callback)]<class... Arguments>(Arguments&&... arguments) mutable {
      if (!token.expired()) callback(std::forward<Arguments>(arguments)...);
    };
  }
  /// For code that continues after a call that may have destroyed the object.
  LifetimeToken get_token() const { return owner_; }

 private:
  const std::shared_ptr<const void> owner_ = std::make_shared<char>();
};

}  // namespace tracksplit
