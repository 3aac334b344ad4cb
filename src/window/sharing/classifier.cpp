#include "window/sharing/classifier.h"

#include "column/builder.h"
#include "column/flags.h"

namespace millrace::window {
namespace {

// Up to this many vector comparisons take less time than a search.
constexpr size_t kStepsMax = 16;
constexpr uint64_t kLookupValuesMax = 4096;

// A NaN compares false with every constant, and so comes out above them all, as SQL has it.
template <class T>
size_t place_of(std::span<const T> constants, T value) {
  const T* low = constants.data();
  for (size_t left = constants.size(); left > 1; left -= left / 2) {
    low += value <= low[left / 2 - 1] ? 0 : left / 2;
  }
  return 2 * (low - constants.data()) + (value == *low) + 2 * !(value <= *low);
}

template <class T>
std::vector<uint32_t> digits_by_value(std::span<const T> constants, std::span<const uint32_t> digits) {
  const bool has_margins =
      constants.front() > std::numeric_limits<T>::min() && constants.back() < std::numeric_limits<T>::max();
  if (!has_margins || Int128{constants.back()} - constants.front() > kLookupValuesMax) return {};
  std::vector<uint32_t> lookup;
  for (Int128 value = constants.front() - 1; value <= constants.back() + 1; ++value) {
    lookup.push_back(digits[place_of(constants, static_cast<T>(value))]);
  }
  return lookup;
}

template <class DigitOf>
void add_each(std::span<uint32_t> sums, DigitOf digit_of) {
  vectorized([digit_of, count = sums.size(), out = sums.data()] {
    uint32_t* __restrict const sums = out;
    for (size_t row = 0; row < count; ++row) sums[row] += digit_of(row);
  });
}

// A vector gather takes longer than its loads do one by one.
template <class IndexOf>
void add_looked_up(std::span<uint32_t> sums, const uint32_t* table, IndexOf index_of) {
  constexpr size_t kChunkRows = 512;
  std::array<uint32_t, kChunkRows> found;
  for (size_t first = 0; first < sums.size(); first += kChunkRows) {
    const size_t count = std::min(kChunkRows, sums.size() - first);
    vectorized([=, out = found.data()] {
      uint32_t* __restrict const indexes = out;
      for (size_t i = 0, end = count; i < end; ++i) indexes[i] = index_of(first + i);
    });
#pragma clang loop vectorize(disable) unroll_count(8)
    for (size_t i = 0; i < count; ++i) found[i] = table[found[i]];
    add_each(sums.subspan(first, count), [digits = found.data()](size_t i) { return digits[i]; });
  }
}

// Terms that exclude the unwanted values at either end of a dimension, as those that trip no alarm are.
void add_screen(const Dimension& dimension, const std::vector<bool>& wanted_codes, Terms& screen) {
  if (!dimension.operand.is_column() || dimension.operand.type.layout() == Layout::kUint8) return;
  if (wanted_codes[dimension.codes.back()]) return;
  std::vector<size_t> wanted;
  for (size_t place = 0; place < dimension.codes.size(); ++place) {
    if (wanted_codes[dimension.codes[place]]) wanted.push_back(place);
  }
  // A place between two constants is wanted only by a threshold. Lists of values gain little from a screen.
  if (std::ranges::none_of(wanted, [](size_t place) { return place % 2 == 0; })) return;
  if (wanted.front() > 0) {
    screen.push_back(expr::call(">=", {dimension.operand, dimension.constants[(wanted.front() - 1) / 2]}));
  }
  if (wanted.back() < 2 * dimension.constants.size()) {
    screen.push_back(expr::call("<=", {dimension.operand, dimension.constants[wanted.back() / 2]}));
  }
}

}  // namespace

Classifier::Classifier(const Classes& classes) : table_(classes.table) {
  size_t weight = table_.size();
  for (const Dimension& dimension : classes.dimensions) {
    weight /= dimension.code_count;
    std::vector<uint32_t> digits;
    digits.reserve(dimension.codes.size());
    for (const uint32_t code : dimension.codes)
      digits.push_back(classes.dimensions.size() == 1 ? table_[code] : code * weight);
    searches_.push_back(search_for(dimension, std::move(digits)));
    std::vector<bool> wanted_codes(dimension.code_count);
    for (size_t first = 0; first < table_.size(); first += weight) {
      const auto is_wanted = [](int32_t id) { return id != Classes::kUnwanted; };
      if (std::ranges::any_of(std::span(table_).subspan(first, weight), is_wanted)) {
        wanted_codes[first / weight % dimension.code_count] = true;
      }
    }
    add_screen(dimension, wanted_codes, screen_);
  }
  if (searches_.size() == 1) table_.clear();
}

Classifier::Search Classifier::search_for(const Dimension& dimension, std::vector<uint32_t> digits) {
  ColumnBuilder constants(dimension.operand.type);
  for (const expr::Expr& constant : dimension.constants) constants.append(expr::repeat(constant), 0, 1);
  Search search{expr::Formula(dimension.operand), constants.view(), std::move(digits)};
  for (uint32_t place = 1; place + 1 < search.digits.size(); ++place) {
    const uint32_t rise = search.digits[place] - search.digits[place - 1];
    if (rise != 0) search.steps.push_back({(place - 1) / 2, place % 2 == 0, rise});
  }
  with_slot_type(dimension.operand.type.layout(), [&]<class T>(T) {
    if constexpr (std::is_same_v<T, int32_t> || std::is_same_v<T, int64_t>) {
      if (search.steps.size() > kStepsMax)
        search.digits_by_value = digits_by_value<T>(search.constants.as<T>(), search.digits);
    }
  });
  return search;
}

void Classifier::add_string_digits(const Search& search, const Column& values, std::span<uint32_t> sums) {
  std::vector<std::string_view> constants;
  constants.reserve(search.constants.size());
  for (size_t i = 0; i < search.constants.size(); ++i) constants.push_back(search.constants.string(i));
  const auto digit_of = [&](std::string_view text) {
    return search.digits[place_of<std::string_view>(constants, text)];
  };
  if (values.strings.size() > sums.size()) {
    for (size_t row = 0; row < sums.size(); ++row) sums[row] += digit_of(values.string(row));
    return;
  }
  std::vector<uint32_t> by_entry(values.strings.size());
  for (size_t entry = 0; entry < by_entry.size(); ++entry) by_entry[entry] = digit_of(values.strings[entry]);
  add_looked_up(sums, by_entry.data(),
                [entries = values.as<uint32_t>().data()](size_t row) { return entries[row]; });
}

template <class T>
void Classifier::add_steps(const Search& search, const Column& values, std::span<uint32_t> sums) {
  const T* slots = values.as<T>().data();
  uint32_t base = search.digits[0];
  if (search.steps.empty()) add_each(sums, [base](size_t) { return base; });
  for (const auto [index, is_above, rise] : search.steps) {
    const T constant = search.constants.as<T>()[index];
    if (is_above) {
      add_each(sums, [=](size_t row) { return base + (slots[row] <= constant ? 0 : rise); });
    } else {
      add_each(sums, [=](size_t row) { return base + (slots[row] < constant ? 0 : rise); });
    }
    base = 0;
  }
}

void Classifier::add_digits(const Search& search, const Column& values, std::span<uint32_t> sums) {
  const auto add_slot_digits = [&]<class T>(T) {
    if (search.steps.size() <= kStepsMax) return add_steps<T>(search, values, sums);
    const std::span<const T> constants = search.constants.as<T>();
    const T* slots = values.as<T>().data();
    if constexpr (std::is_same_v<T, int32_t> || std::is_same_v<T, int64_t>) {
      if (!search.digits_by_value.empty()) {
        const T low = constants.front() - 1;
        const T high = constants.back() + 1;
        return add_looked_up(sums, search.digits_by_value.data(), [=](size_t row) {
          return __builtin_elementwise_min(__builtin_elementwise_max(slots[row], low), high) - low;
        });
      }
    }
    add_each(sums, [=, digits = search.digits.data()](size_t row) {
      return digits[place_of(constants, slots[row])];
    });
  };

  const Rows nulls = flagged_rows(values.nulls);
  Rows null_sums(nulls.size());
  for (size_t i = 0; i < nulls.size(); ++i) null_sums[i] = sums[nulls[i]] + search.digits.back();
  if (values.type.layout() == Layout::kString) {
    add_string_digits(search, values, sums);
  } else {
    with_slot_type(values.type.layout(), add_slot_digits);
  }
  for (size_t i = 0; i < nulls.size(); ++i) sums[nulls[i]] = null_sums[i];
}

Column Classifier::classify(expr::Worksheet& sheet, std::optional<Rows>& rows) const {
  const size_t count = rows ? rows->size() : sheet.batch().rows;
  ColumnBuilder column(expr::kInteger);
  auto* classes = column.extend<uint32_t>(count);
  std::fill_n(classes, count, 0);
  for (const Search& search : searches_)
    add_digits(search, sheet.evaluate(search.operand, rows), {classes, count});
  if (!table_.empty()) {
#pragma clang loop vectorize(disable) unroll_count(8)
    for (size_t i = 0; i < count; ++i) classes[i] = table_[classes[i]];
  }
  const int32_t least = vectorized([count, classes] {
    int32_t least = 0;
    for (size_t i = 0; i < count; ++i)
      least = __builtin_elementwise_min(least, static_cast<int32_t>(classes[i]));
    return least;
  });
  if (least != Classes::kUnwanted) return column.view();

  Rows wanted = rows_where(
      count, [classes](size_t i) { return static_cast<int32_t>(classes[i]) != Classes::kUnwanted; });
  const Column wanted_classes = column.view().take(wanted);
  if (rows) {
    for (uint32_t& row : wanted) row = (*rows)[row];
  }
  rows = std::move(wanted);
  return wanted_classes;
}

}  // namespace millrace::window
