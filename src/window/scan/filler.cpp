#include "window/scan/filler.h"

#include "base/exertion.h"
#include "expr/columns.h"
#include "window/definition/allowance.h"

namespace millrace::window {
namespace {

using expr::Accumulator;

constexpr size_t kPaneOverheadBytes = 512;

// One shard of one pane.
struct Part {
  PackedPane* packed;
  Rows cells;
};

// Taking some cells of a state that lists values is a pass over all its values. So small parts, which come
// last, are first taken together.
void pack_parts(std::span<Part> parts, const Batch& keys, std::span<const Accumulator* const> states,
                bool has_lists) {
  constexpr size_t kPassesMax = 4;
  size_t total = 0;
  for (const Part& part : parts) total += part.cells.size();
  const size_t enough = has_lists && parts.size() > kPassesMax ? total / kPassesMax : 0;
  std::vector<Accumulator> taken;
  for (size_t count = 0; !parts.empty(); parts = parts.subspan(count)) {
    Rows cells = std::move(parts[0].cells);
    if (cells.size() < enough) parts[0].cells = expr::all_rows(cells.size());
    for (count = 1; count < parts.size() && cells.size() < enough; ++count) {
      for (uint32_t& cell : parts[count].cells) cells.push_back(std::exchange(cell, cells.size()));
    }
    taken.clear();
    for (const Accumulator* state : states) taken.push_back(state->take(cells));
    if (PackedPane& packed = *parts[0].packed; count == 1) {
      packed = pack(packed.range, packed.records, keys.take(cells), taken);
      continue;
    }
    std::vector<const Accumulator*> theirs(taken.size());
    for (size_t i = 0; i < taken.size(); ++i) theirs[i] = &taken[i];
    pack_parts(parts.first(count), keys.take(cells), theirs, has_lists);
  }
}

}  // namespace

Filler::Cells::Cells(const CompiledPaneSet& set)
    : keys([&] {
        std::vector<Type> types = set.def.key_types();
        types.push_back(expr::kInteger);
        return types;
      }()) {
  branches.reserve(set.branches.size());
  for (const Branch& branch : set.branches) branches.push_back(branch.empty_states);
}

Filler::Filler(SharedCompiledPaneSet compiled_set, TimeRange range, Cuts cuts)
    : compiled_set_(std::move(compiled_set)), range_(range), timeline_(std::move(cuts)) {}

uint32_t Filler::pane_at(Timestamp time) {
  return range_.contains(time) ? timeline_.number_of(time) : kNoPane;
}

void Filler::add(const Page& page, Bitmap& rows, RowSpan branches) {
  if (is_slow_ || bug_ || !page.extent.overlaps(range_)) return;
  // What earlier records have left unused is no licence for one to take that long.
  const uint64_t earned = kUnitsGranted + kUnitsPerRecord * records_seen_;
  const uint64_t units_left = page.is_limited
                                  ? std::min(earned - std::min(units_, earned),
                                             64 * kUnitsGranted + kUnitsPerRecord * page.sheet.batch().rows)
                                  : INT64_MAX;
  const WorkLimit limit(units_left);
  try {
    select_and_add(page, rows, branches);
  } catch (const Interrupted& interrupted) {
    if (!interrupted.is_by(limit)) throw;
    is_slow_ = true;
  } catch (const std::logic_error& bug) {
    has_failed_ = true;
    bug_ = bug;
  }
  units_ += units_left - limit.units_left();
}

void Filler::select_and_add(const Page& page, Bitmap& rows, RowSpan branches) {
  bool are_filtered = false;
  try {
    if (!page.sheet.narrow(compiled_set_->filter, rows) || !page.sheet.narrow(compiled_set_->screen, rows))
      return;
    are_filtered = true;
  } catch (const Error&) {
    // The error must stay with its record's own windows. Views that can fail share only with those that have
    // the same filter, so with classes no one record is to blame.
    has_failed_ |= compiled_set_->classifier.has_value();
    if (has_failed_) return;
  }
  if (are_filtered && !compiled_set_->can_fail_after_filter) {
    try {
      add_filtered(page, rows, branches);
    } catch (const Error&) {
      has_failed_ = true;
    }
  } else {
    add_by_pane(page, rows, branches, are_filtered);
  }
  weigh();
}

void Filler::add_by_pane(const Page& page, const Bitmap& rows, RowSpan branches, bool are_filtered) {
  const Rows listed = rows.rows();
  const Column panes = panes_of(page, listed);
  boost::unordered_flat_map<uint32_t, size_t> places;
  std::vector<std::pair<uint32_t, Bitmap>> by_pane;
  for (size_t i = 0, place = 0; i < listed.size(); ++i) {
    const uint32_t pane = panes.as<uint32_t>()[i];
    if (i == 0 || by_pane[place].first != pane) place = places.try_emplace(pane, places.size()).first->second;
    if (place == by_pane.size())
      by_pane.emplace_back(pane, Bitmap()).second.assign_none(page.sheet.batch().rows);
    by_pane[place].second.add(listed[i]);
  }
  for (auto& [pane, some] : by_pane) {
    if (!wants(pane)) continue;
    try {
      if (!are_filtered && !page.sheet.narrow(compiled_set_->filter, some)) continue;
      if (pane < panes_.size() && panes_[pane].error) {
        count_records(pane, some.count());
      } else {
        add_filtered({page.sheet, timeline_[pane], page.event_time}, some, branches);
      }
    } catch (const Error& error) {
      count_records(pane, 1);
      if (!panes_[pane].error) panes_[pane].error = std::make_unique<Error>(error);
    }
  }
}

void Filler::add_filtered(const Page& page, Bitmap& rows, RowSpan branches) {
  if (branches[0] == 0) return add_to_branches(page, rows, branches);
  for (const uint32_t branch : branches) {
    Bitmap some = rows;
    if (page.sheet.narrow(compiled_set_->branches[branch].filter, some))
      add_to_branches(page, some, {&branch, 1});
  }
}

// The rows have passed the filter of the first of the branches.
void Filler::add_to_branches(const Page& page, const Bitmap& passed, RowSpan branches) {
  const CompiledPaneSet& set = *compiled_set_;
  expr::Worksheet& sheet = page.sheet;
  const size_t count = passed.count();
  work_ += count * (1 + set.operands.size());
  std::optional<Rows> rows = count == sheet.batch().rows ? std::nullopt : std::optional(passed.rows());
  Batch keys;
  const auto keep = [&](Rows some) {
    if (some.size() == keys.rows) return;
    keys = keys.take(some);
    rows = rows ? expr::gather(*rows, some) : std::move(some);
  };

  Column classes = set.classifier ? set.classifier->classify(sheet, rows) : Column();
  keys.rows = rows ? rows->size() : count;
  if (keys.rows == 0) return;
  keys.columns.reserve(set.keys.size() + 2);
  if (set.def.has_class_key()) keys.columns.push_back(std::move(classes));
  keys.columns.push_back(panes_of(page, rows));
  if (page.extent.begin < range_.begin || page.extent.end > range_.end) {
    keep(rows_where(
        keys.rows, [this, panes = keys.columns.back().as<uint32_t>()](size_t i) { return wants(panes[i]); }));
    if (keys.rows == 0) return;
  }
  if (branches[0] == 0) {
    const RowSpan panes = keys.columns.back().as<uint32_t>();
    const uint32_t usual = panes[panes.size() / 2];
    const Rows others = rows_where(panes.size(), [panes, usual](size_t i) { return panes[i] != usual; });
    count_records(usual, panes.size() - others.size());
    for (const uint32_t i : others) count_records(panes[i], 1);
  }
  Batch own = sheet.evaluate(set.keys, rows);
  keys.columns.insert(keys.columns.begin(), std::move_iterator(own.columns.begin()),
                      std::move_iterator(own.columns.end()));
  if (set.only.count > 1) keep(std::move(by_shard(set.def, keys, set.only.count)[set.only.index]));
  if (keys.rows == 0) return;

  work_ += keys.rows * 2 * (keys.columns.size() - 1);
  Rows found;
  const std::optional<Runs> runs = cells().keys.assign_by_runs(keys, found);
  for (const uint32_t branch : branches) {
    work_ += keys.rows * set.branches[branch].states.size();
    expr::Tally& states = cells_->branches[branch];
    states.grow(cells_->keys.size());
    const std::span filter = set.branches[branch].filter;
    if (filter.empty() || branch == branches[0]) {
      runs ? states.update_runs(sheet, *runs, rows) : states.update(sheet, found, rows);
      continue;
    }
    if (runs && found.empty()) runs->expand(found);
    const Rows some = flagged_rows(sheet.evaluate(filter[0].term, rows).values);
    states.update(sheet, expr::gather(found, some), rows ? expr::gather(*rows, some) : some);
  }
}

Column Filler::panes_of(const Page& page, expr::Selection rows) {
  const size_t count = rows ? rows->size() : page.sheet.batch().rows;
  Buffer panes;
  uint32_t* const numbers = panes.extend<uint32_t>(count);
  const std::span columns = page.sheet.batch().columns;
  // The extent may begin far from any record.
  const bool has_times = page.event_time < columns.size() && !columns[page.event_time].values.empty();
  const uint32_t first = timeline_.number_of(
      has_times ? timestamp(columns[page.event_time].as<int64_t>()[rows ? rows->front() : 0])
                : page.extent.begin);
  if (count == 1 || intersection(timeline_[first], page.extent) == page.extent) {
    std::fill_n(numbers, count, first);
  } else {
    const Column& times = columns[page.event_time];
    timeline_.find_numbers((rows ? times.take(*rows) : times).as<int64_t>(), numbers);
  }
  return {expr::kInteger, panes.share()};
}

void Filler::find_cells(const Batch& keys, Rows& found) { cells().keys.assign(keys, found); }

Accumulator& Filler::state(uint32_t branch, size_t place) {
  cells_->branches[branch].grow(cells_->keys.size());
  return cells_->branches[branch].grown(place);
}

void Filler::count_records(uint32_t pane, uint64_t records) {
  if (pane >= panes_.size()) panes_.resize(timeline_.size());
  pane_count_ += panes_[pane].records == 0 ? 1 : 0;
  panes_[pane].records += records;
}

void Filler::weigh() {
  cell_bytes_ = pane_count_ * kPaneOverheadBytes;
  if (!cells_) return;
  cell_bytes_ += cells_->keys.memory_bytes();
  for (const expr::Tally& states : cells_->branches) cell_bytes_ += states.memory_bytes();
}

std::vector<SplitPane> Filler::take_panes(uint32_t shard_count) {
  const CompiledPaneSet& set = *compiled_set_;
  Rows due;
  for (uint32_t pane = 0; pane < panes_.size(); ++pane) {
    if (panes_[pane].records > 0) due.push_back(pane);
  }
  std::ranges::sort(due, {}, [&](uint32_t pane) { return timeline_[pane].end; });
  std::vector<SplitPane> taken;
  taken.reserve(due.size());
  std::vector<Part> parts;
  // A scan that was cut short may have left cells in panes whose records it had yet to count.
  Rows first_part(timeline_.size(), kNoPane);
  for (const uint32_t pane : due) {
    const auto [records, error] = std::exchange(panes_[pane], {});
    taken.emplace_back(shard_count,
                       PackedPane{timeline_[pane], records, error ? std::optional(*error) : std::nullopt});
    if (error) continue;
    first_part[pane] = parts.size();
    for (PackedPane& packed : taken.back()) parts.push_back({&packed});
  }
  pane_count_ = 0;

  if (cells_ && !parts.empty()) {
    Batch keys = cells_->keys.keys();
    const Column panes = std::move(keys.columns.back());
    keys.columns.pop_back();
    const auto first_of = [firsts = first_part.data(), panes = panes.as<uint32_t>()](size_t cell) {
      return firsts[panes[cell]];
    };
    const Rows cells = rows_where(keys.rows, [first_of](size_t cell) { return first_of(cell) != kNoPane; });
    const Rows shards =
        shard_count > 1 ? shards_of(set.def, cells.size() < keys.rows ? keys.take(cells) : keys, shard_count)
                        : Rows(cells.size());
    for (size_t i = 0; i < cells.size(); ++i) parts[first_of(cells[i]) + shards[i]].cells.push_back(cells[i]);
    std::erase_if(parts, [](const Part& part) { return part.cells.empty(); });
    std::ranges::sort(parts, std::greater(), [](const Part& part) { return part.cells.size(); });
    std::vector<const Accumulator*> states(set.def.states.size());
    for (size_t branch = 0; branch < set.branches.size(); ++branch) {
      cells_->branches[branch].grow(keys.rows);
      for (size_t i = 0; const Accumulator& state : cells_->branches[branch].settle())
        states[set.branches[branch].places[i++]] = &state;
    }
    pack_parts(parts, keys, states, set.branches.back().kind != Branch::Kind::kMerged);
  }
  cells_.reset();
  weigh();
  return taken;
}

}  // namespace millrace::window
