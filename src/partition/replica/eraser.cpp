#include "partition/replica/eraser.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/finalized.h"
#include "column/flags.h"
#include "lsm/erasure.h"
#include "lsm/rows/logged_rows.h"
#include "partition/replica/colocated_leaders.h"
#include "partition/replica/colocated_store.h"

namespace millrace::partition {
namespace {

// Every manifest has a tree's rules, so beyond this many an erasure waits for the sweep.
constexpr size_t kRulesMax = 128 << 10;
constexpr Duration kRoomCheckInterval = 5ms;

// For one tree. Together, a node's rules then take half of the least memory that its trees are ever left.
size_t rule_bytes_max(const TableContext& context) {
  return context.runtime.memory().slices_bytes_max() / 16 / context.scheduler.trees();
}

// If the disk is full, an entry waits for both in the leader.
bool lacks_memory(const lsm::Scheduler& scheduler) {
  return !scheduler.has_room() && scheduler.has_disk_room();
}

// They give the date `right` to the rules that claim to have been made well after `now`.
Batch redating_rules(const TableDef& table, const lsm::Snapshot& records, Timestamp now, Timestamp right) {
  const Batch receipts = lsm::receipts_of(records);
  const Batch key = dummy_keys(table, 1);
  BatchBuilder rules(lsm::RuleTerms::after(types_of(key)));
  std::set<Timestamp> done;
  for (size_t row = 0; row < receipts.rows; ++row) {
    if (const lsm::RuleTerms rule = lsm::RuleTerms::of(receipts, row); rule.redates())
      done.insert(rule.made_at);
  }
  for (size_t row = 0; row < receipts.rows; ++row) {
    const lsm::RuleTerms rule = lsm::RuleTerms::of(receipts, row);
    if (earliest_date_of(rule, table) > now + ClusterTime::kLeapMin && done.insert(rule.made_at).second)
      lsm::RuleTerms::redating(rule.made_at, right).add_with_key(rules, key, 0);
  }
  return rules.view();
}

Batch latest_receipts(const lsm::Snapshot& records, size_t count_max) {
  Batch all = lsm::receipts_of(records);
  if (count_max == ErasureCommand::Read::kAll) return all;
  all = lsm::Redating(all).applied_to(all);
  Rows rows = sorted_rows(all, std::array{SortKey{lsm::receipt_shape().time, true}});
  std::erase_if(rows,
                [&](uint32_t row) { return lsm::RuleTerms::of(all, row).times.begin > kBeginningOfTime; });
  rows.resize(std::min(rows.size(), count_max));
  return all.take(rows);
}

// Of the rules through `position` that have no beginning, and of all texts.
Batch inherited_receipts(const lsm::Snapshot& records, lsm::Position position) {
  const Batch all = lsm::receipts_of(records);
  return lsm::Redating(all).applied_to(all).take(rows_where(all.rows, [&](size_t row) {
    const lsm::RuleTerms rule = lsm::RuleTerms::of(all, row);
    return rule.names_arrivals() || (rule.position <= position && rule.times.begin == kBeginningOfTime);
  }));
}

// 0.5.0 let a dimension store rows that its table's earlier receipts cover. Those rows must stay changeable.
Batch without_stored_keys(const Batch& receipts, const TableDef& dimension, const lsm::Snapshot& stored) {
  lsm::ErasedKeys erased(dimension.erasure_secret);
  erased.add(receipts);
  Rows columns = dimension.hash_key;
  columns.push_back(dimension.event_time);
  std::set<Int128> digests;
  for (const std::unique_ptr<lsm::Cursor>& cursor : stored.scan({.columns = columns})) {
    while (const std::optional<Batch> rows = cursor->next()) {
      if (rows->rows == 0) continue;
      const Batch keys = lsm::project(*rows, lsm::consecutive(dimension.hash_key.size()));
      for (const uint32_t row : erased.among(keys, rows->columns.back()))
        digests.insert(erased.digest_of(keys, row));
    }
  }
  return receipts.take(rows_where(receipts.rows, [&](size_t row) {
    return lsm::RuleTerms::of(receipts, row).names_arrivals() ||
           !digests.contains(receipts.columns[0].as<Int128>()[row]);
  }));
}

// The keys that a leader refuses, and those that must wait.
std::pair<DatedReceipts, lsm::ErasedKeys> in_force(const TableDef& table, const lsm::Snapshot& records,
                                                   lsm::Position purged_through, Timestamp now) {
  const Batch logged = lsm::receipts_of(records);
  const Batch receipts = lsm::Redating(logged).applied_to(logged);
  Rows erased;
  Rows lapsing;
  for (uint32_t row = 0; row < receipts.rows; ++row) {
    const lsm::RuleTerms rule = lsm::RuleTerms::of(receipts, row);
    const bool lies_ahead = !rule.names_arrivals() && rule.times.begin > kBeginningOfTime;
    if (rule.position > purged_through || (!lies_ahead && !table.rollup))
      (lies_ahead ? lapsing : erased).push_back(row);
    if (rule.position > purged_through && rule.times != lsm::RuleTerms::of(logged, row).times)
      lapsing.push_back(row);
  }
  std::pair both(DatedReceipts(table.erasure_secret), lsm::ErasedKeys{table.erasure_secret});
  both.first.add(receipts.take(erased), table, now);
  both.second.add(logged.take(lapsing));
  return both;
}

lsm::ErasureRules by_hash_key(const TableDef& table, const Batch& rules) {
  return {erasure_shape(table, table.hash_key), rules};
}

}  // namespace

Eraser::Eraser(TableContext& context, Leader& leader, Store& store, const ColocatedLeaders* through)
    : context_(context),
      leader_(leader),
      store_(store),
      columns_(context.table->rollup ? lsm::rules_of(store.records().disk_snapshot()).shape().key
                                     : context.table->hash_key),
      receipts_(context.table->erasure_secret),
      erasing_(context.table->erasure_secret),
      lapsing_(context.table->erasure_secret),
      through_(through),
      charge_(context.runtime.memory()),
      turn_(context.runtime, 1) {
  if (through_ != nullptr || !lsm::rules_of(store.records().disk_snapshot()).shape().key.empty())
    tasks_.spawn(begin());
}

Task<> Eraser::begin() {
  waiting_.emplace();
  const Semaphore::Permit turn = co_await turn_.acquire();
  co_await read_receipts();
  PartitionState mended = store_.header();
  mend_header(mended);
  if (mended != store_.header()) leader_.amend([this](PartitionState& header) { mend_header(header); });
  std::vector<Part> parts = std::move(waiting_.value());
  waiting_.reset();
  for (Part& part : parts) leader_.submit(std::move(part));
}

void Eraser::mend_header(PartitionState& header) const {
  ErasureProgress& progress = header.erasures;
  // 0.5.0 forgot a colocated dimension's header when it installed a snapshot.
  if (through_ != nullptr) {
    if (const std::optional<TimeRange> set_aside = lsm::with_expired(store_.aside().snapshot()).extent())
      header.last_aside_at = std::max(header.last_aside_at, set_aside->end - 1us);
    if (progress.is_purged() &&
        (!lsm::rules_of(store_.records().disk_snapshot()).empty() || !lapsing_.empty())) {
      progress.last_rule = store_.records().position();
      progress.unpurged_since = kBeginningOfTime;
    }
  }
  // That makes a VACUUM due.
  if (!lapsing_.empty()) progress.unpurged_since = kBeginningOfTime;
}

Task<Batch> Eraser::read_inherited() const {
  const ColocatedStore* own = through_ != nullptr ? through_->store().colocated(context_.table->id) : nullptr;
  if (own == nullptr) co_return {};
  const Batch receipts =
      co_await offload(context_.runtime, Priority::kIntake,
                       std::bind_front(inherited_receipts, through_->store().records().disk_snapshot(),
                                       own->attached.attached_at));
  if (receipts.rows == 0) co_return {};
  co_return co_await offload(context_.runtime, Priority::kIntake,
                             [receipts, table = context_.table, stored = store_.records().snapshot()] {
                               return without_stored_keys(receipts, *table, stored);
                             });
}

Task<> Eraser::read_receipts() {
  for (;; co_await sleep(context_.runtime, 100ms)) {
    try {
      const Batch inherited = co_await read_inherited();
      const ClusterTime time = context_.clock->time();
      const Timestamp now = time.is_sure() ? time.earliest : kEndOfTime;
      std::tie(receipts_, lapsing_) =
          co_await offload(context_.runtime, Priority::kIntake,
                           [table = context_.table, records = store_.records().disk_snapshot(),
                            purged = store_.header().erasures.purged_through, inherited, now] {
                             auto keys = in_force(*table, records, purged, now);
                             if (inherited.rows > 0) keys.first.add(inherited, *table, now);
                             return keys;
                           });
      break;
    } catch (const Error& error) {
      spdlog::warn("cannot read which keys {} has erased: {}", context_.table->name, error.message());
      if (waiting_) waiting_->clear();
    }
  }
  follow_secret();
  charge_.set(receipts_.erased.memory_bytes());
}

Task<> Eraser::read_receipts_again() {
  const Semaphore::Permit turn = co_await turn_.acquire();
  co_await read_receipts();
  is_reading_again_ = false;
}

void Eraser::follow_clock() {
  if (!wants_sweep_ && !store_.header().erasures.is_purged() && !context_.table->is_restoring &&
      is_sweep_due())
    tasks_.spawn(sweep_if_due());
  if (!store_.header().has_old_erasures() || context_.table->rollup) return;
  const ClusterTime time = context_.clock->time();
  // Clocks that are slow would make a right erasure look like that.
  const ClockReading& clock = context_.clock->reading();
  if (!time.is_sure() || clock.set_back > 0s || std::exchange(is_redating_, true)) return;
  tasks_.spawn(redate_old_rules(time.earliest));
}

Task<> Eraser::redate_old_rules(Timestamp now) {
  const Semaphore::Permit turn = co_await turn_.acquire();
  try {
    co_await redate(now, now, true);
  } catch (const Error& error) {
    spdlog::warn("cannot read when {} has erased keys: {}", context_.table->name, error.message());
  }
  is_redating_ = false;
}

Task<> Eraser::carry_out(ErasureCommand::Redate command, Answer& /*answer*/) {
  return redate(command.now, command.made_at, false);
}

Task<> Eraser::redate(Timestamp now, Timestamp made_at, bool ends_old_erasures) {
  const TablePtr table = context_.table;
  const Batch rules = co_await offload(context_.runtime, Priority::kScan,
                                       [table, records = store_.records().disk_snapshot(), now, made_at] {
                                         return redating_rules(*table, records, now, made_at);
                                       });
  co_await log([&](DraftEntry& draft) {
    ErasureProgress& progress = draft.header.erasures;
    if (ends_old_erasures) progress.exact_through = std::max(draft.position, progress.last_rule);
    if (rules.rows == 0) return;
    draft.entry.records = store_.records().erase(draft.position, {.rules = by_hash_key(*table, rules)});
    note_rule(draft, kBeginningOfTime);
  });
  // A dimension may have taken receipts over that its table has just dated again.
  if (rules.rows > 0 || through_ != nullptr) co_await read_receipts();
}

Task<> Eraser::sweep_if_due() {
  wants_sweep_ = true;
  const Semaphore::Permit turn = co_await turn_.acquire();
  if (is_sweep_due()) co_await log([this](DraftEntry& draft) { begin_sweep(draft); });
  wants_sweep_ = false;
}

// A table from before 0.5.0 gets its secret while it has leaders.
void Eraser::follow_secret() {
  for (lsm::ErasedKeys* keys : {&receipts_.erased, &receipts_.misdated, &erasing_, &lapsing_})
    keys->set_secret(context_.table->erasure_secret);
}

Rows Eraser::covered(const lsm::ErasedKeys& keys, const Part& part) const {
  Write& write = *part.write;
  if (write.earliest >= keys.end()) return {};
  const TableDef& table = *context_.table;
  const uint32_t first = write.rows.first_row(part.frame);
  auto series = std::views::filter(table.key, [&](uint32_t column) { return column != table.event_time; });
  const auto may_be_covered = [&, times = write.rows.times(), hashes = write.rows.hashes()](size_t row) {
    return keys.may_cover(hashes[row] ^ lsm::hash_of_time(times[row]), timestamp(times[row]));
  };
  if (std::ranges::equal(series, columns_) &&
      std::ranges::none_of(std::views::iota(size_t{first}, size_t{first} + part.packed().rows()),
                           may_be_covered))
    return {};

  const Rows wanted = lsm::union_of(Rows{table.event_time}, [sorted = columns_] mutable {
    std::ranges::sort(sorted);
    return sorted;
  }());
  const Batch rows = unpack_frames({&part.packed(), 1}, write.types, wanted);
  Rows found = keys.among(lsm::project(rows, columns_), rows.columns[table.event_time]);
  for (uint32_t& row : found) row += first;
  write.rows.must_repack |= !found.empty();
  return found;
}

void Eraser::screen(Part& part) {
  if (waiting_) [[unlikely]] {
    waiting_->push_back(part);
    part.rows = {};
    return;
  }
  const auto take = [&part](const Rows& rows) {
    if (rows.empty()) return Part();
    return part.split_off([&](uint32_t row) { return std::ranges::binary_search(rows, row); });
  };
  follow_secret();
  const Part erased = take(covered(receipts_.erased, part));
  const Part misdated = take(covered(receipts_.misdated, part));
  if (!erased.rows.empty() || !misdated.rows.empty()) {
    // If the clocks have been set since the receipts were read, the rows stay unacknowledged for now.
    if (const ClusterTime time = context_.clock->time(); receipts_.same_within.contains(time.earliest)) {
      for (const uint32_t row : erased.rows) part.write->outcomes.of_rows[row] = partition::Outcome::kErased;
      part.write->outcomes.meets_misdated_erasure |= !misdated.rows.empty() && time.is_sure();
    } else if (time.is_sure() && !std::exchange(is_reading_again_, true)) {
      tasks_.spawn(read_receipts_again());
    }
  }
  take(covered(erasing_, part));
  take(covered(lapsing_, part));
}

Future<Eraser::Outcome> Eraser::start(ErasureCommand::Action action) {
  const Future<Outcome> outcome(context_.runtime);
  tasks_.spawn(run(std::move(action), outcome));
  return outcome;
}

Task<> Eraser::run(ErasureCommand::Action action, Future<Outcome> outcome) {
  const auto otherwise = on_release([outcome] { outcome.set(std::nullopt); });
  try {
    Answer answer;
    co_await std::visit(
        [this, &answer]<class Kind>(Kind kind) -> Task<> {
          constexpr bool kIsSweep = std::is_same_v<Kind, ErasureCommand::Sweep>;
          sweeps_asked_for_ += kIsSweep ? 1 : 0;
          const auto until_done = on_release([this] { sweeps_asked_for_ -= kIsSweep ? 1 : 0; });
          std::optional<Semaphore::Permit> turn;
          if constexpr (!std::is_same_v<Kind, ErasureCommand::Read> &&
                        !std::is_same_v<Kind, ErasureCommand::Find>)
            turn.emplace(co_await turn_.acquire());
          constexpr bool kTakesMemory = std::is_same_v<Kind, ErasureCommand::Erase> ||
                                        std::is_same_v<Kind, ErasureCommand::Drop> ||
                                        std::is_same_v<Kind, ErasureCommand::EraseInvalid>;
          // It waits outside its turn, since it may take a sweep to make room, and a sweep may take long.
          while ((kTakesMemory && lacks_memory(context_.scheduler)) || (kIsSweep && is_sweeping())) {
            turn.reset();
            co_await sleep(context_.runtime, kRoomCheckInterval);
            turn.emplace(co_await turn_.acquire());
          }
          co_await carry_out(std::move(kind), answer);
        },
        std::move(action));
    answer.progress = store_.header().erasures;
    outcome.set(std::move(answer));
  } catch (const Error& error) {
    // Another replica may be able to read its files.
    if (!error.is(sqlstate::kDamaged) && !error.is(sqlstate::kIo)) outcome.set(std::unexpected(error));
  }
}

Task<> Eraser::log(std::function<void(DraftEntry&)> fill) { co_await leader_.propose_alone(std::move(fill)); }

bool Eraser::is_sweeping() const { return store_.records().is_sweeping() || store_.aside().is_sweeping(); }

// Every flush writes the rules again, scans must look for their rows, and they take the memory of new rows.
bool Eraser::is_sweep_due() const {
  const auto has_too_many = [this](const lsm::Snapshot& tree) {
    const lsm::ErasureRules& rules = lsm::rules_of(tree);
    return !rules.empty() && (rules.rows().rows >= context_.scheduler.tuning().carried_rows_max / 2 ||
                              rules.memory_bytes() > rule_bytes_max(context_));
  };
  return !is_sweeping() && sweeps_asked_for_ == 0 &&
         (has_too_many(store_.records().disk_snapshot()) || has_too_many(store_.aside().disk_snapshot()));
}

void Eraser::begin_sweep(DraftEntry& draft) {
  draft.entry.aside = draft.entry.records = store_.records().erase(draft.position, {.begins_sweep = true});
}

Task<> Eraser::carry_out(ErasureCommand::Read read, Answer& answer) const {
  if (read.receipts_max == 0) co_return;
  answer.receipts =
      co_await offload(context_.runtime, Priority::kScan,
                       std::bind_front(latest_receipts, store_.records().disk_snapshot(), read.receipts_max));
}

Task<> Eraser::carry_out(ErasureCommand::Find find, Answer& answer) const {
  const TimeRange found = co_await offload(
      context_.runtime, Priority::kScan,
      [table = context_.table, find, records = store_.records().snapshot()] {
        TimeRange times{kEndOfTime, kBeginningOfTime};
        lsm::for_each_covered(records, rules_for(*table, find.of, find.times), table->schema.size(),
                              [&](const Batch& rows) {
                                times = lsm::hull(times, lsm::extent_of(rows.columns[table->event_time]));
                              });
        return times;
      });
  answer.earliest = found.begin;
  answer.found_before = found.end;
}

Task<> Eraser::carry_out(ErasureCommand::EraseInvalid invalid, Answer& answer) {
  follow_secret();
  const TablePtr table = context_.table;
  const Timestamp made_at = invalid.of.made_at;
  for (uint64_t rows = kInvalidRowsMax; rows == kInvalidRowsMax; answer.rows += rows) {
    TextRules found = co_await offload(
        context_.runtime, Priority::kScan,
        [table, invalid, aside = store_.aside().snapshot(), shown_from = store_.header().aside_cutoff()] {
          return rules_for_texts(*table, aside, shown_from, invalid);
        });
    answer.doubtful_rows = found.doubtful_rows;
    answer.causes_of_parts.merge(found.causes_of_parts);
    const Batch texts = std::move(found.rules);
    if (texts.rows == 0) break;
    if (through_ == nullptr) {
      co_await log_texts(texts, made_at);
    } else {
      const Future<> logged(context_.runtime);
      Eraser& of_table = through_->eraser();
      of_table.tasks_.spawn(of_table.log_texts_of_dimension(texts, made_at, logged));
      co_await logged;
      refuse_texts(texts);
    }
    // One of them may have been set aside once more meanwhile.
    co_await log([](DraftEntry& /*empty*/) {});
    const lsm::Erasure erasure = co_await offload(
        context_.runtime, Priority::kScan,
        [table, texts, aside = store_.aside().snapshot()] { return plan_for_invalid(*table, aside, texts); });
    rows = erasure.rows;
    if (rows == 0) break;
    co_await log([&](DraftEntry& draft) {
      draft.entry.aside = lsm::encode_erasure(erasure);
      note_rule(draft, made_at);
    });
  }
}

Task<> Eraser::log_texts_of_dimension(Batch rules, Timestamp made_at, Future<> logged) {
  const Semaphore::Permit turn = co_await turn_.acquire();
  co_await log_texts(std::move(rules), made_at);
  logged.set();
}

Task<> Eraser::log_texts(Batch rules, Timestamp made_at) {
  co_await log([&](DraftEntry& draft) {
    draft.entry.records =
        store_.records().erase(draft.position, {.rules = by_hash_key(*context_.table, rules)});
    note_rule(draft, made_at);
  });
  refuse_texts(rules);
}

void Eraser::refuse_texts(const Batch& rules) {
  receipts_.erased.add(lsm::receipts_for(by_hash_key(*context_.table, rules)));
  charge_.set(receipts_.erased.memory_bytes());
}

Task<> Eraser::carry_out(ErasureCommand::Erase erase, Answer& answer) {
  follow_secret();
  const TablePtr table = context_.table;
  const lsm::ErasureRules rules = rules_for(*table, erase, {.end = erase.before});
  const Batch receipts = lsm::receipts_for(rules);
  // A request that comes again must spare what has been saved since.
  if (std::ranges::all_of(lsm::consecutive(receipts.rows),
                          [&](size_t row) { return receipts_.erased.has(receipts, row); }))
    co_return;
  if (is_sweeping() && lsm::rules_of(store_.records().disk_snapshot()).rows().rows > kRulesMax)
    throw Error(sqlstate::kBusy, "earlier erasures are being swept");

  columns_ = erase.columns;
  began_at_ = context_.runtime.now();
  const bool reads_later_rows = erase.is_whole() || table->valid_from;
  erasing_.add(reads_later_rows ? lsm::receipts_for(rules_for(*table, erase, {})) : receipts);
  const auto until_done = on_release([&] { erasing_ = lsm::ErasedKeys(table->erasure_secret); });
  if (leader_.last_proposed() != 0 || table->colocate_with != 0) co_await log([](DraftEntry& /*empty*/) {});

  answer.earliest = erase.is_whole() && !table->rollup ? co_await delete_later_rows(rules) : kEndOfTime;
  ErasurePlan plan = co_await offload(
      context_.runtime, Priority::kScan,
      [table, erase, records = store_.records().snapshot(), needed_from = leader_.needed_by_views_from()] {
        return plan_erasure(*table, records, erase, needed_from);
      });
  // 0.5.1 reads no entry that has both rows and a rule.
  if (plan.restarted.rows > 0 && !has_layout_8()) {
    co_await log([&](DraftEntry& draft) {
      draft.entry.records = restart(draft.position, std::exchange(plan.restarted, {}));
    });
  }
  answer.rows = plan.records.rows;
  if (!plan.records.touched.empty()) answer.earliest = plan.records.touched.front().begin;
  co_await log([&](DraftEntry& draft) { add_to(draft, erase, std::move(plan)); });
  receipts_.add(receipts, *table);
  charge_.set(receipts_.erased.memory_bytes());
  if (!table->rollup && !table->valid_from)
    context_.runtime.metrics()["keys_erased_total"] += static_cast<int64_t>(erase.keys.rows);
}

Task<Timestamp> Eraser::delete_later_rows(lsm::ErasureRules rules) {
  for (Timestamp earliest = kEndOfTime;;) {
    const TablePtr table = context_.table;
    const LaterRows later = co_await offload(
        context_.runtime, Priority::kScan,
        [table, rules, records = store_.records().snapshot()] { return LaterRows(*table, records, rules); });
    if (later.rows.rows == 0) co_return earliest;
    earliest = std::min(earliest, lsm::extent_of(later.rows.columns[table->event_time]).begin);
    co_await log([&](DraftEntry& draft) {
      lsm::Tree& records = store_.records();
      draft.entry.records =
          records.correct(draft.position, BatchBuilder(records.shape().types).view(), later.tombstones);
      draft.late.add_erased(later.rows, table->event_time, {}, draft.header.cutoff,
                            draft.limits.expired_before);
    });
  }
}

Bytes Eraser::restart(lsm::Position position, const Batch& rows) {
  if (rows.rows == 0) return {};
  const Rows erased =
      receipts_.erased.among(lsm::project(rows, columns_), rows.columns[context_.table->event_time]);
  Rows others;
  std::ranges::set_difference(lsm::consecutive(rows.rows), erased, std::back_inserter(others));
  return store_.records().correct(position, rows.take(others), {});
}

void Eraser::add_to(DraftEntry& draft, const ErasureCommand::Erase& erase, ErasurePlan plan) {
  const TableDef& table = *context_.table;
  plan.records.begins_sweep = is_sweep_due();
  draft.entry.aside = lsm::encode_erasure(in_aside(table, plan.records, draft.header.last_aside_at + 1us));
  // In one entry, or a next leader could change a row that has been copied and not yet erased.
  const Bytes restarted = restart(draft.position, plan.restarted);
  draft.entry.records =
      lsm::join_logged(restarted, store_.records().erase(draft.position, std::move(plan.records)));
  draft.late.add_erased(std::move(plan.removed), table.event_time, plan.marked, draft.header.cutoff,
                        draft.limits.expired_before);
  note_rule(draft, erase.made_at);
}

void Eraser::note_rule(DraftEntry& draft, Timestamp made_at) const {
  ErasureProgress& progress = draft.header.erasures;
  if (progress.exact_through >= progress.last_rule) progress.exact_through = draft.position;
  progress.last_rule = draft.position;
  progress.unpurged_since = std::min(progress.unpurged_since, made_at);
}

Task<> Eraser::carry_out(ErasureCommand::Sweep /*sweep*/, Answer& /*answer*/) {
  co_await log([this](DraftEntry& draft) {
    begin_sweep(draft);
    draft.header.erasures.last_sweep = draft.position;
  });
}

Task<> Eraser::carry_out(ErasureCommand::NotePurged purged, Answer& /*answer*/) {
  co_await log([purged](DraftEntry& draft) {
    ErasureProgress& progress = draft.header.erasures;
    progress.exact_through = std::max(progress.exact_through, purged.exact_through);
    if (purged.sweep <= progress.purged_through || purged.sweep > progress.last_sweep) return;
    progress.purged_through = purged.sweep;
    progress.unpurged_since = progress.last_rule > purged.sweep ? purged.at : kEndOfTime;
  });
  if (context_.table->rollup || !lapsing_.empty()) co_await read_receipts();
}

Task<> Eraser::carry_out(ErasureCommand::Drop drop, Answer& /*answer*/) {
  drop.keys.columns.push_back(Column::all_null({TypeId::kBigint}, drop.keys.rows));
  return log([this, drop](DraftEntry& draft) {
    lsm::Tree& records = store_.records();
    draft.entry.records =
        records.correct(draft.position, BatchBuilder(records.shape().types).view(), drop.keys);
    draft.header.dropped_below = std::max(draft.header.dropped_below, drop.below);
  });
}

}  // namespace millrace::partition
