#include "cluster_sim/results.h"

namespace millrace::simulation {
namespace {

using Join = ViewSpec::Join;

// One version of `districts`: whether it has each change that a sighting may or may not count. It leaves open
// those that it does not list.
using Version = std::map<const Timing*, bool>;

// Works out what each record may have given to one sighting.
class Reckoning {
 public:
  Reckoning(const Model& model, const Sighting& sighting, const ViewSpec& view, Version version = {})
      : model_(model),
        version_(std::move(version)),
        sighting_(sighting),
        view_(view),
        rollup_(model.lowest_rollup(view)),
        start_(view.start_of(sighting.end)) {}

  // By group, before HAVING. It may leave out the groups that a part of a window does not show.
  std::map<int32_t, Bounds> bounds() const {
    std::map<int32_t, Bounds> bounds;
    const Timestamp kept_from = view_.is_ad_hoc ? model_.kept_from(sighting_.seen_at) : kBeginningOfTime;
    for (const auto& [key, history] : model_.readings.within({start_, sighting_.end})) {
      if (view_.by_meter && !sighting_.is_whole && !sighting_.rows.contains(group_of(key, 0))) continue;
      Choice loads = loads_of(key, history);
      if (loads.values.empty()) continue;
      const Choice found = joined_to(key);
      const Choice groups = groups_of(key, found);
      if (view_.is_of_rows) loads = values_of_row(loads, found);
      loads.may_lack |= !groups.is_sure() || (key.time < kept_from && !loads.is_sure());
      for (const int32_t number : groups.values) {
        Bounds& group = bounds[number];
        if (!loads.is_sure()) {
          group.doubtful.push_back(loads);
        } else if (key.time < kept_from) {
          group.expiring.push_back(loads.values.front());
        } else {
          group.required = group.required.with(loads.values.front());
        }
      }
    }
    return bounds;
  }

  // The changes of `districts` that the window may or may not join, in the order in which they were sent.
  std::vector<const Timing*> doubtful_changes() const {
    std::vector<const Timing*> changes;
    for (const auto& [key, history] : model_.districts.within({.end = sighting_.end})) {
      for (const Ledger::Change& change : history) {
        if (counts(change) == Counts::kPerhaps && model_.districts.may_have_happened(key, change))
          changes.push_back(&change);
      }
    }
    std::ranges::sort(changes, {}, &Timing::sent_at);
    return changes;
  }

 private:
  enum class Counts : uint8_t { kNo, kPerhaps, kYes };

  Counts counts(const Timing& change) const {
    if (change.known_at <= sighting_.due ||
        (is_closed(sighting_.status) && change.known_before < sighting_.end))
      return Counts::kYes;
    return change.sent_at <= sighting_.seen_at ? Counts::kPerhaps : Counts::kNo;
  }

  // An erasure or a dimension's change is taken even for times whose windows stay as they are.
  // `time` is that of the window's record. It may be the predecessor that has changed.
  Counts counts_for_record(const Timing& change, Timestamp time,
                           std::optional<Timestamp> predecessor = {}) const {
    if (const auto has = version_.find(&change); has != version_.end())
      return has->second ? Counts::kYes : Counts::kNo;
    if (!model_.scenario().retention) return counts(change);
    // A window that is read for an earlier change has the later ones too, while its records are on disk.
    const bool reads_kept_records = rollup_ == nullptr && !view_.is_ad_hoc;
    if (predecessor.value_or(time) <
        (reads_kept_records ? model_.off_disk_before(change.sent_at) : model_.gone_before(change.sent_at)))
      return Counts::kNo;
    const bool is_on_rollup = rollup_ != nullptr && rollup_ != &view_;
    const Timestamp needed_from =
        is_on_rollup ? rollup_->needed_from(rollup_->end_after(time)) : start_ - view_.reach;
    const bool follows = needed_from >= model_.kept_from(std::min(change.promised_at, sighting_.seen_at));
    return std::min(counts(change), follows ? Counts::kYes : Counts::kPerhaps);
  }

