#include "window/panes/packed_pane.h"

#include <bit>

#include "expr/value_hash.h"
#include "expr/value_shares.h"

namespace millrace::window {

using expr::Accumulator;

namespace {

// `size` of the `count` shares, from `first` on.
SplitPane shares_of(const PaneSetDef& def, const PackedPane& pane, uint32_t first, uint32_t size,
                    uint32_t count) {
  SplitPane shares(size, pane);
  if (pane.cell_count == 0) return shares;
  std::vector<Buffer> outs(size);
  Reader in(pane.cells);
  const auto copy = [&](const std::function<void()>& read) {
    const size_t left = in.remaining();
    read();
    for (Buffer& out : outs)
      out.append(pane.cells.view().substr(pane.cells.size() - left, left - in.remaining()));
  };
  for (size_t cells = 0; cells < pane.cell_count;) {
    copy([&] { cells += Batch::decode(in).rows; });
    for (const expr::State& state : def.states) {
      expr::counts_distinct(state) ? expr::share_saved_values(in, first, count, outs)
                                   : copy([&] { Accumulator(state).load(in); });
    }
  }
  copy([&] { in.view(in.remaining()); });
  for (size_t i = 0; i < size; ++i) shares[i].cells = Bytes::copy_of(outs[i].view());
  return shares;
}

}  // namespace

PackedPane pack(TimeRange range, uint64_t records, const Batch& keys, std::span<const Accumulator> states) {
  if (keys.rows == 0) return {range, records};
  Buffer cells;
  write_block(keys, states, cells);
  return {.range = range,
          .records = records,
          .cell_count = static_cast<uint32_t>(keys.rows),
          .cells = cells.share()};
}

Batch unpack_cells(const PackedPane& pane, std::span<Accumulator> states) {
  invariant(pane.id == 0, "only a store reads a merger's panes");
  Reader in(pane.cells);
  return read_block(in, states);
}

Rows shards_of(const PaneSetDef& def, const Batch& keys, uint32_t shard_count) {
  std::vector<uint64_t> hashes(keys.rows);
  for (size_t key = 0; key < def.keys.size(); ++key) expr::mix_value_hashes(keys.columns[key], hashes);
  Rows shards(keys.rows);
  for (size_t row = 0; row < keys.rows; ++row) shards[row] = hashes[row] & (shard_count - 1);
  return shards;
}

std::vector<Rows> by_shard(const PaneSetDef& def, const Batch& keys, uint32_t shard_count) {
  const Rows shards = shards_of(def, keys, shard_count);
  std::vector<Rows> cells(shard_count);
  for (uint32_t cell = 0; cell < keys.rows; ++cell) cells[shards[cell]].push_back(cell);
  return cells;
}

SplitPane split(const PaneSetDef& def, TimeRange range, uint64_t records, const Batch& keys,
                std::span<const Accumulator> states, uint32_t shard_count) {
  invariant(std::has_single_bit(shard_count), "shards come in powers of two");
  if (shard_count == 1) return {pack(range, records, keys, states)};
  SplitPane parts;
  for (const Rows& some : by_shard(def, keys, shard_count)) {
    std::vector<Accumulator> theirs;
    for (const Accumulator& state : some.empty() ? states.first(0) : states)
      theirs.push_back(state.take(some));
    parts.push_back(pack(range, records, keys.take(some), theirs));
  }
  return parts;
}

SplitPane split_by_value(const PaneSetDef& def, const PackedPane& pane, uint32_t shard_count) {
  return shares_of(def, pane, 0, shard_count, shard_count);
}

PackedPane part_of(const PaneSetDef& def, PackedPane pane, Shard part) {
  if (part.is_by_value) return shares_of(def, pane, part.index, 1, part.count)[0];
  States states(def.states.begin(), def.states.end());
  Reader in(pane.cells);
  Buffer out;
  for (size_t left = std::exchange(pane.cell_count, 0); left > 0;) {
    const Batch keys = read_block(in, states);
    left -= keys.rows;
    const Rows own = by_shard(def, keys, part.count)[part.index];
    if (own.empty()) continue;
    for (Accumulator& state : states) state = state.take(own);
    write_block(keys.take(own), states, out);
    pane.cell_count += own.size();
  }
  out.append(in.view(in.remaining()));
  pane.cells = Bytes::copy_of(out.view());
  return pane;
}

}  // namespace millrace::window
