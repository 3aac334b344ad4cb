// Handles that undo a registration.
#pragma once

#include <memory>
#include <utility>

namespace millrace {

// Calls `action` when the last copy of the result is destroyed.
template <class Action>
[[nodiscard]] std::shared_ptr<void> on_release(Action action) {
  struct Releaser {
    explicit Releaser(Action action) : action(std::move(action)) {}
    ~Releaser() { action(); }
    Action action;
  };
  return std::make_shared<Releaser>(std::move(action));
}

}  // namespace millrace
