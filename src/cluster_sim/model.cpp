#include "cluster_sim/model.h"

#include <spdlog/spdlog.h>
#include <numeric>

namespace millrace::simulation {
namespace {

using partition::Outcome;

std::string show(const Key& key) {
  return fmt::format("meter {} at {}", key.meter, simulation::show(key.time));
}

Totals with(const Totals& totals, int32_t load) {
  return {totals.count + 1, totals.total + load, std::max(totals.top, load)};
}

// The search is exhaustive. Where it would be long, only the limits are checked.
bool can_reach(const Totals& row, const Totals& counted, std::span<const int32_t> loads, int& steps_left) {
  if (counted.count == row.count) return counted == row;
  if (counted.count + std::ssize(loads) < row.count || counted.total > row.total || counted.top > row.top)
    return false;
  if (--steps_left < 0) return true;
  return can_reach(row, with(counted, loads.front()), loads.subspan(1), steps_left) ||
         can_reach(row, counted, loads.subspan(1), steps_left);
}

bool is_within(const Totals& row, const Totals& required, std::span<const int32_t> optional) {
  const Totals all = std::accumulate(optional.begin(), optional.end(), required, with);
  if (row.count < required.count || row.total > all.total || row.top > all.top) return false;
  int steps_left = 4000;
  return can_reach(row, required, optional, steps_left);
}

}  // namespace

bool Bounds::admits(const Totals& row) const {
  Totals kept = required;
  for (const int32_t load : std::views::reverse(expiring)) {
    if (is_within(row, kept, optional)) return true;
    kept = with(kept, load);
  }
  return is_within(row, kept, optional);
}

std::string show(Timestamp time) {
  return fmt::format("{}", std::chrono::duration<double>(time - Scenario::kFirstEventTime).count());
}

bool Model::offer(const Reading& reading, bool may_be_late) {
  return records_.try_emplace(reading.key, Record{reading.load, may_be_late, world_.elapsed()}).second;
}

std::optional<Reading> Model::answered_near(Timestamp time, bool saved) const {
  const auto found = records_.lower_bound({time});
  if (found == records_.end()) return std::nullopt;
  const auto& [key, record] = *found;
  if (!record.saved_at && (saved || !record.late)) return std::nullopt;
  return Reading{key, record.load};
}

void Model::note_saved(const Key& key, Record& record) {
  require(!record.late || record.restating, "{} was set aside as late, and is in the table", show(key));
  if (record.saved_at) return;
  record.saved_at = ++moment_;
  record.saved_before = record.may_be_late ? watermark_max_ : key.time;
  if (scenario_.allowed_lateness && !record.restating)
    record.saved_before = std::min(record.saved_before, key.time + *scenario_.allowed_lateness);
}

void Model::on_outcome(const Reading& reading, Outcome outcome) {
  if (reading.key.time >= Scenario::kFuture) {
    require(outcome == Outcome::kFuture || outcome == Outcome::kUnacknowledged,
            "{} is from the future, and got the outcome {}", show(reading.key), name_of(outcome));
    return;
  }
  Record& record = records_.at(reading.key);
  const auto allowed = [&] {
    if (outcome == Outcome::kUnacknowledged) return true;
    if (reading.key.time < kept_from()) return outcome != Outcome::kFuture;
    if (reading.load != record.load) return outcome == Outcome::kConflict;
    if (outcome == Outcome::kSaved || outcome == Outcome::kDuplicate) return true;
    const std::optional<Duration> lateness = scenario_.allowed_lateness;
    return outcome == Outcome::kLate && record.may_be_late && lateness &&
           reading.key.time + *lateness < watermark_max_ && (!record.saved_at || record.restating);
  };
  require(allowed(), "{} got the outcome {}{}", show(reading.key), name_of(outcome),
          record.saved_at ? ", and was saved before" : "");
  if (reading.load != record.load) return;
  if (outcome == Outcome::kSaved || outcome == Outcome::kDuplicate) note_saved(reading.key, record);
  record.late |= outcome == Outcome::kLate && !record.saved_at;
}

bool Model::begin_restatement(TimeRange period) {
  const std::ranges::subrange held_records(records_.lower_bound({period.begin}),
                                           records_.lower_bound({period.end}));
  if (std::ranges::any_of(held_records,
                          [](const auto& held) { return !held.second.saved_at && !held.second.late; })) {
    return false;
  }
  for (auto& [key, record] : held_records) {
    record.restating = record.late;
    if (record.late) record.possible_at = world_.elapsed();
  }
  return true;
}

void Model::end_restatement() {
  for (auto& [key, record] : records_) {
    if (record.restating) note_saved(key, record);
  }
}

void Model::check_scan(const std::vector<Reading>& rows, Timestamp from, Moment began) {
  std::set<Key> seen;
  for (const Reading& row : rows) {
    const auto found = records_.find(row.key);
    require(found != records_.end() && found->second.load == row.load && row.key.time >= from,
            "a query returned {}, which it should not have", show(row.key));
    require(seen.insert(row.key).second, "a query returned {} twice", show(row.key));
    note_saved(row.key, found->second);
  }
  for (auto next = records_.lower_bound({std::max(from, kept_from())}); next != records_.end(); ++next) {
    const auto& [key, record] = *next;
    require(!record.saved_at || *record.saved_at > began || seen.contains(key),
            "a query missed {}, which was saved before it began", show(key));
  }
}

void Model::note_created(const ViewSpec& view) {
  if (created_at_.try_emplace(view.name, world_.elapsed()).second) spdlog::debug("{} exists", view.name);
}

Timestamp Model::kept_from(const ViewSpec& view) const {
  if (!view.is_rollup) return kept_from();
  if (!view.source) return kBeginningOfTime;  // It is older than every record.
  // A stacked roll-up begins with what the table, or a roll-up under it, still had when it was created.
  const auto created = created_at_.find(view.name);
  Timestamp from = created == created_at_.end() ? kept_from() : scenario_.kept_from(created->second);
  for (std::optional<size_t> under = view.source; under; under = scenario_.views[*under].source) {
    if (scenario_.views[*under].is_rollup) from = std::min(from, kept_from(scenario_.views[*under]));
  }
  return from;
}

void Model::close() { known_from_ = kept_from(); }

std::optional<std::map<int32_t, Bounds>> Model::bounds(const ViewSpec& view, Timestamp end, bool is_closed,
                                                       std::optional<Moment> read_at,
                                                       Duration seen_at) const {
  std::map<int32_t, Bounds> groups;
  for (const auto& [key, record] : within({end - view.size, end})) {
    if (key.time < known_from_ && !record.saved_at && !record.late) return std::nullopt;
    if (!record.saved_at || record.load < view.load_min) continue;
    Bounds& group = groups[view.by_meter ? key.meter : Reading{key}.feeder()];
    if (view.is_ad_hoc && record.saved_at <= read_at && key.time < scenario_.kept_from(seen_at)) {
      group.expiring.push_back(record.load);
    } else if (record.saved_at <= read_at || (is_closed && record.saved_before < end)) {
      group.required = with(group.required, record.load);
    } else if (record.possible_at <= seen_at) {
      group.optional.push_back(record.load);
    }
  }
  return groups;
}

std::optional<WindowRows> Model::window(const ViewSpec& view, Timestamp end) const {
  const auto groups = bounds(view, end, true, moment_, Duration::max());
  if (!groups) return std::nullopt;
  WindowRows rows;
  for (const auto& [group, records] : *groups) {
    if (records.required.count >= view.count_min) rows[group] = records.required;
  }
  return rows;
}

bool Model::may_have_changed(const ViewSpec& view, Timestamp end) const {
  return std::ranges::any_of(within({end - view.size, end}), [&](const auto& held) {
    return held.second.saved_at && held.second.saved_before >= end;
  });
}

}  // namespace millrace::simulation
