#include "backup/node/later_erasures.h"

#include "backup/archive/files.h"
#include "column/flags.h"
#include "lsm/erasure.h"
#include "lsm/rows/logged_rows.h"
#include "partition/replica/aside.h"
#include "partition/replica/erasure_plan.h"
#include "window/definition/erasures.h"
#include "window/definition/marks.h"
#include "window/read/old_pages.h"

namespace millrace::backup {
namespace {

using lsm::RuleTerms;

// Turns receipts back into rules, as it meets their keys.
class RuleFinder {
 public:
  RuleFinder(const Batch& receipts, const partition::TableDef& table, std::vector<Type> key_types)
      : receipts_(receipts), erased_(table.erasure_secret), rules_(RuleTerms::after(std::move(key_types))) {
    erased_.add(receipts);
    for (uint32_t row = 0; row < receipts.rows; ++row)
      unmatched_.emplace(receipts.columns[0].as<Int128>()[row], row);
  }

  void search(const lsm::Snapshot& tree, Rows columns) {
    for (const std::unique_ptr<lsm::Cursor>& cursor :
         lsm::with_expired(tree).scan({.columns = std::move(columns)})) {
      while (!unmatched_.empty()) {
        const std::optional<Batch> keys = cursor->next();
        if (!keys) break;
        search(*keys);
      }
    }
  }

  Batch rules() const { return rules_.view(); }
  Batch unmatched() const {
    const auto rows = std::views::values(unmatched_);
    return receipts_.take(Rows(rows.begin(), rows.end()));
  }

 private:
  void search(const Batch& keys) {
    for (std::optional<uint32_t> last; const uint32_t row : erased_.with_known_tags(keys)) {
      if (last && lsm::compare_keys(keys, *last, keys, row) == 0) continue;
      const auto [first, end] = unmatched_.equal_range(erased_.digest_of(keys, last.emplace(row)));
      for (auto receipt = first; receipt != end; ++receipt)
        RuleTerms::of(receipts_, receipt->second).add_with_key(rules_, keys, row);
      unmatched_.erase(first, end);
    }
  }

