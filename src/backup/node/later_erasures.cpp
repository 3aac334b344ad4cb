#include "backup/node/later_erasures.h"

#include "column/flags.h"
#include "lsm/erasure.h"
#include "lsm/rows/logged_rows.h"
#include "partition/replica/aside.h"
#include "partition/replica/erasure_plan.h"
#include "window/export/compaction.h"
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

}  // namespace

Batch receipts_to_apply(std::span<const Bytes> applied, std::span<const Bytes> later,
                        const LaterErasures& erasures) {
  lsm::ErasedKeys known(erasures.secret);
  for (const Bytes& file : applied) known.add(from_stored<Batch>(file));
  const std::optional<window::Windows> windows(erasures.window);
  BatchBuilder found(lsm::receipt_shape().types);
  for (const Bytes& file : later) {
    const auto receipts = from_stored<Batch>(file);
    for (size_t row = 0; row < receipts.rows; ++row) {
      RuleTerms terms = RuleTerms::of(receipts, row);
      const bool is_known = known.has(receipts, row);
      if (windows ? terms.times.begin > kBeginningOfTime : is_known) continue;
      // An erasure reaches the records first, so the backup may have its receipt and still have the windows.
      // But one that also counts later records may be restated already, and must stay.
      if (windows) {
        terms.times.end =
            is_known ? terms.times.end + 1us : window::first_end_after_erased(*windows, terms.times.end);
      }
      terms.position = 0;
      found[0].append(receipts.columns[0], row, row + 1);
      terms.add_to(found, 1);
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

ErasingEntries entries_for(const Batch& receipts, const partition::TableDef& table,
                           const partition::Snapshot& image) {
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

Batch blanked(Batch records, const lsm::ErasedKeys& erased, const LaterErasures& erasures) {
  if (erased.end() == kBeginningOfTime) return records;
  const Rows rows =
      erased.among(lsm::project(records, erasures.columns), records.columns[window::SavedColumn::kWindowEnd]);
  for (Column& column : std::span(records.columns).subspan(window::SavedColumn::kFirstOfRow))
    column = lsm::with_nulls_at(std::move(column), rows);
  if (!erasures.old_columns.empty()) {
    records.columns[window::SavedColumn::kHead] = window::heads_without_old_rows(
        records, erasures.old_columns, std::bind_front(&lsm::ErasedKeys::among, &erased));
  }
  return records;
}

}  // namespace millrace::backup
