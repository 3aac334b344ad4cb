#include "expr/workspace.h"

#include <algorithm>

#include "base/error.h"
#include "base/exertion.h"
#include "expr/errors.h"
#include "expr/scratch.h"

namespace millrace::expr {
namespace {

// So much is never refused, and so one job cannot fail the ordinary batches of another.
constexpr size_t kFreeBytes = 2 * kBatchBytesMax;
// Twice what a message can carry.
constexpr size_t kHeldBytesMax = size_t{512} << 20;
constexpr size_t kScratchStepBytes = size_t{1} << 20;

struct Usage {
  size_t depth = 0;
  size_t held_bytes = 0;
  size_t scratch_bytes = 0;  // That the supervisor has given, beyond the free ones.
  size_t row_bytes = 0;      // The part of those held that fewer rows would spare.
  size_t row_bytes_max = SIZE_MAX;
  size_t shared_bytes = 0;
};

constinit thread_local Usage usage;

bool set_scratch(size_t bytes) {
  Supervisor* const supervisor = Supervisor::current();
  if (supervisor != nullptr && !supervisor->set_scratch(bytes)) return false;
  usage.scratch_bytes = bytes;
  return true;
}

void make_room_for(size_t bytes) {
  if (bytes > kFreeBytes + usage.scratch_bytes && !set_scratch(bytes - kFreeBytes + kScratchStepBytes))
    throw Error(sqlstate::kOutOfMemory, "a node has no memory for {} MiB of computed text at once",
                bytes >> 20);
}

}  // namespace

void reserve_scratch(size_t bytes) {
  if (usage.depth == 0) return;
  // Only a worker can refuse, and this sends the work to one.
  if (bytes > kFreeBytes) note_work(bytes);
  make_room_for(usage.held_bytes + bytes);
}

Workspace::Workspace()
    : held_before_(usage.held_bytes),
      row_bytes_before_(usage.row_bytes),
      outer_row_bytes_max_(usage.row_bytes_max),
      outer_shared_bytes_(usage.shared_bytes) {
  ++usage.depth;
}

Workspace::~Workspace() {
  usage.row_bytes_max = outer_row_bytes_max_;
  usage.shared_bytes = std::min(usage.shared_bytes, outer_shared_bytes_);
  if (--usage.depth > 0) return;
  if (usage.scratch_bytes > 0) set_scratch(0);
  usage = {};
}

void Workspace::take(size_t bytes) {
  if (usage.depth == 0) return;
  const size_t shared = std::min(bytes, usage.shared_bytes);
  usage.shared_bytes -= shared;
  usage.row_bytes += bytes - shared;
  usage.held_bytes += bytes;
  if (usage.row_bytes > usage.row_bytes_max) throw TooManyRows();
  if (usage.held_bytes > kHeldBytesMax)
    throw Error(errors::kTooComplex, "the text computed at once exceeds {} MiB", kHeldBytesMax >> 20);
  make_room_for(usage.held_bytes);
  note_work(bytes);
}

void Workspace::expect_to_fit() {
  usage.row_bytes_max = std::min(usage.row_bytes_max, row_bytes_before_ + kBatchBytesMax);
}

void Workspace::expect_shared(size_t bytes) { usage.shared_bytes = std::max(usage.shared_bytes, bytes); }

size_t Workspace::row_bytes() const { return usage.row_bytes - row_bytes_before_; }

void Workspace::keep(size_t bytes) {
  usage.held_bytes = std::min(usage.held_bytes, held_before_ + bytes);
  usage.row_bytes = std::min(usage.row_bytes, row_bytes_before_ + bytes);
}

}  // namespace millrace::expr