  Counts counts_erasure(const Erasure& erasure, Timestamp time, std::optional<Timestamp> predecessor) const {
    // No change is computed for a window that has lost records, so it never loses only the stored ones.
    if (rollup_ == nullptr && !view_.is_ad_hoc &&
        start_ - view_.reach < model_.off_disk_before(erasure.sent_at))
      return Counts::kNo;
    if (predecessor) return counts_for_record(erasure, time, predecessor);
    if (rollup_ == nullptr || !view_.by_meter || rollup_->joins_groups)
      return counts_for_record(erasure, time);
    // A window without records that `before` cuts had no row of the key, and it gets none.
    if (rollup_ == &view_ && view_.total_divisor > 1 && erasure.before < sighting_.end)
      return counts_for_record(erasure, time);
    // A roll-up by the key loses the key's rows, and every view on it equals its query over that.
    return counts(erasure);
  }

  static Choice values_of(const Ledger& ledger, const Key& key, const Ledger::History& history, auto counts) {
    Choice choice{.may_lack = true};
    for (const Ledger::Change& change : history) {
      const Counts verdict = counts(change);
      if (verdict == Counts::kYes) choice = {};
      if (verdict == Counts::kNo || (verdict == Counts::kPerhaps && !ledger.may_have_happened(key, change)))
        continue;
      choice.may_lack |= change.state.is_deleted;
      if (!change.state.is_deleted) choice.add(change.value);
    }
    return choice;
  }

  // As the window's own record, or as the predecessor of its record at `successor`.
  Choice stored_loads(const Key& key, const Ledger::History& history,
                      std::optional<Timestamp> successor = {}) const {
    Choice loads =
        values_of(model_.readings, key, history, [&](const Timing& change) { return counts(change); });
    for (const Erasure& erasure : model_.erasures()) {
      if (!erasure.covers(key)) continue;
      const Counts verdict =
          successor ? counts_erasure(erasure, *successor, key.time) : counts_erasure(erasure, key.time, {});
      if (verdict == Counts::kYes) return {.may_lack = true};
      loads.may_lack |= verdict == Counts::kPerhaps;
    }
    return loads;
  }

  Choice previous_loads(const Key& key) const {
    Choice found{.may_lack = true};
    const auto& rows = model_.readings.rows_of(key.id);
    for (auto earlier = std::make_reverse_iterator(rows.lower_bound(key.time));
         earlier != rows.rend() && earlier->first >= key.time - view_.reach; ++earlier) {
      const Choice loads = stored_loads({earlier->first, key.id}, *earlier->second, key.time);
      for (const int32_t load : loads.values) found.add(load);
      found.may_lack = loads.may_lack;
      if (!found.may_lack) break;
    }
    return found;
  }

  Choice loads_of(const Key& key, const Ledger::History& history) const {
    const Choice stored = stored_loads(key, history);
    Choice loads{.may_lack = stored.may_lack};
    const auto add = [&](int32_t load) {
      loads.may_lack |= load < view_.load_min;
      if (load >= view_.load_min) loads.add(load);
    };
    if (view_.previous == Join::kNone) {
      std::ranges::for_each(stored.values, add);
      return loads;
    }
    const Choice previous = previous_loads(key);
    loads.may_lack |= previous.may_lack && view_.previous == Join::kInner;
    for (const int32_t load : stored.values) {
      for (const int32_t before : previous.values) add(ViewSpec::paired_load(load, before));
      if (previous.may_lack && view_.previous == Join::kLeft) add(ViewSpec::paired_load(load, std::nullopt));
    }
    return loads;
  }

  // Adds the values that the row in force may have had. Returns whether there surely was one.
  bool look_up(const Ledger& dimension, const Key& key, Choice& found) const {
    if (key.id == ViewSpec::kUnjoined) return false;
    const auto& rows = dimension.rows_of(key.id);
    const auto later = view_.joins_right ? rows.lower_bound(key.time) : rows.upper_bound(key.time);
    for (auto next = std::make_reverse_iterator(later); next != rows.rend(); ++next) {
      const Choice row = values_of(dimension, {next->first, key.id}, *next->second,
                                   [&](const Timing& change) { return counts_for_record(change, key.time); });
      for (const int32_t value : row.values) found.add(value);
      if (!row.may_lack) return true;
    }
    return false;
  }

