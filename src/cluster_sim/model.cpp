#include "cluster_sim/model.h"

namespace millrace::simulation {
namespace {

using partition::Outcome;

std::string show(const Key& key) {
  return fmt::format("meter {} at {}", key.meter, simulation::show(key.time));
}

}  // namespace

std::string show(Timestamp time) {
  return fmt::format("{}", std::chrono::duration<double>(time - Scenario::kFirstEventTime).count());
}

bool Model::offer(const Reading& reading, bool may_be_late) {
  return records_.try_emplace(reading.key, Record{reading.load, may_be_late}).second;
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
  if (!record.saved_at) record.saved_at = ++moment_;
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
    return outcome == Outcome::kLate && record.may_be_late && (!record.saved_at || record.restating);
  };
  require(allowed(), "{} got the outcome {}{}", show(reading.key), name_of(outcome),
          record.saved_at ? ", and was saved before" : "");
  if (reading.load != record.load) return;
  if (outcome == Outcome::kSaved || outcome == Outcome::kDuplicate) note_saved(reading.key, record);
  record.late |= outcome == Outcome::kLate && !record.saved_at;
}

bool Model::begin_restatement(TimeRange period) {
  const std::ranges::subrange within(records_.lower_bound({period.begin}),
                                     records_.lower_bound({period.end}));
  if (std::ranges::any_of(within,
                          [](const auto& held) { return !held.second.saved_at && !held.second.late; })) {
    return false;
  }
  for (auto& [key, record] : within) record.restating = record.late;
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

void Model::close() { known_from_ = kept_from(); }

template <class Counts>
WindowRows Model::aggregate(const ViewSpec& view, Timestamp end, Counts counts) const {
  WindowRows rows;
  for (auto next = records_.lower_bound({end - view.size}); next != records_.lower_bound({end}); ++next) {
    const auto& [key, record] = *next;
    if (!counts(record) || record.load < view.load_min) continue;
    Totals& totals = rows[view.by_meter ? key.meter : Reading{key}.feeder()];
    totals = {totals.count + 1, totals.total + record.load, std::max(totals.top, record.load)};
  }
  std::erase_if(rows, [&](const auto& row) { return row.second.count < view.count_min; });
  return rows;
}

std::optional<WindowRows> Model::window(const ViewSpec& view, Timestamp end,
                                        WindowVersion window_version) const {
  for (auto next = records_.lower_bound({end - view.size}); next != records_.lower_bound({end}); ++next) {
    const auto& [key, record] = *next;
    if (key.time < known_from_ && !record.saved_at && !record.late) return std::nullopt;
  }
  return aggregate(view, end, [&](const Record& record) {
    return record.saved_at && (window_version == WindowVersion::kRestated || !record.restating);
  });
}

WindowRows Model::window_as_of(const ViewSpec& view, Timestamp end, Moment moment) const {
  return aggregate(view, end,
                   [&](const Record& record) { return record.saved_at && *record.saved_at <= moment; });
}

}  // namespace millrace::simulation
