#include "query/exec/spill/hash_spill.h"

namespace millrace::query {

Overflow::Overflow(Room room, std::span<const Type> types, std::span<const Expr> keys)
    : room_(std::move(room)), types_(types.begin(), types.end()), keys_(keys), unsplit_(types_) {}

void Overflow::add(const Batch& rows) {
  unsplit_.append(rows);
  const size_t bytes_max = std::min(size_t{1} << 20, room_.memory->work_bytes() / 16);
  if (unsplit_.size() >= 4 * kStepRows || unsplit_.memory_bytes() >= bytes_max) flush();
}

void Overflow::add(size_t part, const Batch& rows) {
  if (rows.rows > 0) parts_[part].push_back(spill(room_.memory, rows));
}

void Overflow::flush() {
  if (unsplit_.size() == 0) return;
  const Batch rows = std::exchange(unsplit_, BatchBuilder(types_)).view();
  for (size_t part = 0; const Rows& chosen : split().by(keys_.evaluate(rows))) add(part++, rows.take(chosen));
}

Pages Overflow::take(size_t part) {
  flush();
  return std::exchange(parts_[part], {});
}

std::optional<Chunk> Overflow::replay(const MakeStage& make) {
  if (!stage_) {
    if (next_part_ == kParts) return std::nullopt;
    unread_ = take(next_part_);
    std::ranges::reverse(unread_);
    stage_ = make(next_part_++, unread_.empty());
    stage_finished_ = false;
  } else if (std::optional<Chunk> output = stage_->pull()) {
    return output;
  } else if (!unread_.empty() && !stage_->satisfied()) {
    stage_->push({unread_.back()->rows()});
    unread_.pop_back();
  } else if (!std::exchange(stage_finished_, true)) {
    stage_->finish();
  } else {
    stage_.reset();
  }
  return Chunk();
}

}  // namespace millrace::query
