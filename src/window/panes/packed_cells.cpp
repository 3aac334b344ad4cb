#include "window/panes/packed_cells.h"

#include <numeric>

#include "base/finalized.h"
#include "column/batch_encoding.h"
#include "expr/columns.h"

namespace millrace::window {
namespace {

// A block's states then stay in the processor's cache, and its heads take a hundredth of it.
constexpr size_t kBlockCells = 2048;

// 0.5.1 reads only a pane's first block. And taking some cells of a list is a pass over all its values.
size_t block_cells_for(const States& states) {
  const auto is_list = [](const expr::Accumulator& state) { return lists_values(state.state()); };
  return has_layout_8() && std::ranges::none_of(states, is_list) ? kBlockCells : SIZE_MAX;
}

// A thorough encoding halves most keys. It would also compress long lists of strings, which is slow.
void write_keys(const Batch& keys, Buffer& out) {
  const bool has_much_text =
      std::ranges::any_of(keys.columns, [](const Column& key) { return key.strings.chars.size() > 1024; });
  encode_batch(keys, has_much_text ? Effort::kQuick : Effort::kThorough, out);
}

}  // namespace

void write_block(const Batch& keys, std::span<const expr::Accumulator> states, Buffer& out) {
  write_keys(keys, out);
  for (const expr::Accumulator& state : states) state.save(out);
}

Batch read_block(Reader& in, std::span<expr::Accumulator> states) {
  Batch keys = Batch::decode(in);
  for (expr::Accumulator& state : states) state.load(in);
  return keys;
}

PackedCells::PackedCells(SharedStates blank, const Batch& keys, RowSpan groups, const States& states,
                         RowSpan cells)
    : blank_(std::move(blank)) {
  Buffer out;
  Buffer numbers;
  for (const size_t block_cells = block_cells_for(states); size_ < groups.size();) {
    const size_t count = std::min(block_cells, groups.size() - size_);
    const RowSpan some = cells.subspan(size_, count);
    write_keys(keys.take(groups.subspan(size_, count)), out);
    std::vector<uint32_t> states_at;
    for (const expr::Accumulator& state : states) {
      states_at.push_back(out.size());
      count == state.size() && std::ranges::is_sorted(some) ? state.save(out) : state.take(some).save(out);
    }
    add_block(groups.subspan(size_, count), std::move(states_at), numbers);
  }
  if (out.size() > UINT32_MAX) throw Error(sqlstate::kLimitExceeded, "a pane takes over 4 GiB");
  // A buffer may have twice the room that it uses.
  bytes_ = Bytes::copy_of(out.view());
  groups_ = Bytes::copy_of(numbers.view());
  blocks_end_ = bytes_.size();
}

PackedCells::PackedCells(SharedStates blank, Bytes bytes, size_t size, expr::GroupTable& table)
    : blank_(std::move(blank)), bytes_(std::move(bytes)) {
  States states = *blank_;
  Reader in(bytes_);
  Buffer numbers;
  for (Rows groups; size_ < size;) {
    table.assign(Batch::decode(in), groups);
    check_encoding(!groups.empty());
    std::vector<uint32_t> states_at;
    for (expr::Accumulator& state : states) {
      states_at.push_back(bytes_.size() - in.remaining());
      state.load(in);
      check_encoding(state.size() == groups.size());
    }
    add_block(groups, std::move(states_at), numbers);
  }
  groups_ = Bytes::copy_of(numbers.view());
  blocks_end_ = bytes_.size() - in.remaining();
}

PackedCells::PackedCells(const PackedCells& other, RowSpan numbers)
    : blank_(other.blank_), bytes_(other.bytes_), blocks_end_(other.blocks_end_) {
  Buffer encoded;
  for (Rows groups; const Block& block : other.blocks_) {
    other.read_groups(block, groups);
    add_block(expr::gather(numbers, groups), block.states_at, encoded);
  }
  groups_ = Bytes::copy_of(encoded.view());
}

void PackedCells::add_block(RowSpan groups, std::vector<uint32_t> states_at, Buffer& numbers) {
  const auto [least, greatest] = std::ranges::minmax(groups);
  blocks_.emplace_back(groups.size(), least, greatest, numbers.size(), std::move(states_at),
                       std::ranges::is_sorted(groups));
  encode_integers<int32_t>({reinterpret_cast<const int32_t*>(groups.data()), groups.size()},
                           Effort::kThorough, numbers);
  size_ += groups.size();
}

size_t PackedCells::memory_bytes() const {
  return sizeof(*this) + bytes_.size() + groups_.size() + 2 * Buffer::kPadding +
         blocks_.size() * (sizeof(Block) + blank_->size() * sizeof(uint32_t));
}

void PackedCells::read_groups(const Block& block, Rows& groups) const {
  if (block.is_consecutive()) {
    groups.resize(block.size);
    return std::iota(groups.begin(), groups.end(), block.least);
  }
  Reader in(groups_.slice(block.groups_at));
  const Buffer decoded = decode_integers<int32_t>(block.size, in);
  groups.assign(elements<uint32_t>(decoded).begin(), elements<uint32_t>(decoded).end());
}

expr::Accumulator PackedCells::read_state(const Block& block, uint32_t state, expr::Selection cells) const {
  expr::Accumulator read = (*blank_)[state];
  Reader in(bytes_.slice(block.states_at[state]));
  read.load(in, cells);
  return read;
}

}  // namespace millrace::window