  // An erasure restarts the meter's row at `before`, so a record of that very time has none just before it.
  Counts loses_row_before(const Key& key) const {
    Counts verdict = Counts::kNo;
    for (const Erasure& erasure : model_.erasures()) {
      if (view_.joins_right && erasure.meter == key.id && erasure.before == key.time)
        verdict = std::max(verdict, counts_for_record(erasure, key.time));
    }
    return verdict;
  }

  Choice joined(const Choice& ids, Timestamp time, const Ledger& dimension, Join join) const {
    Choice found{.may_lack = ids.may_lack};
    for (const int32_t id : ids.values) {
      const Counts is_erased = &dimension == &model_.wiring ? loses_row_before({time, id}) : Counts::kNo;
      if (is_erased != Counts::kYes && look_up(dimension, {time, id}, found) && is_erased == Counts::kNo)
        continue;
      found.may_lack |= join == Join::kInner;
      if (join == Join::kLeft) found.add(ViewSpec::kUnjoined);
    }
    return found;
  }

  Choice joined_to(const Key& key) const {
    Choice found = view_.wiring == Join::kNone ? Choice{{key.id % Scenario::kFeeders}}
                                               : joined({{key.id}}, key.time, model_.wiring, view_.wiring);
    if (view_.districts != Join::kNone) found = joined(found, key.time, model_.districts, view_.districts);
    return found;
  }

  static Choice values_of_row(const Choice& loads, const Choice& found) {
    Choice values{.may_lack = loads.may_lack};
    for (const int32_t load : loads.values) {
      for (const int32_t value : found.values) values.add(ViewSpec::row_value(load, value));
    }
    return values;
  }

  // A view by meter ignores the value that the record is joined to.
  int32_t group_of(const Key& key, int32_t joined_value) const {
    const int32_t own = view_.is_of_rows ? ViewSpec::record_number(key.time, key.id) : key.id;
    const int32_t group = view_.by_meter ? own : joined_value;
    return view_.joins_groups ? group % 2 : group;
  }

  Choice groups_of(const Key& key, const Choice& found) const {
    Choice groups{.may_lack = found.may_lack};
    for (const int32_t value : found.values) groups.add(group_of(key, value));
    return groups;
  }

