#include "window/source/growth.h"

#include "base/handle.h"

namespace millrace::window {

Task<std::shared_ptr<void>> Growth::reserve(size_t bytes, bool is_short) {
  while ((is_short ? short_steps_ : bytes_) > 0 && !memory_.has_room_for(bytes_ + bytes))
    co_await lessened_.wait();
  bytes_ += bytes;
  short_steps_ += is_short ? 1 : 0;
  co_return on_release([this, bytes, is_short] {
    bytes_ -= bytes;
    short_steps_ -= is_short ? 1 : 0;
    lessened_.notify();
  });
}

}  // namespace millrace::window
