#include "partition/replica/erasure_plan.h"

#include "column/flags.h"
#include "format/readers/invalid_key.h"
#include "lsm/erasure.h"
#include "lsm/rows/receipts.h"
#include "lsm/rows/tombstones.h"
#include "partition/replica/aside.h"
#include "partition/replica/mentions.h"

namespace millrace::partition {
namespace {

// The event loop goes through them, and every replica keeps them for a minute.
constexpr size_t kRemovedRowsMax = 64 << 10;
constexpr size_t kRemovedBytesMax = 8 << 20;
constexpr size_t kTouchedMax = 64;
constexpr size_t kMarkedMax = 8;
constexpr size_t kLaterRowsMax = 8 << 10;

// Covers any number of times with a few ranges.
class TimeCover {
 public:
  void add(int64_t time) {
    constexpr size_t kHeldMax = 1024;
    ranges_.push_back({{timestamp(time), timestamp(time + 1)}});
    if (ranges_.size() == kHeldMax) coalesce(ranges_, kTouchedMax);
  }
  void add(const Column& times) {
    for (const int64_t time : times.as<int64_t>()) add(time);
  }

  std::vector<TimeRange> ranges(size_t count_max) {
    coalesce(ranges_, count_max);
    const auto times = std::views::transform(ranges_, &Change::times);
    return {times.begin(), times.end()};
  }

 private:
  std::vector<Change> ranges_;
};

// Keeps rows until they are too many, and from then on only their times.
class RemovedRows {
 public:
  RemovedRows(std::span<const Type> types, uint32_t event_time, TimeCover& marked)
      : rows_(types), event_time_(event_time), marked_(marked) {}

  void add(const Batch& rows, TimeRange within) {
    const Rows some = lsm::rows_within(rows.columns[event_time_], within);
    if (is_full_) return marked_.add(rows.columns[event_time_].take(some));
    rows_.append(rows, some);
    if (rows_.size() > kRemovedRowsMax || rows_.memory_bytes() > kRemovedBytesMax) give_up();
  }

  void give_up() {
    is_full_ = true;
    marked_.add(rows_[event_time_].borrow());
    rows_.truncate(0);
  }

  BatchBuilder& rows() { return rows_; }

