// The value of the row that comes first or last in some order: first() and last(), and min() and max() of
// strings and intervals, which are ordered by themselves. max_by() and min_by() skip rows whose key is NULL,
// and of those with equal keys both take the greatest value that is not NULL.
#include "expr/states/champions.h"

#include "column/builder.h"
#include "column/kernels.h"
#include "expr/decimal.h"
#include "expr/states/cells.h"

namespace millrace::expr {
namespace {

template <class Integer>
void append_integer(std::string& out, Integer value) {
  auto bytes = std::bit_cast<std::array<char, sizeof(Integer)>>(std::byteswap(value));
  bytes[0] ^= '\x80';
  out.append(bytes.data(), bytes.size());
}

void append_numeric(std::string& out, std::string_view text) {
  const bool negative = text.starts_with('-');
  const auto whole = static_cast<int32_t>(std::min(text.find('.'), text.size()));
  append_integer(out, negative ? -whole : whole);
  for (const char c : trim_printed(text)) out.push_back(negative ? static_cast<char>(~c) : c);
  out.push_back(negative ? '\xff' : '\0');
}

// A zero byte ends them, so the bytes 0 and 1 are written as 1 1 and 1 2.
void append_bytea(std::string& out, std::string_view bytes) {
  for (const char byte : bytes) {
    const bool is_low = static_cast<uint8_t>(byte) <= 1;
    if (is_low) out.push_back(1);
    out.push_back(static_cast<char>(byte + (is_low ? 1 : 0)));
  }
  out.push_back('\0');
}

// Appends bytes that order as the value does, and that no other value's begin with.
void append_ordered(std::string& out, const Column& column, size_t row) {
  out.push_back(column.is_null(row) ? 1 : 0);
  if (column.is_null(row)) return;
  if (column.type == kNumeric) return append_numeric(out, column.string(row));
  if (column.type == kBytes) return append_bytea(out, column.string(row));
  if (column.type == kInterval)
    return append_integer(out, interval_span(std::bit_cast<Interval>(column.as<Int128>()[row])));
  with_slot_type(column.type.layout(), [&]<class Slot>(Slot) {
    if constexpr (std::is_same_v<Slot, uint32_t>) {
      out.append(column.string(row)).push_back('\0');
    } else if constexpr (std::is_same_v<Slot, double>) {
      append_integer(out, ordered_bits(column.as<double>()[row] + 0.0));
    } else {
      append_integer(out, std::common_type_t<Slot, int32_t>{column.as<Slot>()[row]});
    }
  });
}

// Integers that order as the values do, if that is easy. Otherwise nothing.
Bytes ranks_of(const Column& column) {
  const auto each = [&]<class T>(T, auto rank) {
    return generate<int64_t>(
        column.size(), [rank, values = column.as<T>().data()](size_t row) { return rank(values[row]); });
  };
  switch (column.type.layout()) {
    case Layout::kInt64:
      return column.values;
    case Layout::kInt32:
      return each(int32_t{}, [](int32_t value) { return value; });
    case Layout::kDouble:
      return each(double{}, [](double value) { return ordered_bits(value + 0.0); });
    default:
      return {};
  }
}

struct Champion {
  // Empty if there is no row yet.
  std::string order;
  // As in a constant Expr. It settles ties, such as 1.0 against 1.00.
  std::optional<std::string> value;

  size_t heap_bytes() const {
    return (order.empty() ? 0 : order.capacity()) + (value ? value->capacity() : 0);
  }
  auto operator<=>(const Champion&) const = default;
};

class Champions final : public ObjectCells<Champion> {
 public:
  explicit Champions(const State& state)
      : type_(state.type()),
        by_value_(state.kind == State::Kind::kMin || state.kind == State::Kind::kMax),
        by_key_(picks_by_key(state)),
        wants_greatest_(state.kind == State::Kind::kMax || state.kind == State::Kind::kLast) {}

