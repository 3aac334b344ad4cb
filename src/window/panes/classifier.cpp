#include "window/panes/classifier.h"

#include "column/builder.h"
#include "column/flags.h"

namespace millrace::window {
namespace {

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
void add_each(const Column& values, uint32_t null_digit, std::span<uint32_t> sums, DigitOf digit_of) {
  const char* nulls = values.nulls.empty() ? nullptr : values.nulls.data();
  vectorized([=, count = sums.size(), sums = sums.data()] {
    if (nulls == nullptr) {
      for (size_t row = 0; row < count; ++row) sums[row] += digit_of(row);
    } else {
      for (size_t row = 0; row < count; ++row) sums[row] += nulls[row] != 0 ? null_digit : digit_of(row);
    }
  });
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
    ColumnBuilder constants(dimension.operand.type);
    for (const expr::Expr& constant : dimension.constants) constants.append(expr::repeat(constant), 0, 1);
    Search search{expr::Evaluator(dimension.operand), constants.view()};
    for (const uint32_t code : dimension.codes) search.digits.push_back(code * weight);
    with_slot_type(dimension.operand.type.layout(), [&]<class T>(T) {
      if constexpr (std::is_same_v<T, int32_t> || std::is_same_v<T, int64_t>) {
        search.digits_by_value = digits_by_value<T>(search.constants.as<T>(), search.digits);
      }
    });
    searches_.push_back(std::move(search));

    std::vector<bool> wanted_codes(dimension.code_count);
    for (size_t i = 0; i < table_.size(); ++i) {
      if (table_[i] != Classes::kUnwanted) wanted_codes[i / weight % dimension.code_count] = true;
    }
    add_screen(dimension, wanted_codes, screen_);
  }
}

void Classifier::add_digits(const Search& search, const Column& values, std::span<uint32_t> sums) {
  const uint32_t* digits = search.digits.data();
  const uint32_t null_digit = search.digits.back();
  if (values.type.layout() == Layout::kString) {
    std::vector<std::string_view> constants;
    for (size_t i = 0; i < search.constants.size(); ++i) constants.push_back(search.constants.string(i));
    const auto digit_of = [&](std::string_view text) {
      return digits[place_of<std::string_view>(constants, text)];
    };
    if (values.strings.size() > sums.size()) {
      return add_each(values, null_digit, sums, [&](size_t row) { return digit_of(values.string(row)); });
    }
    std::vector<uint32_t> by_entry(values.strings.size());
    for (size_t entry = 0; entry < by_entry.size(); ++entry)
      by_entry[entry] = digit_of(values.strings[entry]);
    return add_each(values, null_digit, sums,
                    [lookup = by_entry.data(), entries = values.as<uint32_t>().data()](size_t row) {
                      return lookup[entries[row]];
                    });
  }
  with_slot_type(values.type.layout(), [&]<class T>(T) {
    const std::span<const T> constants = search.constants.as<T>();
    const T* slots = values.as<T>().data();
    if constexpr (std::is_integral_v<T> && sizeof(T) <= sizeof(int64_t)) {
      if (!search.digits_by_value.empty()) {
        const T low = constants.front() - 1;
        const T high = constants.back() + 1;
        return add_each(values, null_digit, sums, [=, lookup = search.digits_by_value.data()](size_t row) {
          return lookup[__builtin_elementwise_min(__builtin_elementwise_max(slots[row], low), high) - low];
        });
      }
    }
    add_each(values, null_digit, sums, [=](size_t row) { return digits[place_of(constants, slots[row])]; });
  });
}

Column Classifier::classify(const Batch& batch, std::optional<Rows>& rows) const {
  std::vector<uint32_t> indexes(rows ? rows->size() : batch.rows);
  for (const Search& search : searches_) add_digits(search, search.operand.evaluate(batch, rows), indexes);

  ColumnBuilder column(expr::kInteger);
  int32_t* classes = column.extend<int32_t>(batch.rows);
  if (rows) {
    std::fill_n(classes, batch.rows, 0);
    size_t kept = 0;
    for (size_t i = 0; i < indexes.size(); ++i) {
      const uint32_t row = (*rows)[i];
      classes[row] = table_[indexes[i]];
      (*rows)[kept] = row;
      kept += classes[row] != Classes::kUnwanted;
    }
    rows->resize(kept);
    return column.view();
  }
  int32_t least = 0;
  for (size_t row = 0; row < batch.rows; ++row) least = std::min(least, classes[row] = table_[indexes[row]]);
  if (least == Classes::kUnwanted) {
    rows = rows_where(batch.rows, [classes](size_t row) { return classes[row] != Classes::kUnwanted; });
  }
  return column.view();
}

}  // namespace millrace::window
