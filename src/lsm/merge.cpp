#include "lsm/merge.h"

#include "lsm/keys.h"

namespace millrace::lsm {
namespace {

constexpr size_t kStepBlocks = 8;

}  // namespace

bool Merge::Input::has_block() {
  if (page_ && block_ < page_->size()) return true;
  if (!root_) root_ = reader_.root();
  if (pages_read_ == root_->size()) return false;
  page_ = reader_.page(*root_, pages_read_++);
  block_ = 0;
  return true;
}

void Merge::Input::read_block(const Merge& merge) {
  Batch rows = reader_.read(*page_, block_++, merge.all_columns_, merge.shape_.types);
  if (merge.trims_) rows = rows.take(rows_within(rows.columns[merge.shape_.time], merge.kept_));
  Batch keys = project(rows, merge.order_);
  blocks_.push_back(std::make_shared<Block>(Block{std::move(rows), std::move(keys)}));
}

void Merge::Input::drain(const Input* limit, std::vector<Piece>& out) {
  for (; !blocks_.empty(); blocks_.pop_front()) {
    const Block& block = *blocks_.front();
    const size_t end = limit == nullptr ? block.rows.rows
                                        : count_through(block.keys, limit->next_keys(), limit->next_block());
    if (end > drained_) out.push_back({blocks_.front(), drained_, end});
    drained_ = end < block.rows.rows ? end : 0;
    if (end < block.rows.rows) return;
  }
}

Merge::Merge(const Components& inputs, std::shared_ptr<Component> output, Shape shape, Timestamp cutoff)
    : shape_(std::move(shape)),
      order_(shape_.order()),
      all_columns_(consecutive(shape_.types.size())),
      kept_{cutoff},
      inputs_(inputs.begin(), inputs.end()),
      writer_(std::move(output), shape_) {
  for (const ComponentPtr& input : inputs) trims_ |= input->info.extent.begin < cutoff;
}

// The input whose unread blocks begin with the least key.
Merge::Input* Merge::next_input() {
  Input* least = nullptr;
  for (Input& input : inputs_) {
    if (!input.has_block()) continue;
    if (least == nullptr ||
        compare_keys(input.next_keys(), input.next_block(), least->next_keys(), least->next_block()) < 0) {
      least = &input;
    }
  }
  return least;
}

bool Merge::step() {
  Input* next = next_input();
  for (size_t blocks = 0; next != nullptr && blocks < kStepBlocks; ++blocks, next = next_input())
    next->read_block(*this);
  std::vector<Piece> pieces;
  for (Input& input : inputs_) input.drain(next, pieces);
  size_t rows = 0;
  for (const Piece& piece : pieces) rows += piece.end - piece.begin;
  writer_.add({rows, [&](uint32_t column) {
                 ColumnBuilder all(shape_.types[column]);
                 all.reserve(rows);
                 for (const Piece& piece : pieces)
                   all.append(piece.block->rows.columns[column], piece.begin, piece.end);
                 return all.view();
               }});
  return next != nullptr;
}

}  // namespace millrace::lsm