  // Finds each group's best row in the batch first, so that only those are copied.
  void update(const Batch& inputs, RowSpan groups) override {
    const Column& values = inputs.columns[0];
    const auto order =
        std::span(inputs.columns).subspan(by_value_ ? 0 : 1, by_key_ ? 1 : std::dynamic_extent);
    const bool skips_nulls = by_value_ || by_key_;
    const Bytes ranks = skips_nulls || order[0].nulls.empty() ? ranks_of(order[0]) : Bytes();
    const int64_t* const times = ranks.empty() ? nullptr : ranks.as<int64_t>().data();
    best_rows_.resize(size(), kNoRow);
    Rows touched;
    for (uint32_t row = 0; row < groups.size(); ++row) {
      if (skips_nulls && order[0].is_null(row)) continue;
      uint32_t& best = best_rows_[groups[row]];
      if (best == kNoRow) {
        touched.push_back(groups[row]);
        best = row;
      } else if (times != nullptr && times[row] != times[best]) {
        best = (times[row] > times[best]) == wants_greatest_ ? row : best;
      } else if (const int side = compare_rows(order, row, best); side != 0) {
        best = (side > 0) == wants_greatest_ ? row : best;
      } else if (bytes_of(values, row) != bytes_of(values, best)) {
        offer(groups[row], values, order, row);
      }
    }
    for (const uint32_t group : touched)
      offer(group, values, order, std::exchange(best_rows_[group], kNoRow));
  }

  void flag_changes(const Cells& from, const Mapping& mapping, uint8_t* flags) const override {
    const std::vector<Champion>& others = static_cast<const Champions&>(from).cells();
    mapping.for_each(
        [&](size_t to, size_t source) { *flags++ |= beats(others[source], cells()[to]) ? 1 : 0; });
  }

  Column finish() const override {
    ColumnBuilder out(type_);
    for (const Champion& champion : cells()) {
      if (!champion.value) {
        out.add_null();
      } else if (type_.layout() == Layout::kString) {
        out.add_string(*champion.value);
      } else {
        check_saved(champion.value->size() == type_.width());
        with_slot_type(type_.layout(), [&]<class Slot>(Slot) {
          std::memcpy(out.extend<Slot>(1), champion.value->data(), sizeof(Slot));
        });
      }
    }
    return out.view();
  }

 private:
  static constexpr uint32_t kNoRow = ~uint32_t{0};

  static int compare_rows(std::span<const Column> order, size_t a, size_t b) {
    for (const Column& column : order) {
      if (const int side = compare_values(column, a, column, b); side != 0) return side;
    }
    return 0;
  }

  void offer(size_t group, const Column& values, std::span<const Column> order, size_t row) {
    challenger_.order.clear();
    const std::string_view reigning = cells()[group].order;
    for (const Column& column : order) {
      append_ordered(challenger_.order, column, row);
      const int side = challenger_.order.compare(reigning.substr(0, challenger_.order.size()));
      if (!reigning.empty() && side != 0 && (side > 0) != wants_greatest_) return;
    }
    if (by_key_) append_tie_breaker(values, row);
    challenger_.value = bytes_of(values, row);
    change(group, [&](Champion& champion) { merge_cell(champion, challenger_, Direction::kAdd); });
  }

  void append_tie_breaker(const Column& values, size_t row) {
    std::string& order = challenger_.order;
    const size_t begin = order.size();
    append_ordered(order, values, row);
    order[begin] ^= 1;  // Now NULL is least.
    for (size_t at = begin; at < order.size() && !wants_greatest_; ++at)
      order[at] = static_cast<char>(~order[at]);
  }

  void merge_cell(Champion& champion, const Champion& other, Direction) const override {
    if (beats(other, champion)) champion = other;
  }

  bool beats(const Champion& other, const Champion& champion) const {
    if (other.order.empty() || champion.order.empty()) return !other.order.empty();
    return wants_greatest_ ? other > champion : other < champion;
  }

  Type type_;
  bool by_value_;
  bool by_key_;
  bool wants_greatest_;
  // Scratch space for update().
  Rows best_rows_;
  Champion challenger_;
};

}  // namespace

std::unique_ptr<Cells> make_champions(const State& state) { return std::make_unique<Champions>(state); }

}  // namespace millrace::expr
