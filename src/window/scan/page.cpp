#include "window/scan/page.h"

#include "expr/columns.h"

namespace millrace::window {
namespace {

using expr::Formula;

// Testing one chosen row takes about as long as so many rows in place.
constexpr size_t kRowsPerTested = 3;
constexpr size_t kRowsPerCompared = 12;
constexpr size_t kRowsPerCoded = 2;
constexpr size_t kAlways = UINT32_MAX;

std::vector<Type> types_of(std::span<const Formula> formulas) {
  std::vector<Type> types;
  for (const Formula& formula : formulas) types.push_back(formula.expr().type);
  return types;
}

}  // namespace

void Coverage::extend(uint32_t least, uint32_t greatest) {
  if (numbers.empty()) first = least;
  if (least < first) numbers.insert(numbers.begin(), std::exchange(first, least) - least, kNone);
  if (greatest - first >= numbers.size()) numbers.resize(greatest - first + 1, kNone);
}

void Page::turn_to(const Buckets& buckets, uint32_t first_row, size_t rows) {
  ++number_;
  first_row_ = first_row;
  auto bucket = std::ranges::upper_bound(buckets.list, first_row, {}, &Buckets::Bucket::end_row);
  step_ = bucket->step;
  buckets_.clear();
  cells.resize(std::max(cells.size(), rows));
  uint32_t size = 0;
  for (; size < rows && bucket != buckets.list.end() && bucket->step == step_; ++bucket) {
    const uint32_t begin = std::exchange(size, std::min<size_t>(bucket->end_row - first_row, rows));
    buckets_.push_back({begin, size, bucket->combination});
    if (!buckets.sorted_by.empty()) std::fill(&cells[begin], cells.data() + size, bucket->combination);
  }
  buckets.turn_to(buckets.records_from(first_row, {cells.data(), size}), sheet);
  runs_.resize(buckets_.size() + 1);
}

bool Page::select_runs(const Coverage& coverage) {
  Run* next = runs_.data();
  Run last{0, 0, Coverage::kNone};
  for (const auto [begin, end, combination] : buckets_) {
    const uint32_t number = coverage[combination];
    *next = last;
    next += static_cast<int>(number != last.number) & static_cast<int>(last.number != Coverage::kNone);
    last = {number == last.number ? last.begin : begin, end, number};
  }
  if (last.number != Coverage::kNone) *next++ = last;
  run_count_ = next - runs_.data();
  if (run_count_ == 0) return false;
  rows.assign_none(size());
  for (const Run* run = runs_.data(); run != next; ++run) {
    const uint32_t begin = run->begin;
    while (run + 1 != next && run[1].begin == run->end) ++run;
    rows.add(begin, run->end);
  }
  return true;
}

RowTest::RowTest(Parity parity) : parity_(std::move(parity)) {
  const expr::Predicate* const only =
      parity_.is_odd && parity_.predicates.size() == 1 ? parity_.predicates.data() : nullptr;
  rows_per_wanted_ = only == nullptr                    ? kAlways
                     : !only->range                     ? kRowsPerTested
                     : only->operand.expr().is_column() ? kAlways
                                                        : kRowsPerCompared;
}

bool RowTest::narrow(Page& page) {
  const auto test_all = [&] {
    choose(page.sheet, parity_, passing_);
    passing_count_ = passing_.count();
  };
  if (!demand_.is_met(page, rows_per_wanted_, test_all)) {
    if (rows_per_wanted_ != kAlways) return page.sheet.narrow(parity_.predicates, page.rows);
    test_all();
  }
  if (passing_count_ == 0 || passing_count_ == page.size()) return passing_count_ > 0;
  page.rows.keep(passing_);
  return !page.rows.empty();
}

Grouping::Grouping(std::vector<Formula> keys) : formulas_(std::move(keys)), table_(types_of(formulas_)) {}

void Grouping::use_slots(const Buckets& buckets) {
  const Layout layout = formulas_[0].expr().type.layout();
  const Column* const stored = buckets.column_of(formulas_[0]);
  const bool has_few_strings =
      layout == Layout::kString && stored != nullptr && stored->strings.size() <= buckets.size() / 8;
  uses_slots_ = formulas_.size() == 1 && (layout == Layout::kInt32 || has_few_strings);
  if (has_few_strings) strings_ = stored->strings;
}

const uint32_t* Grouping::encode(Batch keys, Rows& storage) {
  if (!uses_slots_) {
    table_.assign(keys, storage);
    return storage.data();
  }
  const RowSpan slots = keys.columns[0].as<uint32_t>();
  const bool clashes = vectorized([slots] {
    uint32_t found = 0;
    for (const uint32_t slot : slots) found |= slot == kNull ? 1 : 0;
    return found != 0;
  });
  // Like any error in a shared task, this only sends its sets back to the records.
  if (clashes) throw Error(sqlstate::kOutOfRange, "the least integer has no code");
  const char* const nulls = expr::null_flags(keys.columns[0]);
  slots_ = nulls == nullptr ? std::move(keys.columns[0].values)
                            : expr::generate<uint32_t>(keys.rows, [slots, nulls](size_t row) {
                                return slots[row] | nulls[row] * kNull;
                              });
  return slots_.as<uint32_t>().data();
}

Rows Grouping::codes_in(expr::Worksheet& sheet) {
  Rows codes;
  table_.assign(sheet.evaluate(formulas_), codes);
  return codes;
}

const uint32_t* Grouping::codes_on(Page& page, RowSpan rows) {
  const auto encode_all = [&] { page_codes_ = encode(page.sheet.evaluate(formulas_), codes_); };
  if (demand_.is_met(page, uses_slots_ ? kRowsPerCompared : kRowsPerCoded, encode_all)) return page_codes_;
  const uint32_t* const some = encode(page.sheet.evaluate(formulas_, rows), page.strays);
  codes_.resize(page.size());
  for (size_t i = 0; i < rows.size(); ++i) codes_[rows[i]] = some[i];
  return codes_.data();
}

Column Grouping::decode(const Formula& key, RowSpan codes) {
  if (uses_slots_) {
    const Bytes nulls =
        expr::generate<uint8_t>(codes.size(), [codes](size_t i) { return codes[i] == kNull; });
    return {key.expr().type,
            expr::generate<uint32_t>(codes.size(),
                                     [codes](size_t i) { return codes[i] == kNull ? 0 : codes[i]; }),
            nulls.view().contains('\1') ? nulls : Bytes(), strings_};
  }
  if (keys_.rows != table_.size()) keys_ = table_.keys();
  return keys_.columns[std::ranges::find(formulas_, key) - formulas_.begin()].take(codes);
}

}  // namespace millrace::window
