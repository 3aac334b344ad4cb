// A join whose right side is in pages. If that does not fit in memory, both sides are divided by key on disk,
// and joined part by part.
#include "query/exec/operators/join_keys.h"
#include "query/exec/spill/hash_spill.h"
#include "query/plan/plan.h"

namespace millrace::query {
namespace {

// A right row and its place in the hash table, beyond its own bytes.
constexpr size_t kIndexBytesPerRow = 32;

class SpillingJoin : public Stage {
 public:
  SpillingJoin(const Join& join, std::span<const Type> input, Room room, JoinKeys keys)
      : join_(join),
        left_types_(input.begin(), input.end()),
        keys_(std::move(keys)),
        room_(std::move(room)),
        pages_(std::exchange(join_.right_pages.pages, {})),
        loaded_(join.right_types) {}

  void push(Chunk input) override {
    if (whole_) return whole_->push(std::move(input));
    const Batch rows = std::move(input).dense();
    if (const std::optional<Batch> keys = keys_.compute(JoinKeys::kLeft, rows))
      return divide(rows, *keys, *left_);
    left_->add(0, rows);
    start_again();
  }

  void finish() override {
    finished_ = true;
    if (whole_) whole_->finish();
  }

  std::optional<Chunk> pull() override {
    if (whole_) return pull_whole();
    if (!right_) {
      load_some();
    } else if (next_page_ < pages_.size()) {
      divide_next_page();
    } else {
      return finished_ ? left_->replay(std::bind_front(&SpillingJoin::join_part, this)) : std::nullopt;
    }
    return Chunk();
  }

  bool satisfied() const override { return whole_ && whole_->satisfied(); }
  size_t memory_bytes() const override {
    if (whole_) return whole_->memory_bytes();
    return right_ ? right_->memory_bytes() + left_->memory_bytes() : loaded_.memory_bytes();
  }

 private:
  std::optional<Chunk> pull_whole() {
    if (std::optional<Chunk> output = whole_->pull()) return output;
    if (unread_left_.empty() || whole_->satisfied()) return std::nullopt;
    whole_->push({unread_left_.back()->rows()});
    unread_left_.pop_back();
    return Chunk();
  }

  void load_some() {
    const size_t bytes = loaded_.memory_bytes() + loaded_.size() * kIndexBytesPerRow;
    if (next_page_ == pages_.size()) {
      join_.right_rows = loaded_.view();
      whole_ = make_stage(join_, left_types_);
      pages_.clear();
    } else if (next_page_ > 0 && !keys_.of(JoinKeys::kRight).empty() && Overflow::is_due(room_, bytes)) {
      right_.emplace(room_, join_.right_types, keys_.of(JoinKeys::kRight));
      left_.emplace(room_, left_types_, keys_.of(JoinKeys::kLeft));
      loaded_ = BatchBuilder(join_.right_types);
      next_page_ = 0;
    } else {
      loaded_.append(pages_[next_page_++]->rows());
    }
  }

  // Rows with a NULL key match nothing, so any part will do. In one they might be too many for it.
  void divide(const Batch& rows, const Batch& keys, Overflow& parts) {
    Rows keyed;
    Rows others;
    for (uint32_t row = 0; row < rows.rows; ++row) (has_null(keys, row) ? others : keyed).push_back(row);
    if (others.empty()) return parts.add(rows);
    parts.add(rows.take(keyed));
    parts.add(turn_++ % Overflow::kParts, rows.take(others));
  }

  // A tentative key has failed. No part has been joined yet.
  void start_again() {
    Join all = join_;
    Pages& right = all.right_pages.pages;
    right.assign(pages_.begin() + next_page_, pages_.end());
    pages_.clear();
    for (size_t part = 0; part < Overflow::kParts; ++part) {
      std::ranges::move(right_->take(part), std::back_inserter(right));
      std::ranges::move(left_->take(part), std::back_inserter(unread_left_));
    }
    whole_ = std::make_unique<SpillingJoin>(all, left_types_, room_, keys_);
  }

  void divide_next_page() {
    const Batch rows = pages_[next_page_]->rows();
    const std::optional<Batch> keys = keys_.compute(JoinKeys::kRight, rows);
    if (!keys) return start_again();
    pages_[next_page_++] = nullptr;
    divide(rows, *keys, *right_);
    if (join_.kind != Join::Kind::kIn || shared_null_) return;
    // IN also asks whether the right side has any row, and any NULL. So every part gets one of each.
    Rows telling;
    if (next_page_ == 1) telling.push_back(0);
    for (uint32_t row = 0; row < rows.rows && !shared_null_; ++row) {
      shared_null_ = has_null(*keys, row);
      if (shared_null_) telling.push_back(row);
    }
    for (size_t part = 0; part < Overflow::kParts; ++part) right_->add(part, rows.take(telling));
  }

  std::unique_ptr<Stage> join_part(size_t part, bool left_is_empty) {
    Join some = join_;
    some.right_pages.pages = right_->take(part);
    if (left_is_empty && !join_.keeps_unmatched_right()) return nullptr;
    return make_spilling_stage(some, left_types_, left_->room_below());
  }

  Join join_;
  std::vector<Type> left_types_;
  JoinKeys keys_;
  Room room_;
  Pages pages_;
  size_t next_page_ = 0;
  BatchBuilder loaded_;
  std::unique_ptr<Stage> whole_;  // If the right side fits, or after start_again().
  Pages unread_left_;             // What that has yet to be given.
  std::optional<Overflow> right_;
  std::optional<Overflow> left_;
  size_t turn_ = 0;
  bool shared_null_ = false;
  bool finished_ = false;
};

}  // namespace

std::unique_ptr<Stage> make_spilling_stage(const Join& join, std::span<const Type> input, const Room& room) {
  return std::make_unique<SpillingJoin>(join, input, room, JoinKeys(join, input.size()));
}

}  // namespace millrace::query
