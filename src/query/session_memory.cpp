#include "query/session_memory.h"

#include "base/error.h"
#include "base/handle.h"

namespace millrace::query {

bool SessionMemory::can_spare(size_t bytes) const {
  return bytes_of_all_ + bytes <= budget_.limit_bytes() / 32;
}

SessionMemory::Held SessionMemory::hold(size_t bytes, Use use) {
  const size_t free_bytes = use == Use::kKeeping ? 8 << 10 : 24 << 10;
  const size_t bytes_max = budget_.limit_bytes() / (use == Use::kKeeping ? 6 : 4);
  const size_t all = bytes_of_all_;
  const bool must_go_on = use == Use::kGoingOn && bytes <= free_bytes && all < 2 * bytes_max;
  if (!must_go_on && all + bytes > bytes_max && all > bytes_max / 5 * 4 && *own_bytes_ + bytes > free_bytes) {
    throw Error(sqlstate::kOutOfMemory,
                "temporary tables, prepared statements, portals, cursors and savepoints use all of a node's "
                "{} MiB of memory for them; close some",
                bytes_max >> 20);
  }
  MemoryCharge charge(budget_);
  charge.set(bytes);
  *own_bytes_ += bytes;
  bytes_of_all_ += static_cast<int64_t>(bytes);
  return on_release([&all_bytes = bytes_of_all_, own_bytes = own_bytes_, charge = std::move(charge)] {
    *own_bytes -= charge.bytes();
    all_bytes -= static_cast<int64_t>(charge.bytes());
  });
}

}  // namespace millrace::query