  const Batch& receipts_;
  lsm::ErasedKeys erased_;
  std::multimap<Int128, uint32_t> unmatched_;  // By digest.
  BatchBuilder rules_;
};

// Those rules need no key.
Batch rules_of_texts(const Batch& receipts, const partition::TableDef& table) {
  const Batch terms = receipts.take(
      rows_where(receipts.rows, [&](size_t row) { return RuleTerms::of(receipts, row).names_arrivals(); }));
  Batch rules = partition::dummy_keys(table, terms.rows);
  std::ranges::copy(terms.columns | std::views::drop(1), std::back_inserter(rules.columns));
  return rules;
}

// With the errors of failed windows as an erasure leaves them.
Column heads_without_values(const Batch& records, Timestamp erased_before) {
  using window::SavedColumn;
  const Column& stored = records.columns[SavedColumn::kHead];
  ColumnBuilder heads(stored.type);
  for (size_t row = 0; row < records.rows; ++row) {
    window::Head head;
    if (records.columns[SavedColumn::kNumber].as<int64_t>()[row] >= window::kFirstHeadNumber &&
        records.columns[SavedColumn::kPage].as<int32_t>()[row] == 0)
      head = from_stored<window::Head>(Bytes::copy_of(stored.string(row)));
    if (head.error && head.window_start < erased_before) {
      head.error = window::without_values(*head.error);
      heads.add_string(to_stored(head).view());
    } else {
      heads.add_string(stored.string(row));
    }
  }
  return heads.view();
}

// The ends of the windows in which a key's row may have shares from both sides of an erasure. A restore
// copies only those that it cannot compute. After an erasure before the backup, the row has only the share
// that stays.
TimeRange cut_ends(const RuleTerms& erasure, bool is_in_backup, const LaterErasures& erasures) {
  const Timestamp before = erasure.times.end;
  const bool is_earlier =
      is_in_backup || (erasures.began_at < kEndOfTime && erasure.made_at < erasures.began_at);
  if (is_earlier || !window::kUsableTime.contains(before)) return lsm::kNoTime;
  return {before + 1us, window::first_whole_end(window::Windows(erasures.window.value()), before)};
}

}  // namespace

Batch receipts_to_apply(std::span<const Bytes> applied, std::span<const Bytes> later,
                        const LaterErasures& erasures) {
  lsm::ErasedKeys known(erasures.secret);
  lsm::Redating redating;
  for (const std::span<const Bytes> files : {applied, later}) {
    for (const Bytes& file : files) redating.add(from_archived<Batch>(file));
  }
  for (const Bytes& file : applied) known.add(redating.applied_to(from_archived<Batch>(file)));
  const bool is_for_windows = erasures.window.has_value();
  BatchBuilder found(lsm::receipt_shape().types);
  for (const Bytes& file : later) {
    const Batch receipts = redating.applied_to(from_archived<Batch>(file));
    for (size_t row = 0; row < receipts.rows; ++row) {
      const RuleTerms terms = RuleTerms::of(receipts, row);
      const bool is_known = known.has(receipts, row);
      if (is_for_windows ? terms.times.begin > kBeginningOfTime : is_known) continue;
      const auto add = [&](TimeRange times) {
        found[0].append(receipts.columns[0], row, row + 1);
        RuleTerms{times, terms.made_at}.add_to(found, 1);
      };
      if (!is_for_windows) {
        add(terms.times);
        continue;
      }
      // An erasure reaches the records first, so the backup may have its receipt and still have the windows.
      add({.end = terms.times.end + 1us});
      if (const TimeRange cut = cut_ends(terms, is_known, erasures); !window::is_empty(cut)) add(cut);
    }
    known.add(receipts);
  }
  return found.view();
}

Task<Batch> read_receipts(const Archive& archive, LaterErasures erasures) {
  std::vector<StoredFile> names = erasures.receipts;
  if (!names.empty() || !erasures.given.empty())
    names.insert(names.end(), erasures.applied.begin(), erasures.applied.end());
  std::vector<Bytes> files(names.size());
  co_await for_each_index(archive.runtime, names.size(), kCallsAtOnce, [&](size_t i) -> Task<> {
    files[i] = co_await read_file(archive.runtime, archive.store, names[i]);
  });
  co_return co_await offload(archive.runtime, Priority::kScan, [files = std::move(files), erasures] {
    std::vector<Bytes> later(files.begin(), files.begin() + std::ssize(erasures.receipts));
    for (const Batch& receipts : erasures.given) later.push_back(to_archived(receipts));
    return receipts_to_apply(std::span(files).subspan(erasures.receipts.size()), later, erasures);
  });
}

Batch receipts_for_dimension(const Batch& later, const lsm::Snapshot& table, const lsm::Snapshot& dimension,
                             lsm::Position attached_at) {
  const Batch all = lsm::receipts_of(table);
  const Batch since = all.take(
      rows_where(all.rows, [&](size_t row) { return RuleTerms::of(all, row).position > attached_at; }));
  return receipts_to_apply(std::array{to_stored(lsm::receipts_of(dimension))},
                           std::array{to_stored(since), to_stored(later)}, {});
}

ErasingEntries entries_for(const Batch& receipts, const partition::TableDef& table,
                           const partition::Snapshot& image, Timestamp began_at) {
  if (const lsm::Erasure invalid =
          partition::plan_for_invalid(table, image.aside, rules_of_texts(receipts, table));
      invalid.rows > 0)
    return {{{.aside = lsm::encode_erasure(invalid)}}};

  std::vector<Type> key_types;
  key_types.reserve(table.hash_key.size());
  for (const uint32_t column : table.hash_key) key_types.push_back(table.schema[column].type);
  const Batch own = receipts.take(rows_where(receipts.rows, [&](size_t row) {
    return !table.valid_from || RuleTerms::of(receipts, row).times.begin == kBeginningOfTime;
  }));
  RuleFinder finder(own, table, std::move(key_types));
  const lsm::ErasureShape shape = partition::erasure_shape(table, table.hash_key);
  finder.search(image.records, shape.key);
  finder.search(image.aside, partition::in_aside(table, shape).key);

  const lsm::ErasureRules rules(shape, finder.rules());
  // If the backup is the later one, it lacks the erasure by a loss or is of another cluster.
  const Rows since = rows_where(
      rules.rows().rows, [&](size_t row) { return RuleTerms::of(rules.rows(), row).made_at >= began_at; });
  const partition::LaterRows later(table, image.records, {shape, rules.rows().take(since)});
  if (later.rows.rows > 0)
    return {{{.records =
                  lsm::encode_corrections(BatchBuilder(types_of(table.schema)).view(), later.tombstones)}}};

  ErasingEntries all{.unmatched = finder.unmatched()};
  lsm::Erasure erasure{.rules = rules};
  if (table.valid_from) {
    partition::ErasurePlan plan = partition::plan_for_dimension(table, image.records, rules);
    if (plan.restarted.rows > 0)
      all.entries.push_back({.records = lsm::encode_corrections(plan.restarted, {})});
    erasure = std::move(plan.records);
  } else {
    if (!rules.empty()) erasure.touched = {TimeRange()};
    lsm::for_each_covered(image.records, rules, std::ranges::max(table.key) + 1,
                          [&](const Batch& rows) { erasure.rows += rows.rows; });
  }
  erasure.begins_sweep = true;
  all.entries.push_back({.records = lsm::encode_erasure(erasure),
                         .aside = lsm::encode_erasure(partition::in_aside(table, erasure, kEndOfTime))});
  return all;
}

partition::Entry entry_to_clear_aside(const partition::TableDef& table) {
  const Batch key = partition::dummy_keys(table, 1);
  BatchBuilder rule(RuleTerms::after(types_of(key)));
  RuleTerms::for_arrivals({}).add_with_key(rule, key, 0);
  const lsm::ErasureShape shape = partition::in_aside(table, partition::erasure_shape(table, table.hash_key));
  return {.records = lsm::encode_erasure({.begins_sweep = true}),
          .aside = lsm::encode_erasure(
              {.touched = {TimeRange()}, .rules = {shape, rule.view()}, .begins_sweep = true})};
}

Batch blanked(Batch records, const ErasedWindows& erased, const LaterErasures& erasures) {
  if (erased.end() == kBeginningOfTime) return records;
  const Rows rows =
      erased.among(lsm::project(records, erasures.columns), records.columns[window::SavedColumn::kWindowEnd]);
  for (Column& column : std::span(records.columns).subspan(window::SavedColumn::kFirstOfRow))
    column = lsm::with_nulls_at(std::move(column), rows);
  records.columns[window::SavedColumn::kHead] = heads_without_values(records, erased.end());
  if (!erasures.old_columns.empty()) {
    records.columns[window::SavedColumn::kHead] = window::heads_without_old_rows(
        records, erasures.old_columns, std::bind_front(&ErasedWindows::among, &erased));
  }
  return records;
}

}  // namespace millrace::backup
