#include "window/source/logged_pass.h"

#include "window/source/changes_since.h"

namespace millrace::window {
namespace {

std::optional<uint64_t> count_at(const partition::Snapshot& view, uint32_t restatement) {
  if (view.header.changes.last() <= restatement) return view.header.change_count;
  return view.change_log.count_at(restatement);
}

}  // namespace

ChangesFound read_from_change_logs(Pass& pass, const PaneSet& set, ChangesWanted wanted,
                                   const partition::TableDef& table,
                                   std::span<const partition::Snapshot> views, SeriesByRequest& known) {
  ChangesFound found;
  const LoggedRows none{.types = types_of(table.schema), .dimensions = set.dimensions};
  const auto added = std::make_shared<LoggedRows>(none);
  const auto removed = std::make_shared<LoggedRows>(none);
  SeriesChanges series{added, removed, none, none, false};
  const TimeRange needed{pass.range.begin - set.reach, pass.range.end};
  for (const partition::Snapshot& view : views) {
    found.last = std::max(found.last, view.header.changes.last());
    const std::optional<uint64_t> after = count_at(view, wanted.after);
    const std::optional<uint64_t> through = count_at(view, wanted.through);
    std::optional<partition::ChangedRows> changed;
    if (after && through) changed = view.change_log.after(*after, needed, &set.dimensions);
    if (!changed) {
      for (const partition::Change& change : view.header.changes.after(wanted.after, wanted.through))
        found.marked.add(change.times);
      continue;
    }
    for (const TimeRange times : changed->marked) found.marked.add(times);
    // The records before and after such a change join different states of a colocated dimension.
    for (const partition::LoggedChanges& entry : wanted.removed ? changed->removing : changed->logged)
      found.stamp.is_mixed |= entry.count <= *through && entry.dimension != 0;
    for (partition::LoggedChanges& entry : changed->logged)
      (entry.count <= *through ? *added : series.added_later).entries.push_back(std::move(entry));
    for (const partition::LoggedChanges& entry : changed->removing)
      (entry.count <= *through ? *removed : series.removed_later).entries.push_back(removals_of(entry));
  }
  found.marked = reached_from(found.marked, set.reach).within(pass.range);
  pass.logged = wanted.removed ? removed : added;
  if (set.reach == 0us) return found;
  std::shared_ptr<const SeriesChanges>& shared = known[{set.id, pass.range, wanted.after, wanted.through}];
  if (!shared) shared = std::make_shared<SeriesChanges>(std::move(series));
  pass.series = shared;
  pass.logged = wanted.removed ? shared->removed : shared->added;
  return found;
}

}  // namespace millrace::window
