// Tracks readers of blob locations, so that space is freed only after every reader that could know it.
#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "base/runtime/event_loop.h"

namespace shoal::storage {

// Keeps readable every location that was current when the pin was acquired, or later.
using ReadPin = std::shared_ptr<const void>;
// A pin that is held for long.
struct RevocablePin {
  ReadPin pin;  // Null once it is revoked.
  MonotonicTime used_at;
};

class ReadPins {
 public:
  [[nodiscard]] ReadPin acquire_pin() const { return epoch_; }

  std::shared_ptr<RevocablePin> acquire_revocable_pin(MonotonicTime now) {
    std::erase_if(revocable_pins_, [](const auto& pin) { return pin.expired(); });
    auto pin = std::make_shared<RevocablePin>(RevocablePin{epoch_, now});
    revocable_pins_.push_back(pin);
    return pin;
  }

  void revoke_pins_unused_since(MonotonicTime time) {
    for (const auto& weak_pin : revocable_pins_) {
      if (const auto revocable = weak_pin.lock(); revocable && revocable->used_at < time)
        revocable->pin.reset();
    }
  }

  // The result expires once all pins acquired so far are released.
  std::weak_ptr<const void> end_epoch() {
    epoch_->next = std::make_shared<Epoch>();
    return std::exchange(epoch_, epoch_->next);
  }

 private:
  struct Epoch {
    std::shared_ptr<Epoch> next;
  };

  std::shared_ptr<Epoch> epoch_ = std::make_shared<Epoch>();
  std::vector<std::weak_ptr<RevocablePin>> revocable_pins_;
};

}  // namespace shoal::storage
