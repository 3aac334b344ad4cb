#include "partition/replica/eraser.h"

#include <spdlog/spdlog.h>

#include "lsm/erasure.h"
#include "lsm/rows/logged_rows.h"
#include "partition/replica/leader.h"

namespace millrace::partition {
namespace {

// Every manifest has a tree's rules, so beyond this many an erasure waits for the sweep.
constexpr size_t kRulesMax = 128 << 10;

Batch latest_receipts(const lsm::Snapshot& records, size_t count_max) {
  const Batch all = lsm::receipts_of(records);
  Rows rows = sorted_rows(all, std::array{SortKey{lsm::receipt_shape().time, true}});
  std::erase_if(rows,
                [&](uint32_t row) { return lsm::RuleTerms::of(all, row).times.begin > kBeginningOfTime; });
  rows.resize(std::min(rows.size(), count_max));
  return all.take(rows);
}

}  // namespace

Eraser::Eraser(TableContext& context, Leader& leader, Store& store)
    : context_(context),
      leader_(leader),
      store_(store),
      columns_(lsm::rules_of(store.records().disk_snapshot()).shape().key),
      erased_(context.table->erasure_secret),
      erasing_(erased_),
      charge_(context.runtime.memory()),
      turn_(context.runtime, 1) {
  if (!columns_.empty()) tasks_.spawn(read_receipts());
}

Task<> Eraser::read_receipts() {
  waiting_.emplace();
  const Semaphore::Permit turn = co_await turn_.acquire();
  for (;; co_await sleep(context_.runtime, 100ms)) {
    try {
      erased_ = co_await offload(context_.runtime, Priority::kIntake,
                                 [keys = erased_, records = store_.records().disk_snapshot()] mutable {
                                   keys.add(lsm::receipts_of(records));
                                   return std::move(keys);
                                 });
      break;
    } catch (const Error& error) {
      spdlog::warn("cannot read which keys {} has erased: {}", context_.table->name, error.message());
      waiting_.emplace();
    }
  }
  charge_.set(erased_.memory_bytes());
  std::vector<Part> parts = std::move(waiting_.value());
  waiting_.reset();
  for (Part& part : parts) leader_.submit(std::move(part));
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
  for (const uint32_t row : take(covered(erased_, part)).rows)
    part.write->outcomes.of_rows[row] = partition::Outcome::kErased;
  take(covered(erasing_, part));
}

Future<Eraser::Outcome> Eraser::start(ErasureCommand::Action action) {
  const Future<Outcome> outcome(context_.runtime);
  tasks_.spawn(run(std::move(action), outcome));
  return outcome;
}

Task<> Eraser::run(ErasureCommand::Action action, Future<Outcome> outcome) {
  const auto otherwise = on_release([outcome] { outcome.set(std::nullopt); });
  try {
    Batch receipts;
    if (const auto* read = std::get_if<ErasureCommand::Read>(&action);
        read != nullptr && read->receipts_max > 0) {
      receipts = co_await offload(
          context_.runtime, Priority::kScan,
          std::bind_front(latest_receipts, store_.records().disk_snapshot(), read->receipts_max));
    }
    co_await std::visit(
        [this]<class Kind>(Kind kind) -> Task<> {
          if constexpr (!std::is_same_v<Kind, ErasureCommand::Read>) {
            const Semaphore::Permit turn = co_await turn_.acquire();
            co_await carry_out(std::move(kind));
          }
          co_return;
        },
        std::move(action));
    outcome.set(ErasureCommand::Answer{store_.header().erasures, std::move(receipts)});
  } catch (const Error& error) {
    // Another replica may be able to read its files.
    if (!error.is(sqlstate::kDamaged) && !error.is(sqlstate::kIo)) outcome.set(std::unexpected(error));
  }
}

Task<> Eraser::log(std::function<void(DraftEntry&)> fill) { co_await leader_.propose_alone(std::move(fill)); }

bool Eraser::is_sweeping() const { return store_.records().is_sweeping() || store_.aside().is_sweeping(); }

Task<> Eraser::carry_out(ErasureCommand::Erase erase) {
  const TablePtr table = context_.table;
  const Batch receipts = lsm::receipts_for(rules_for(*table, erase, {.end = erase.before}));
  // A request that comes again must spare what has been saved since.
  if (std::ranges::all_of(lsm::consecutive(receipts.rows),
                          [&](size_t row) { return erased_.has(receipts, row); }))
    co_return;
  if (is_sweeping() && lsm::rules_of(store_.records().disk_snapshot()).rows().rows > kRulesMax)
    throw Error(sqlstate::kBusy, "earlier erasures are being swept");

  columns_ = erase.columns;
  began_at_ = context_.runtime.now();
  const bool reads_later_rows = erase.is_whole() || table->valid_from;
  erasing_.add(reads_later_rows ? lsm::receipts_for(rules_for(*table, erase, {})) : receipts);
  const auto until_done = on_release([&] { erasing_ = lsm::ErasedKeys(table->erasure_secret); });
  if (leader_.last_proposed() != 0 || table->colocate_with != 0) co_await log([](DraftEntry& /*empty*/) {});

  ErasurePlan plan = co_await offload(
      context_.runtime, Priority::kScan,
      [table, erase, records = store_.records().snapshot(), needed_from = leader_.needed_by_views_from()] {
        return plan_erasure(*table, records, erase, needed_from);
      });
  if (plan.restarted.rows > 0) co_await add_rows(plan.restarted);
  const lsm::ErasureRules rules = plan.records.rules;
  co_await log([&](DraftEntry& draft) { add_to(draft, erase, std::move(plan)); });
  erased_.add(lsm::receipts_for(rules));
  charge_.set(erased_.memory_bytes());
  if (!table->rollup && !table->valid_from)
    context_.runtime.metrics()["keys_erased_total"] += static_cast<int64_t>(erase.keys.rows);
}

Task<> Eraser::add_rows(Batch rows) {
  const Rows erased = erased_.among(lsm::project(rows, columns_), rows.columns[context_.table->event_time]);
  Rows others;
  std::ranges::set_difference(lsm::consecutive(rows.rows), erased, std::back_inserter(others));
  return log([this, added = rows.take(others)](DraftEntry& draft) {
    draft.entry.records = store_.records().correct(draft.position, added, {});
  });
}

void Eraser::add_to(DraftEntry& draft, const ErasureCommand::Erase& erase, ErasurePlan plan) {
  const TableDef& table = *context_.table;
  // Every flush writes the rules again, and scans must look for their rows.
  const size_t rules = lsm::rules_of(store_.records().disk_snapshot()).rows().rows;
  plan.records.begins_sweep = rules >= context_.scheduler.tuning().carried_rows_max / 2 && !is_sweeping();
  draft.entry.aside = lsm::encode_erasure(in_aside(table, plan.records, draft.header.last_aside_at + 1us));
  draft.entry.records = store_.records().erase(draft.position, std::move(plan.records));
  draft.late.add_erased(std::move(plan.removed), table.event_time, plan.marked, draft.header.cutoff,
                        draft.limits.expired_before);
  ErasureProgress& progress = draft.header.erasures;
  progress.last_rule = draft.position;
  progress.unpurged_since = std::min(progress.unpurged_since, erase.made_at);
}

Task<> Eraser::carry_out(ErasureCommand::Sweep /*sweep*/) {
  if (is_sweeping()) throw Error(sqlstate::kBusy, "an earlier sweep is still running");
  co_await log([this](DraftEntry& draft) {
    draft.entry.aside = draft.entry.records = store_.records().erase(draft.position, {.begins_sweep = true});
    draft.header.erasures.last_sweep = draft.position;
  });
}

Task<> Eraser::carry_out(ErasureCommand::NotePurged purged) {
  return log([purged](DraftEntry& draft) {
    ErasureProgress& progress = draft.header.erasures;
    if (purged.sweep <= progress.purged_through || purged.sweep > progress.last_sweep) return;
    progress.purged_through = purged.sweep;
    progress.unpurged_since = progress.last_rule > purged.sweep ? purged.at : kEndOfTime;
  });
}

Task<> Eraser::carry_out(ErasureCommand::Drop drop) {
  drop.keys.columns.push_back(Column::all_null({TypeId::kBigint}, drop.keys.rows));
  return log([this, drop](DraftEntry& draft) {
    lsm::Tree& records = store_.records();
    draft.entry.records =
        records.correct(draft.position, BatchBuilder(records.shape().types).view(), drop.keys);
    draft.header.dropped_below = std::max(draft.header.dropped_below, drop.below);
  });
}

}  // namespace millrace::partition