 private:
  BatchBuilder rows_;
  uint32_t event_time_;
  TimeCover& marked_;
  bool is_full_ = false;
};

Batch rule_rows(const Batch& keys, lsm::RuleTerms terms) {
  BatchBuilder rules(lsm::RuleTerms::after(types_of(keys)));
  for (size_t row = 0; row < keys.rows; ++row) terms.add_with_key(rules, keys, row);
  return rules.view();
}

// The same keys, in the same order, for all time.
lsm::ErasureRules timeless(const lsm::ErasureRules& rules) {
  return {rules.shape(), rule_rows(rules.keys(), {})};
}

// What is known of one key of a dimension.
struct DimensionKey {
  Timestamp before = kBeginningOfTime;
  Timestamp wholly_erased_at = kBeginningOfTime;
  std::optional<uint32_t> row_in_force;
};

// A row that starts again only stands in for the next customer's, so any version of that must replace it.
Column lowest_versions(const Column& versions) {
  const int lowest = versions.type.id == TypeId::kTimestamp ? 0 : -1;
  ColumnBuilder lowered(versions.type);
  for (size_t row = 0; row < versions.size(); ++row) {
    versions.type.layout() == Layout::kInt64
        ? lowered.add(std::min<int64_t>(versions.as<int64_t>()[row], lowest))
        : lowered.add(std::min<int32_t>(versions.as<int32_t>()[row], lowest));
  }
  return lowered.view();
}

}  // namespace

lsm::ErasureShape erasure_shape(const TableDef& table, Rows key, std::optional<uint32_t> blanked_from) {
  return {std::move(key), table.event_time, std::nullopt, blanked_from, table.erasure_secret};
}

Batch dummy_keys(const TableDef& table, size_t count) {
  Batch keys{.rows = 1};
  for (const uint32_t column : table.hash_key) {
    const Type type = table.schema[column].type;
    ColumnBuilder zero(type);
    type.layout() == Layout::kString ? zero.add_string("0") : zero.add_null();
    keys.columns.emplace_back(zero.view()).nulls = {};
  }
  return keys.take(Rows(count, 0));
}

lsm::ErasureRules rules_for(const TableDef& table, const ErasureCommand::Erase& erase, TimeRange times) {
  return {erasure_shape(table, erase.columns, erase.blanked_from),
          rule_rows(erase.keys, {times, erase.made_at})};
}

LaterRows::LaterRows(const TableDef& table, const lsm::Snapshot& stored, const lsm::ErasureRules& rules) {
  BatchBuilder beyond(types_of(rules.rows()));
  for (size_t rule = 0; rule < rules.rows().rows; ++rule) {
    if (const lsm::RuleTerms terms = lsm::RuleTerms::of(rules.rows(), rule); terms.is_whole())
      lsm::RuleTerms{{.begin = terms.made_at}, terms.made_at}.add_with_key(beyond, rules.keys(), rule);
  }
  BatchBuilder found(types_of(table.schema));
  lsm::for_each_covered(stored, {rules.shape(), beyond.view()}, table.schema.size(), [&](const Batch& some) {
    if (found.size() < kLaterRowsMax && (found.size() == 0 || found.memory_bytes() < kRemovedBytesMax))
      found.append(some);
  });
  rows = found.view();
  tombstones = lsm::project(rows, lsm::Shape{.key = table.key, .time = table.event_time}.order());
  ColumnBuilder versions({TypeId::kBigint});
  for (size_t row = 0; row < rows.rows; ++row) versions.add(lsm::kNoVersion);
  tombstones.columns.push_back(versions.view());
}

ErasurePlan plan_erasure(const TableDef& table, const lsm::Snapshot& records,
                         const ErasureCommand::Erase& erase, Timestamp needed_from) {
  const TimeRange earlier{.end = erase.before};
  if (table.valid_from) return plan_for_dimension(table, records, rules_for(table, erase, earlier));
  if (erase.blanked_from) return {{.touched = {earlier}, .rules = rules_for(table, erase, earlier)}};

  const std::vector<Type> types = types_of(table.schema);
  ErasurePlan plan{{.rules = rules_for(table, erase, earlier)}};
  TimeCover touched;
  TimeCover marked;
  RemovedRows needed(types, table.event_time, marked);
  RemovedRows older(types, table.event_time, marked);
  const bool needs_rows = needed_from < kEndOfTime;
  if (!needs_rows) older.give_up();
  const size_t columns = needs_rows ? types.size() : std::ranges::max(table.key) + 1;
  lsm::for_each_covered(records, plan.records.rules, columns, [&](const Batch& rows) {
    const Column& times = rows.columns[table.event_time];
    plan.records.rows += rows.rows;
    touched.add(times);
    needed.add(rows, {.begin = needed_from});
    older.add(rows, {.end = needed_from});
  });
  plan.records.touched = touched.ranges(kTouchedMax);
  older.rows().append(needed.rows().view());
  plan.removed = older.rows().view();
  plan.marked = marked.ranges(kMarkedMax);
  return plan;
}

ErasurePlan plan_for_dimension(const TableDef& table, const lsm::Snapshot& rows,
                               const lsm::ErasureRules& asked) {
  std::map<size_t, DimensionKey> by_rule;
  for (size_t rule = 0; rule < asked.rows().rows; ++rule) {
    const lsm::RuleTerms terms = lsm::RuleTerms::of(asked.rows(), rule);
    DimensionKey& key = by_rule[asked.first_of(asked.keys(), rule)];
    key.before = std::max(key.before, terms.times.end);
    if (terms.is_whole()) key.wholly_erased_at = std::max(key.wholly_erased_at, terms.made_at);
  }
  BatchBuilder gathered(types_of(table.schema));
  lsm::for_each_covered(rows, timeless(asked), table.schema.size(),
                        [&](const Batch& some) { gathered.append(some); });
  const Batch stored = gathered.view();
  const Batch keys = lsm::project(stored, table.hash_key);
  const auto starts = stored.columns[table.event_time].as<int64_t>();
  Rows erased;
  for (uint32_t row = 0; row < stored.rows; ++row) {
    auto& [before, wholly_erased_at, in_force] = by_rule.at(asked.first_of(keys, row));
    const Timestamp start = timestamp(starts[row]);
    if (start < before) erased.push_back(row);
    if (start >= wholly_erased_at && start <= before && (!in_force || starts[*in_force] < starts[row]))
      in_force = row;
  }

  Rows restarted;
  ColumnBuilder new_starts({TypeId::kTimestamp});
  for (const auto& [rule, key] : by_rule) {
    if (!key.row_in_force || starts[*key.row_in_force] == micros(key.before)) continue;
    restarted.push_back(*key.row_in_force);
    new_starts.add(micros(key.before));
  }
  ErasurePlan plan{.records = {.rows = erased.size(), .rules = asked, .hidden = stored.take(erased)},
                   .restarted = stored.take(restarted)};
  if (!erased.empty()) plan.records.touched = {TimeRange()};
  // The partitions that join a small dimension learn of its changes from these.
  if (table.colocate_with == 0) {
    TimeCover changed;
    changed.add(plan.records.hidden.columns[table.event_time]);
    plan.marked = changed.ranges(kMarkedMax);
  }
  plan.restarted.columns[table.event_time] = new_starts.view();
  if (const std::optional<uint32_t> version = table.options.version_column)
    plan.restarted.columns[*version] = lowest_versions(plan.restarted.columns[*version]);
  return plan;
}

lsm::ErasureShape in_aside(const TableDef& table, const lsm::ErasureShape& of_records) {
  const lsm::Shape tree = aside_shape(table);
  const auto first_of_table = static_cast<uint32_t>(tree.types.size() - table.schema.size());
  lsm::ErasureShape shape{of_records.key, first_of_table + table.event_time, tree.time};
  for (uint32_t& column : shape.key) column += first_of_table;
  return shape;
}

lsm::Erasure in_aside(const TableDef& table, const lsm::Erasure& of_records, Timestamp set_aside_before) {
  const lsm::ErasureRules& rules = of_records.rules;
  if (rules.empty() || set_aside_before <= kBeginningOfTime + 1us)
    return {.begins_sweep = of_records.begins_sweep};
  BatchBuilder rows(types_of(rules.rows()));
  for (size_t row = 0; row < rules.rows().rows; ++row) {
    const lsm::RuleTerms terms = lsm::RuleTerms::of(rules.rows(), row);
    if (terms.times.begin > kBeginningOfTime) continue;
    lsm::RuleTerms{terms.is_whole() ? TimeRange() : terms.times, set_aside_before}.add_with_key(
        rows, rules.keys(), row);
  }
  return {
      0, {{.end = set_aside_before}}, {in_aside(table, rules.shape()), rows.view()}, of_records.begins_sweep};
}

TextRules rules_for_texts(const TableDef& table, const lsm::Snapshot& aside, Timestamp shown_from,
                          const ErasureCommand::EraseInvalid& command) {
  const Batch& keys = command.of.keys;
  const lsm::ErasedKeys hasher(table.erasure_secret);
  std::optional<Mentions> mentions;
  const auto mention_in = [&](const InvalidRow& row) -> std::optional<Mention> {
    if (!mentions) mentions.emplace(table, keys);
    if (row.key)
      return mentions->place_of(*row.key).transform([](uint32_t key) { return Mention{key, false}; });
    const bool is_last_part =
        !format::may_be_cut(row.raw) && command.causes_of_parts.contains(std::string(row.cause));
    return is_last_part ? Mention{.is_doubtful = false} : mentions->key_in(row.raw, row.cause);
  };

  TextRules found;
  std::set<int64_t> kept;  // A rule takes every row with its text.
  if (command.doubtful != DoubtfulRows::kErase) {
    for_each_invalid(table, aside, [&](const InvalidRow& row) {
      if (row.key || row.aside_at < shown_from) return;
      if (const std::optional<Mention> mention = mention_in(row); mention && mention->is_doubtful)
        kept.insert(hasher.text_digest(row.raw));
    });
    found.doubtful_rows = kept.size();
    if (command.doubtful == DoubtfulRows::kAsk) return found;
  }

  std::set<int64_t> digests;
  BatchBuilder rules(lsm::RuleTerms::after(types_of(keys)));
  for_each_invalid(table, aside, [&](const InvalidRow& row) {
    if (rules.size() == kInvalidRowsMax) return;
    const std::optional<Mention> mention = mention_in(row);
    if (!mention) return;
    const int64_t digest = hasher.text_digest(row.raw);
    if (mention->is_doubtful && kept.contains(digest)) return;
    if (command.spares_parts && !row.key && may_be_unmarked_part(row.cause) && format::may_be_cut(row.raw)) {
      found.causes_of_parts.emplace(row.cause);
    } else if (digests.insert(digest).second) {
      lsm::RuleTerms::for_text(digest).add_with_key(rules, keys, mention->key);
    }
  });
  found.rules = rules.view();
  return found;
}

lsm::Erasure plan_for_invalid(const TableDef& table, const lsm::Snapshot& aside, const Batch& text_rules) {
  if (text_rules.rows == 0) return {};
  std::map<int64_t, uint32_t> rule_of;
  for (uint32_t rule = 0; rule < text_rules.rows; ++rule)
    rule_of.emplace(lsm::RuleTerms::of(text_rules, rule).text_digest(), rule);
  const Batch keys = lsm::project(text_rules, lsm::consecutive(table.hash_key.size()));
  const lsm::ErasedKeys hasher(table.erasure_secret);
  BatchBuilder rules(types_of(text_rules));
  TimeCover touched;
  for_each_invalid(table, aside, [&](const InvalidRow& row) {
    if (rules.size() == kInvalidRowsMax) return;
    const auto rule = rule_of.find(hasher.text_digest(row.raw));
    if (rule == rule_of.end()) return;
    lsm::RuleTerms::for_arrivals({row.aside_at, row.aside_at + 1us}).add_with_key(rules, keys, rule->second);
    touched.add(micros(row.aside_at));
  });
  return {rules.size(),
          touched.ranges(kTouchedMax),
          {in_aside(table, erasure_shape(table, table.hash_key)), rules.view()}};
}

}  // namespace millrace::partition
