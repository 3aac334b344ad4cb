#include "cluster_sim/ledger.h"

#include <spdlog/spdlog.h>

#include "column/builder.h"

namespace millrace::simulation {

using partition::Outcome;

Batch batch_of(const partition::TableDef& table, std::span<const Row> rows) {
  BatchBuilder batch(types_of(table.schema));
  for (const Row& row : rows) {
    batch[0].add(row.key.id);
    batch[1].add(micros(row.key.time));
    batch[2].add(row.value);
    batch[3].add(row.version);
    if (table.valid_from) continue;
    batch[4].add(row.key.id % Scenario::kFeeders);
    batch[5].add_string(note_of(row.key));
  }
  for (size_t added = 6; added < table.schema.size(); ++added) batch[added].add_nulls(rows.size());
  return batch.view();
}

std::vector<Row> rows_in(std::span<const Batch> batches) {
  std::vector<Row> rows;
  for (const Batch& batch : batches) {
    for (size_t row = 0; row < batch.rows; ++row) {
      rows.push_back({{timestamp(batch.columns[1].as<int64_t>()[row]), batch.columns[0].as<int32_t>()[row]},
                      batch.columns[2].as<int32_t>()[row],
                      batch.columns[3].as<int32_t>()[row]});
    }
  }
  return rows;
}

std::string note_of(const Key& key) {
  return fmt::format("<key {} {}>", key.id, show(floor_to(key.time, Scenario::kErasureGrain)));
}

std::string Ledger::show(const Key& key) const {
  return fmt::format("{} {} at {} in {}", table_.id, key.id, simulation::show(key.time), table_.name);
}

Ledger::History& Ledger::history_of(const Key& key) {
  History& history = keys_[key];
  by_id_.at(key.id)[key.time] = &history;
  return history;
}

Ledger::Change* Ledger::find(const Key& key, State state) {
  const auto history = keys_.find(key);
  if (history == keys_.end()) return nullptr;
  const auto change = std::ranges::find(history->second, state, &Change::state);
  return change == history->second.end() ? nullptr : &*change;
}

bool Ledger::offer(const Row& row, bool may_be_late) {
  if (keys_.contains(row.key)) return false;
  history_of(row.key).push_back({{timeline_.now()}, {row.version}, row.value, may_be_late});
  return true;
}

Row Ledger::offer_next_version(const Key& key, int32_t value) {
  History& history = history_of(key);
  const int32_t version = history.empty() ? 1 : history.back().state.version + 1;
  history.push_back({{timeline_.now()}, {version}, value});
  return {key, value, version};
}

std::optional<Row> Ledger::offer_again(const Key& key, bool is_older) {
  for (Change& change : std::views::reverse(history_of(key))) {
    if (change.state.is_deleted || std::exchange(is_older, false)) continue;
    ++change.tries;
    return Row{key, change.value, change.state.version};
  }
  return std::nullopt;
}

void Ledger::offer_deletion(const Key& key, int32_t version) {
  const State state{version, true};
  if (Change* earlier = find(key, state)) {
    ++earlier->tries;
    return;
  }
  History& history = history_of(key);
  history.insert(std::ranges::upper_bound(history, state, {}, &Change::state), {{timeline_.now()}, state});
}

void Ledger::withdraw(const Key& key, State state) {
  Change& change = *find(key, state);
  require(--change.tries > 0 || change.known_at == kNever, "{} was changed by a statement that denied it",
          show(key));
}

Ledger::State Ledger::known_state(const Key& key, Moment at) const {
  if (const auto history = keys_.find(key); history != keys_.end()) {
    for (const Change& change : std::views::reverse(history->second)) {
      if (change.known_at <= at) return change.state;
    }
  }
  return {};
}

std::optional<Row> Ledger::answered_near(Timestamp time, bool saved) const {
  const auto found = keys_.lower_bound({time});
  if (found == keys_.end()) return std::nullopt;
  const Change& first = found->second.front();
  if (first.known_at == kNever && (saved || !first.was_late)) return std::nullopt;
  return Row{found->first, first.value};
}

std::optional<Timestamp> Ledger::newest_time() const {
  for (const auto& [key, history] : std::views::reverse(keys_)) {
    if (history.back().known_at != kNever && !history.back().state.is_deleted && !may_have_vanished(key))
      return key.time;
  }
  return std::nullopt;
}

bool Ledger::may_be_erased(const Key& key) const {
  return table_.is_by_meter() && std::ranges::any_of(timeline_.erasures(), [&](const Erasure& erasure) {
           return erasure.covers(key) && erasure.sent_at != kNever;
         });
}

bool Ledger::is_erased(const Key& key, Moment by) const {
  return table_.is_by_meter() && std::ranges::any_of(timeline_.erasures(), [&](const Erasure& erasure) {
           return erasure.covers(key) && erasure.known_at <= by;
         });
}

bool Ledger::stays_late(const Key& key, const Change& change) const {
  const auto [least, greatest] = timeline_.lateness_since(change.sent_at);
  return least == greatest && !table_.is_dimension && !restated_.contains(key.time);
}

bool Ledger::may_have_happened(const Key& key, const Change& change) const {
  return change.tries > 0 && !(change.was_late && stays_late(key, change)) && !is_erased(key, change.sent_at);
}

void Ledger::note_known(const Key& key, Change& change) const {
  if (change.known_at != kNever) return;
  if (!may_have_happened(key, change))
    require(false, "version {} of {} was not saved, and is in the table", change.state.version, show(key));
  timeline_.note_known(change);
  if (!change.may_be_late) change.known_before = key.time;
  const Duration lateness = timeline_.lateness_since(change.sent_at).second;
  if (lateness != Duration::max() && !table_.is_dimension && !restated_.contains(key.time))
    change.known_before = std::min(change.known_before, key.time + lateness);
}

bool Ledger::allows(const Row& row, const Change& change, Outcome outcome, Moment sent_at) const {
  if (outcome == Outcome::kExpired) return row.key.time < kept_from();
  if (outcome == Outcome::kErased) return may_be_erased(row.key);
  if (is_erased(row.key, sent_at)) return false;
  const auto may_be_followed = [&](bool by_deletion) {
    return std::ranges::any_of(keys_.at(row.key), [&](const Change& later) {
      return later.state > change.state && later.state.is_deleted == by_deletion && later.tries > 0;
    });
  };
  if (outcome == Outcome::kSuperseded) return has_versions() && may_be_followed(false);
  if (row.value != change.value) return outcome == Outcome::kConflict;
  const State before = known_state(row.key, sent_at);
  switch (outcome) {
    case Outcome::kSaved:
      return before < change.state;
    case Outcome::kCorrected:
      return before < change.state && row.version > 1;
    case Outcome::kDuplicate:
      return before <= change.state;
    case Outcome::kConflict:
      return may_be_followed(true) || (!has_versions() && may_be_followed(false));
    case Outcome::kLate:
      return change.may_be_late && timeline_.may_be_closed(row.key.time, sent_at) && before < change.state &&
             (change.known_at == kNever || !stays_late(row.key, change));
    default:
      return false;
  }
}

void Ledger::on_outcome(const Row& row, Outcome outcome, Moment sent_at) {
  if (spdlog::should_log(spdlog::level::debug)) {
    spdlog::debug("version {} of {}, with {}, sent at {} ms: {}", row.version, show(row.key), row.value,
                  sent_at.elapsed / 1ms, name_of(outcome));
  }
  if (outcome == Outcome::kUnacknowledged) return;
  if (row.key.time >= Scenario::kFuture) {
    return require(outcome == Outcome::kFuture, "{} is from the future, and got the outcome {}",
                   show(row.key), name_of(outcome));
  }
  Change& change = *find(row.key, {row.version});
  if (!allows(row, change, outcome, sent_at)) {
    require(false, "version {} of {} got the outcome {}, after version {}", row.version, show(row.key),
            name_of(outcome), known_state(row.key, sent_at).version);
  }
  if (outcome == Outcome::kSaved || outcome == Outcome::kCorrected || outcome == Outcome::kDuplicate)
    note_known(row.key, change);
  change.was_late |= outcome == Outcome::kLate;
}

void Ledger::note_promised(const Key& key, State state) {
  Moment& promised_at = find(key, state)->promised_at;
  promised_at = std::min(promised_at, timeline_.now());
}

void Ledger::on_edit(const Key& key, int32_t version, State after, bool was_found, Moment sent_at) {
  if (was_found) {
    require(known_state(key, sent_at) <= State{version} && !is_erased(key, sent_at),
            "an edit found version {} of {}, which was gone", version, show(key));
    return note_known(key, *find(key, after));
  }
  withdraw(key, after);
  const auto is_later = [&](const Change& other) { return other.state > State{version} && other.tries > 0; };
  require(may_have_vanished(key) || std::ranges::any_of(keys_.at(key), is_later),
          "an edit missed version {} of {}", version, show(key));
}

void Ledger::on_refusal(const Key& key, State after, Moment sent_at) {
  require(key.time < kept_from() || timeline_.may_be_closed(key.time, sent_at),
          "an edit of {} was refused, though its time is open", show(key));
  withdraw(key, after);
}

void Ledger::check_scan(std::span<const Row> rows, Timestamp from, Moment began, Moment erased_by,
                        Moment copied_by) {
  std::set<Key> seen;
  for (const Row& row : rows) {
    const auto check = [&](bool holds, std::string_view fault) {
      if (!holds) require(false, "a query returned version {} of {}{}", row.version, show(row.key), fault);
    };
    check(seen.insert(row.key).second, ", and the key twice");
    check(!is_erased(row.key, std::max(began, erased_by)), ", which was erased");
    // The row that was in force starts again where an erasure ends. The views show whether it is the right
    // one.
    if (table_.is_dimension && row.version == -1 && may_be_erased({row.key.time - 1us, row.key.id})) continue;
    Change* change = find(row.key, {row.version});
    check(change != nullptr && change->value == row.value && row.key.time >= from,
          ", which it should not have");
    check(known_state(row.key, began) <= change->state, ", which was gone");
    if (!only_copy_may_have(row, began, copied_by)) note_known(row.key, *change);
  }
  for (auto& [key, history] : std::ranges::subrange(keys_.lower_bound({from}), keys_.end())) {
    if (seen.contains(key) || may_have_vanished(key)) continue;
    const State before = known_state(key, began);
    if (before.version == 0 || before.is_deleted) continue;
    auto deletions = history | std::views::filter([&](const Change& change) {
                       return change.state > before && change.state.is_deleted && change.tries > 0;
                     });
    require(!deletions.empty(), "a query missed {}, which was saved before it began", show(key));
    if (std::ranges::distance(deletions) == 1) note_known(key, deletions.front());
  }
  last_seen_ = std::move(seen);
}

void Ledger::close() {
  for (auto& [key, history] : keys_) {
    const bool is_stored = last_seen_.contains(key);
    if (!is_stored && may_have_vanished(key)) continue;
    for (Change& change : std::views::reverse(history)) {
      // Whichever deletion was made, the last stands for it.
      if (!is_stored && change.state.is_deleted && change.tries > 0) timeline_.note_known(change);
      if (change.known_at != kNever) break;
      if (change.tries > 0 && change.may_be_late && restated_.contains(key.time))
        unrestated_[{key, change.state}] = change.sent_at;
      change.tries = 0;
    }
  }
}

void Ledger::rewind(Moment earliest, Moment latest) {
  for (const auto& [key, state] : std::views::keys(unrestated_)) {
    if (!state.is_deleted && only_copy_may_have({.key = key, .version = state.version}, earliest, latest))
      find(key, state)->tries = 1;
  }
  for (Change& change : keys_ | std::views::values | std::views::join) {
    if (change.known_at > earliest) static_cast<Timing&>(change) = {change.sent_at};
    if (change.promised_at > earliest) change.promised_at = kNever;
  }
}

void Ledger::begin_restatement(TimeRange period) {
  restated_ = period;
  restatement_ = {timeline_.now()};
  for (const auto& [key, history] : within(period)) {
    if (history.front().was_late) to_restate_.push_back(key);
  }
}

bool Ledger::only_copy_may_have(const Row& row, Moment began, Moment ended) const {
  const auto sent = unrestated_.find({row.key, {row.version}});
  return sent != unrestated_.end() && sent->second < std::min(ended, restatement_.known_at) &&
         restatement_.sent_at < ended && began < restatement_.known_at;
}

void Ledger::end_restatement() {
  timeline_.note_known(restatement_);
  for (const Key& key : std::exchange(to_restate_, {})) {
    if (!may_have_vanished(key)) note_known(key, keys_.at(key).front());
  }
}

}  // namespace millrace::simulation
