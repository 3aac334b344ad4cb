#include "window/source/logged_pass.h"

namespace millrace::window {
namespace {

std::optional<uint64_t> count_at(const partition::Snapshot& view, uint32_t restatement) {
  if (view.header.changes.last() <= restatement) return view.header.change_count;
  return view.change_log.count_at(restatement);
}

}  // namespace

ChangesFound read_from_change_logs(Pass& pass, const PaneSet& set, ChangesWanted wanted,
                                   const partition::TableDef& table,
                                   std::span<const partition::Snapshot> views) {
  ChangesFound found;
  auto rows =
      std::make_shared<LoggedRows>(LoggedRows{.types = types_of(table.schema), .dimensions = set.dimensions});
  for (const partition::Snapshot& view : views) {
    found.last = std::max(found.last, view.header.changes.last());
    const std::optional<uint64_t> after = count_at(view, wanted.after);
    const std::optional<uint64_t> through = count_at(view, wanted.through);
    std::optional<partition::ChangedRows> changed;
    if (after && through) changed = view.change_log.after(*after, pass.range, &set.dimensions);
    if (!changed) {
      for (const partition::Change& change : view.header.changes.after(wanted.after, wanted.through))
        found.marked.add(change.times);
      continue;
    }
    for (const TimeRange times : changed->marked) found.marked.add(times);
    for (partition::LoggedChanges& entry : wanted.removed ? changed->removing : changed->logged) {
      if (entry.count > *through) continue;
      // The records before and after such a change join different states of a colocated dimension.
      found.stamp.is_mixed |= entry.dimension != 0;
      rows->entries.push_back(wanted.removed ? removals_of(entry) : std::move(entry));
    }
  }
  found.marked = found.marked.within(pass.range);
  pass.logged = std::move(rows);
  return found;
}

}  // namespace millrace::window
