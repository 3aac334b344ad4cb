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

// A wide slot is its own code if it is a whole number nearer to zero than this. Others follow
// Grouping::kNull.
constexpr int32_t kOwnCodeMax = 1 << 30;
// Those are worth it only if they lie this close together.
constexpr int32_t kOwnCodeSpreadMax = 1024;

// Grouping::kNull if it has none, as -0 has not.
template <class Slot>
[[gnu::always_inline]] inline uint32_t own_code(Slot slot) {
  const auto code = static_cast<int32_t>(slot > -kOwnCodeMax && slot < kOwnCodeMax ? slot : 0);
  return std::bit_cast<uint64_t>(static_cast<Slot>(code)) == std::bit_cast<uint64_t>(slot) ? code
                                                                                           : Grouping::kNull;
}

template <class Slot>
bool have_close_codes(const Column& sample) {
  int32_t least = INT32_MAX;
  int32_t greatest = INT32_MIN;
  for (size_t row = 0; row < sample.size(); ++row) {
    if (sample.is_null(row)) continue;
    const auto code = static_cast<int32_t>(own_code(sample.as<Slot>()[row]));
    least = std::min(least, code);
    greatest = std::max(greatest, code);
  }
  return least != INT32_MIN && int64_t{greatest} - least < kOwnCodeSpreadMax;
}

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

void Page::turn_to(const Buckets& buckets, uint32_t first_row, size_t rows, uint32_t event_time) {
  using Bucket = Buckets::Bucket;
  ++number_;
  first_row_ = first_row;
  const auto first = std::ranges::upper_bound(buckets.list, first_row, {}, &Bucket::end_row);
  auto last = std::ranges::upper_bound(buckets.list, first_row + rows, {}, &Bucket::end_row);
  if (last != buckets.list.end())
    last = last->step == first->step ? last + 1
                                     : std::ranges::lower_bound(first, last, last->step, {}, &Bucket::step);
  buckets_.clear();
  combinations_.clear();
  cells.resize(std::max(cells.size(), rows));
  uint32_t size = 0;
  for (const auto [end_row, step, combination] : std::span(first, last)) {
    if (size == rows) break;
    const uint32_t begin = std::exchange(size, std::min<size_t>(end_row - first_row, rows));
    buckets_.push_back({begin, size, combination, step});
    combinations_.push_back(combination);
    if (!buckets.sorted_by.empty()) std::fill(&cells[begin], cells.data() + size, combination);
  }
  reach_ = std::ranges::minmax(combinations_);
  extent_ = buckets.steps.empty() ? buckets.extent
                                  : hull(buckets.steps[first->step], buckets.steps[buckets_.back().step]);
  Batch placed;
  // If no set uses the times, any of a record's step will tell its pane.
  if (buckets_.back().step != first->step && std::ranges::count(buckets.columns, event_time) == 0) {
    Buffer times;
    int64_t* const slots = times.extend<int64_t>(size);
    for (const Run& own : buckets_)
      std::fill(slots + own.begin, slots + own.end, micros(buckets.steps[own.step].begin));
    placed.columns.resize(event_time);
    placed.columns.push_back({expr::kTimestamp, times.share()});
  }
  buckets.turn_to(buckets.records_from(first_row, {cells.data(), size}), sheet, std::move(placed));
  runs_.resize(buckets_.size() + 1);
}

bool Page::select_runs(const Coverage& coverage) {
  Run* next = runs_.data();
  Run last{0, 0, Coverage::kNone, 0};
  // A narrow coverage reaches few of the buckets of stragglers.
  reached_.assign_all(buckets_.size());
  reached_.keep_within<uint16_t>(combinations_, coverage.first, coverage.numbers.size() - 1);
  const Run* const buckets = buckets_.data();
  const uint32_t* const numbers = coverage.numbers.data();
  for (const uint32_t first = coverage.first; const uint32_t bucket : reached_.rows(listed_rows)) {
    const auto [begin, end, combination, step] = buckets[bucket];
    const uint32_t number = numbers[combination - first];
    const bool goes_on = ((number ^ last.number) | (step ^ last.step) | (begin ^ last.end)) == 0;
    *next = last;
    next += static_cast<int>(!goes_on) & static_cast<int>(last.number != Coverage::kNone);
    last = {goes_on ? last.begin : begin, end, number, step};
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

void Grouping::use_slots(const Buckets& buckets, const Batch& sample) {
  const Layout layout = formulas_[0].expr().type.layout();
  const Column* const stored = buckets.column_of(formulas_[0]);
  const bool has_few_strings =
      layout == Layout::kString && stored != nullptr && stored->strings.size() <= buckets.size() / 8;
  const bool has_small_numbers =
      sample.rows > 0 && ((layout == Layout::kInt64 && have_close_codes<int64_t>(sample.columns[0])) ||
                          (layout == Layout::kDouble && have_close_codes<double>(sample.columns[0])));
  uses_slots_ = formulas_.size() == 1 && (layout == Layout::kInt32 || has_few_strings || has_small_numbers);
  if (has_few_strings) strings_ = stored->strings;
}

template <class Slot>
void Grouping::encode_wide(const Column& key, Rows& codes) {
  if (codes.size() < key.size()) codes.resize(key.size());
  vectorized([slots = key.as<Slot>(), data = codes.data()] {
    uint32_t* __restrict const to = data;
    for (size_t row = 0; const Slot slot : slots) to[row++] = own_code(slot);
  });
  const Rows others = rows_where(key.size(), [all = codes.data()](size_t row) { return all[row] == kNull; });
  Rows groups;
  if (!others.empty()) table_.assign({{key.take(others)}, others.size()}, groups);
  for (size_t i = 0; i < others.size(); ++i) codes[others[i]] = kNull + 1 + groups[i];
  for (const uint32_t row : flagged_rows(key.nulls)) codes[row] = kNull;
}

template <class Slot>
Bytes Grouping::decode_wide(RowSpan codes) const {
  const Column others = table_.keys().columns[0];
  return expr::generate<Slot>(codes.size(), [codes, slots = others.as<Slot>()](size_t i) {
    const auto code = static_cast<int32_t>(codes[i]);
    return code > -kOwnCodeMax ? static_cast<Slot>(code)
           : codes[i] == kNull ? Slot()
                               : slots[codes[i] - kNull - 1];
  });
}

const uint32_t* Grouping::encode(Batch keys, Rows& storage) {
  if (!uses_slots_) {
    table_.assign(keys, storage);
    return storage.data();
  }
  if (const Column& key = keys.columns[0]; key.type.width() > sizeof(uint32_t)) {
    key.type.layout() == Layout::kDouble ? encode_wide<double>(key, storage)
                                         : encode_wide<int64_t>(key, storage);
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
    const Layout layout = key.expr().type.layout();
    return {key.expr().type,
            layout == Layout::kDouble ? decode_wide<double>(codes)
            : layout == Layout::kInt64
                ? decode_wide<int64_t>(codes)
                : expr::generate<uint32_t>(codes.size(),
                                           [codes](size_t i) { return codes[i] == kNull ? 0 : codes[i]; }),
            nulls.view().contains('\1') ? nulls : Bytes(), strings_};
  }
  if (keys_.rows != table_.size()) keys_ = table_.keys();
  return keys_.columns[std::ranges::find(formulas_, key) - formulas_.begin()].take(codes);
}

}  // namespace millrace::window
