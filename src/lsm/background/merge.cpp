#include "lsm/background/merge.h"

#include "column/prefetch.h"
#include "lsm/rows/keys.h"

namespace millrace::lsm {
namespace {

constexpr size_t kStepBlocks = 8;
constexpr size_t kPrefetchedPieces = 2;
// A read costs as much as merging a thousand rows, whatever its size.
constexpr size_t kReadBytesInAll = 16 << 20;
constexpr size_t kReadBytesMin = 128 << 10;
constexpr size_t kReadBytesMax = 2 << 20;

}  // namespace

Merge::Piece Merge::Piece::copy(std::span<const uint32_t> order) const {
  const Rows all = consecutive(size());
  Batch rows{.rows = size()};
  for (uint32_t column = 0; column < block->columns.size(); ++column)
    rows.columns.push_back(read(column).take(all));
  return {std::make_shared<Block>(Block{std::vector<EncodedColumn>(rows.columns.begin(), rows.columns.end()),
                                        project(rows, order), block->row_bytes}),
          0, size()};
}

void Merge::Input::read_block(Merge& merge) {
  // Like inputs reach the ends of their blocks together, so short remainders would double what a merge holds.
  if (held_.size() == 1 && 3 * held_[0].size() < held_[0].end && held_[0].block->dropped.empty())
    held_[0] = held_[0].copy(merge.order_);
  if (!root_) root_ = reader_.root();
  if (!page_ || blocks_read_ == page_->size()) {
    page_ = reader_.page(*root_, pages_read_++);
    blocks_read_ = 0;
  }
  Block block{.keys = {.rows = page_->rows[blocks_read_]}, .row_bytes = slot_bytes(merge.shape_.types)};
  block.columns.reserve(merge.shape_.types.size());
  for (const Type type : merge.shape_.types)
    block.columns.push_back(reader_.open(*page_, blocks_read_, block.columns.size(), type));
  for (const EncodedColumn& column : block.columns) block.row_bytes += column.chars() / block.keys.rows;
  for (const uint32_t column : merge.order_) {
    block.keys.columns.push_back(block.columns[column].slice(0, block.keys.rows));
    block.columns[column] = EncodedColumn(block.keys.columns.back());
  }
  if (merge.dropped_) block.dropped = merge.dropped_(reader_.info(), block.columns, block.keys);
  merge.rows_dropped_ += block.dropped.size();
  held_.push_back({std::make_shared<Block>(std::move(block)), 0, page_->rows[blocks_read_]});
  ++merge.blocks_read_;
  at_end_ = ++blocks_read_ == page_->size() && pages_read_ == root_->size();
}

std::optional<Merge::Key> Merge::Input::look_ahead(size_t rows, size_t bytes, Merge& merge) {
  for (size_t i = 0;; rows -= held_[i++].size()) {
    if (i == held_.size() && at_end_) return std::nullopt;
    if (i == held_.size()) read_block(merge);
    const Piece& piece = held_[i];
    rows = std::min(rows, bytes / piece.block->row_bytes + 1);
    if (rows <= piece.size() || i + 1 == merge.blocks_ahead_max())
      return Key{&piece.block->keys, piece.begin + std::min(rows, piece.size()) - 1};
  }
}

void Merge::Input::take_through(std::optional<Key> limit, std::vector<Piece>& pieces) {
  for (Piece& piece : held_) {
    const size_t end = limit ? count_through(piece.block->keys, *limit->keys, limit->row) : piece.end;
    if (end > piece.begin) pieces.push_back({piece.block, std::exchange(piece.begin, end), end});
  }
  std::erase_if(held_, [](const Piece& piece) { return piece.size() == 0; });
}

Merge::Merge(const Components& inputs, std::shared_ptr<Component> output, Shape shape, Timestamp cutoff,
             Dropped dropped)
    : shape_(std::move(shape)),
      order_(shape_.order()),
      kept_{cutoff},
      dropped_(std::move(dropped)),
      step_blocks_(output->folder->storage().affordable(kStepBlocks * kBlockBytesMax) / kBlockBytesMax),
      writer_(std::move(output), shape_) {
  for (Timestamp end = kBeginningOfTime; const ComponentPtr& input : inputs) {
    const size_t share = input->folder->storage().affordable(kReadBytesInAll) / inputs.size();
    inputs_.emplace_back(input, std::clamp(share, kReadBytesMin, kReadBytesMax));
    trims_ |= input->info.extent.begin < cutoff;
    in_time_order_ &= std::exchange(end, input->info.extent.end) <= input->info.extent.begin;
  }
}

// Long rows make short blocks, so the number of blocks that a step holds is bounded too.
size_t Merge::blocks_ahead_max() const { return step_blocks_ / inputs_.size() + 2; }

// No input has more than its share of rows up to the limit, and none has any before it that is yet to be
// read.
std::vector<Merge::Piece> Merge::take_pieces() {
  const size_t share = kStepBlocks * writer_.block_rows() / inputs_.size() + 1;
  std::optional<Key> limit;
  for (Input& input : inputs_) {
    const std::optional<Key> next = input.look_ahead(share, step_bytes() / inputs_.size(), *this);
    if (next && (!limit || compare_keys(*next->keys, next->row, *limit->keys, limit->row) < 0)) limit = next;
  }
  std::vector<Piece> pieces;
  for (Input& input : inputs_) input.take_through(limit, pieces);
  std::erase_if(inputs_, [](const Input& input) { return input.is_used_up(); });
  return pieces;
}

Rows Merge::kept_of(const Piece& piece) const {
  Rows kept = rows_within(piece.read(shape_.time), kept_);
  const Rows& dropped = piece.block->dropped;
  auto next = std::ranges::lower_bound(dropped, piece.begin);
  std::erase_if(kept, [&](uint32_t row) {
    while (next != dropped.end() && *next < piece.begin + row) ++next;
    return next != dropped.end() && *next == piece.begin + row;
  });
  return kept;
}

size_t Merge::step() {
  // Inputs whose keys do not interleave take turns, each with no more than its share.
  std::vector<Piece> pieces;
  size_t rows = 0;
  size_t bytes = 0;
  for (const size_t until = blocks_read_ + inputs_.size() + step_blocks_;
       !inputs_.empty() && rows < kStepBlocks / 2 * writer_.block_rows() && bytes < step_bytes() / 2 &&
       blocks_read_ < until;) {
    for (Piece& piece : take_pieces()) {
      rows += piece.size();
      bytes += piece.size() * piece.block->row_bytes;
      pieces.push_back(std::move(piece));
    }
  }
  RowSource source{.in_time_order = in_time_order_};
  std::vector<Rows> kept;  // Of each piece, if some rows are left out.
  const bool trims =
      trims_ || std::ranges::any_of(pieces, [](const Piece& piece) { return !piece.block->dropped.empty(); });
  if (trims) {
    for (Piece& piece : std::exchange(pieces, {})) {
      Rows live = kept_of(piece);
      if (live.empty()) continue;
      kept.push_back(std::move(live));
      pieces.push_back(std::move(piece));
    }
  }
  for (size_t i = 0; i < pieces.size(); ++i)
    source.pieces.push_back(trims ? kept[i].size() : pieces[i].size());
  source.read = [&](size_t i, uint32_t column) {
    if (i + 2 * kPrefetchedPieces < pieces.size())
      millrace::prefetch(&pieces[i + 2 * kPrefetchedPieces].block->columns[column], sizeof(EncodedColumn));
    if (i + kPrefetchedPieces < pieces.size()) pieces[i + kPrefetchedPieces].prefetch(column);
    return trims ? pieces[i].read(column).take(kept[i]) : pieces[i].read(column);
  };
  writer_.add(source);
  return rows;
}

}  // namespace millrace::lsm
