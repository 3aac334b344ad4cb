// The part of ShardLeader that finds room for a set that grows.
#include "window/merging/shard_leader.h"
#include "window/panes/sweep.h"

namespace millrace::window {
namespace {

// Times Tuning::part_groups_max. With more, a final takes a second and a pane nears the limit of a message,
// so the table asks for more shards.
constexpr size_t kPartsInShardMax = 64;
// New shards add to the work for a while, so a table whose finals are later than this does not ask for them.
constexpr Duration kSplitsWithin = 5s;
// What a cell takes beside its states while its pane is joined and packed: its place in lists of groups, and
// so many times its packed size, for what its states point to, a buffer that doubles, and that buffer's copy.
constexpr size_t kJoiningCellBytes = 16;
constexpr size_t kPackedCopies = 4;

// No fewer than its groups, and as many if no two partitions have the same.
size_t cells_of_fullest_time(std::span<const PackedPane> panes) {
  std::map<Timestamp, size_t> cells;
  size_t most = 0;
  for (const PackedPane& pane : panes) most = std::max(most, cells[pane.range.begin] += pane.cell_count);
  return most;
}

}  // namespace

// Panes are held packed, at a fraction of their size. Joining one with a few new cells makes all of it loose
// again, beside its parts. That happens to one stretch between the windows' edges at a time.
size_t ShardLeader::bytes_to_join(const Panes& held, std::span<const PackedPane> added) {
  struct Arrival {
    size_t cells = 0;
    size_t bytes = 0;
  };
  std::map<TimeRange, Arrival> by_stretch;
  for (const PackedPane& pane : added) {
    if (pane.id != 0 || pane.cell_count == 0) continue;
    Arrival& arrival = by_stretch[held.set->between_edges(pane.range.begin)];
    arrival.cells += pane.cell_count;
    arrival.bytes += pane.cells.size();
  }
  size_t most = 0;
  for (const auto& [stretch, arrival] : by_stretch) {
    size_t held_cells = 0;
    for (const SharedPane& pane : held.within(stretch)) held_cells += pane->cell_count();
    const size_t cells = std::max(arrival.cells, std::min(held_cells, held.keys.rows));
    const size_t packed_bytes = kPackedCopies * arrival.bytes / arrival.cells;
    most = std::max(most, cells * (held.set->cell_bytes + kJoiningCellBytes + packed_bytes));
  }
  return most;
}

// A set is shed once it has more than half the room. An answer that would take it far past that is not
// unpacked, and nor is one that all the room would not do to join. A new view's first answer may have all its
// groups, and then no shorter stretch helps. So it asks for more shards at once, which the leaders answer
// from the same scan.
void ShardLeader::refuse_excess(const PullPlanner::Round& round, Pulled& pulled) const {
  for (size_t i = 0; i < pulled.sets.size(); ++i) {
    const auto set = sets_.find(round.pull.sets[i].set->id);
    const PanesFound& found = pulled.sets[i];
    if (set == sets_.end() || found.bytes() == 0) continue;
    const Panes& held = *set->second->holding.panes;
    const size_t unpacked = held.memory_bytes + bytes_to_unpack(held, found.panes) +
                            bytes_to_unpack(held, found.changes.deltas) +
                            bytes_to_unpack(held, found.open.tail);
    const size_t room = context_.memory->room_bytes();
    if (unpacked <= room / 8 * 5 && unpacked + bytes_to_join(held, found.panes) <= room) continue;
    if (cells_of_fullest_time(found.panes) > kPartsInShardMax * context_.tuning.part_groups_max &&
        !ask_for_all_shards(*set->second) && finals_behind() < kSplitsWithin)
      listener_.on_too_few_shards(set->first);
    pulled.sets[i] = {.is_too_much = true};
  }
}

// More shards for the set, or else for the table.
void ShardLeader::ask_for_room(const Set& set, Edit::Kind kind) {
  const Panes& panes = *set.holding.panes;
  const size_t memory_bytes = context_.memory->limit_bytes;
  if (!is_current(set)) return;
  const Width has{set.part.count, set.part.is_by_value};
  Width wanted = width_for(PartLoad::of(set.holding, set.publisher.memory_bytes(), set.slice_bytes), has,
                           memory_bytes, context_.tuning);
  if (set.set->def.keys.empty() && !wanted.is_by_value) return;  // It has one group.
  wanted.shards = std::min(wanted.shards, shard_.count);
  if (wanted.shards > has.shards || wanted.is_by_value < has.is_by_value)
    listener_.on_too_narrow(set.set->id, wanted, panes.memory_bytes > memory_bytes / 8);
  if (has.shards < shard_.count) return;
  const bool is_large = panes.keys.rows > kPartsInShardMax * context_.tuning.part_groups_max ||
                        (kind == Edit::Kind::kSeal && panes.memory_bytes > memory_bytes / 4);
  if (is_large && finals_behind() < kSplitsWithin) listener_.on_too_few_shards(set.set->id);
}

// False if it has them.
bool ShardLeader::ask_for_all_shards(const Set& set) const {
  if (set.part.count == shard_.count) return false;
  const bool is_by_value =
      set.part.is_by_value || (set.set->def.keys.empty() && can_be_divided_by_value(set.set->def));
  if (!set.set->def.keys.empty() || is_by_value)
    listener_.on_too_narrow(set.set->id, {shard_.count, is_by_value}, true);
  return true;
}

// Charges the sums that its next finals will make. False if the set would be suspended for those afterwards,
// even without its open panes. Its finals would have taken as much again by then.
bool ShardLeader::reserve_sums(Set& set) {
  const Panes& panes = *set.holding.panes;
  std::map<WindowSpec, std::set<uint32_t>> states;
  for (const auto& [binding, outlet] : followed(set)) {
    const View& view = *binding->view;
    const TimeRange ends{outlet->result_log.through() + 1us, set.holding.sealed.end + 1us};
    if (!view.def->is_of_rows() && first_with_records(panes, view.windows, ends))
      states[view.plan.window].insert(binding->states.begin(), binding->states.end());
  }
  size_t sums_bytes = 0;
  for (const std::set<uint32_t>& some : std::views::values(states))
    sums_bytes +=
        panes.keys.rows * set.set->cell_bytes * some.size() / std::max<size_t>(set.set->def.states.size(), 1);
  if (sums_bytes <= set.publisher.memory_bytes()) return true;
  size_t open_bytes = 0;
  for (const SharedPane& pane : panes.within({.begin = set.holding.sealed.end}))
    open_bytes += pane->memory_bytes;
  set.charge.set(panes.memory_bytes + sums_bytes);
  return panes.memory_bytes + sums_bytes - open_bytes <= context_.memory->room_bytes() / 2;
}

}  // namespace millrace::window