  const Model& model_;
  Version version_;
  const Sighting& sighting_;
  const ViewSpec& view_;
  const ViewSpec* rollup_;
  Timestamp start_;
};

std::string show(const WindowRows& rows) {
  std::string text;
  for (const auto& [group, totals] : rows) text += fmt::format(" {}:{}", group, totals.show());
  return text.empty() ? " nothing" : text;
}

std::string fault_by_query(const Model& model, const Sighting& sighting, const ViewSpec& view,
                           Version version = {}) {
  std::map<int32_t, Bounds> groups = Reckoning(model, sighting, view, std::move(version)).bounds();
  for (const int32_t group : std::views::keys(sighting.rows)) groups.try_emplace(group);
  // A group may be left out of a full top if it has no more than this.
  std::optional<int64_t> least_total;
  if (sighting.rows.size() == view.rows_max)
    least_total = std::ranges::min(std::views::values(sighting.rows), {}, &Totals::total).total;
  for (const auto& [group, bounds] : groups) {
    const auto admits = [&](const Totals& row) {
      return sighting.rows.size() <= view.rows_max.value_or(SIZE_MAX) && row.count >= view.count_min &&
             row.total % view.total_divisor == 0 &&
             bounds.admits(row, view.aggregates != ViewSpec::Aggregates::kSums);
    };
    const auto row = sighting.rows.find(group);
    if (row != sighting.rows.end() ? admits(row->second)
                                   : !sighting.is_whole || bounds.required.total <= least_total ||
                                         bounds.admits_no_row(view.count_min, view.total_divisor))
      continue;
    return fmt::format("the {} window of {} ending at {}, {} at {} ms, has{}, but group {} must count {}",
                       name_of(sighting.status), view.name, simulation::show(sighting.end),
                       sighting.is_read ? "read" : "held", sighting.seen_at.elapsed / 1ms,
                       show(sighting.rows), group, bounds.show());
  }
  return "";
}

// Whether the window is right for one version of `districts`. Each version has all the changes that were
// known when its last one was sent, none that were sent later, and any of those that were under way.
bool joins_one_version(const Model& model, const Sighting& sighting, const ViewSpec& view) {
  // A change whose outcome never came is under way for good. Further ones are left open.
  constexpr size_t kUnderWayMax = 6;
  const std::vector<const Timing*> changes = Reckoning(model, sighting, view).doubtful_changes();
  for (size_t sent = changes.size() + 1; sent-- > 0;) {
    Version version;
    std::vector<const Timing*> under_way;
    for (size_t i = 0; i < changes.size(); ++i) {
      if (i + 1 >= sent || changes[i]->known_at < changes[sent - 1]->sent_at) {
        version[changes[i]] = i < sent;
      } else if (under_way.size() < kUnderWayMax) {
        under_way.push_back(changes[i]);
      }
    }
    if (!fault_by_query(model, sighting, view, version).empty()) continue;
    for (size_t chosen = 0; chosen < size_t{1} << under_way.size(); ++chosen) {
      for (size_t i = 0; i < under_way.size(); ++i) version[under_way[i]] = (chosen >> i & 1) != 0;
      if (fault_by_query(model, sighting, view, version).empty()) return true;
    }
  }
  return false;
}

}  // namespace

void add_row(WindowRows& rows, const Batch& batch, size_t row) {
  const int32_t group = batch.columns[2].as<int32_t>()[row];
  const Totals totals{batch.columns[3].as<int64_t>()[row], batch.columns[4].as<int64_t>()[row],
                      batch.columns[5].as<int32_t>()[row]};
  require(rows.emplace(group, totals).second, "a window has group {} twice", group);
}

std::string fault_of(const Model& model, const Sighting& sighting) {
  const ViewSpec& view = *sighting.view;
  const auto replaced = model.replacements.find(view.name);
  if (replaced == model.replacements.end() || replaced->second.sent_at > sighting.seen_at)
    return fault_by_query(model, sighting, view);
  std::string fault = fault_by_query(model, sighting, view.replacement());
  // A receiver keeps the old query's rows of a window until its records change.
  const bool must_be_new = sighting.is_read && replaced->second.known_at <= sighting.due;
  if (fault.empty() || must_be_new) return fault;
  const std::string old_fault = fault_by_query(model, sighting, view);
  return old_fault.empty() ? "" : fmt::format("{}; and by its former query, {}", fault, old_fault);
}

std::string fault_of(const Model& model, const ViewSpec& view, const Windows& copy, Timestamp end,
                     Moment due) {
  const auto held = copy.find(end);
  return fault_of(model, {&view, end, window::Status::kFinal,
                          held == copy.end() ? WindowRows() : held->second, due, model.now()});
}

void judge(const Model& model, const Sighting& sighting) {
  const ViewSpec& view = *sighting.view;
  const bool is_owed =
      view.is_ad_hoc || view.start_of(sighting.end) >= model.shown_from(view, sighting.owed_at);
  if (sighting.rows.empty() && !is_owed) return;
  const std::string fault = fault_of(model, sighting);
  require(fault.empty(), "{}", fault);
  // A saved window stays as it is once retention has cut into it, whatever changes afterwards.
  if (view.districts == Join::kNone || !sighting.is_whole || sighting.status == window::Status::kIncomplete ||
      view.needed_from(sighting.end) < model.kept_from(sighting.seen_at))
    return;
  require(joins_one_version(model, sighting, view) ||
              (view.new_load_min && joins_one_version(model, sighting, view.replacement())),
          "the {} window of {} ending at {}, {} at {} ms, has{}, which no one version of districts gives",
          name_of(sighting.status), view.name, simulation::show(sighting.end),
          sighting.is_read ? "read" : "held", sighting.seen_at.elapsed / 1ms, show(sighting.rows));
}

}  // namespace millrace::simulation
