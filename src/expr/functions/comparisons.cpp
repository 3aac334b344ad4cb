// Comparisons, IN, and the tests and choices that work on any type. Their arguments all have one type.
#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

#include "column/builder.h"
#include "column/kernels.h"
#include "expr/functions/define.h"
#include "expr/json.h"

namespace millrace::expr {
namespace {

// NaN equals itself, and is greater than any other value.
struct Equal {
  template <class T>
  bool operator()(const T& a, const T& b) const {
    if constexpr (std::is_same_v<T, double>) return a == b || (__builtin_isnan(a) && __builtin_isnan(b));
    return a == b;
  }
};

struct Less {
  template <class T>
  bool operator()(const T& a, const T& b) const {
    if constexpr (std::is_same_v<T, double>) return !(a >= b) && !__builtin_isnan(a);
    return a < b;
  }
};

template <class Relation>
Kernel prepare_relation(const Expr& call) {
  const Relation holds;
  const Type type = call.args[0].type;
  if (type == kInterval) {
    return row_kernel(call,
                      [holds](Interval a, Interval b) { return holds(interval_span(a), interval_span(b)); });
  }
  if (type == kNumeric) {
    return row_kernel(
        call, [holds](std::string_view a, std::string_view b) { return holds(compare_printed(a, b), 0); });
  }
  if (type == kJsonb) {
    return row_kernel(call, [holds](std::string_view a, std::string_view b) {
      return holds(json::comparable(a), json::comparable(b));
    });
  }
  return with_slot_type(type.layout(), [&]<class T>(T) -> Kernel {
    if constexpr (std::is_same_v<T, uint32_t>) {
      return row_kernel(call, [holds](std::string_view a, std::string_view b) { return holds(a, b); });
    } else {
      return [holds](Operands operands, size_t rows) {
        return vector_binary<T, uint8_t>(kBoolean, operands, rows, holds);
      };
    }
  });
}

template <class Relation, bool kSwapped, bool kNegated>
struct Derived {
  template <class T>
  bool operator()(const T& a, const T& b) const {
    return (kSwapped ? Relation()(b, a) : Relation()(a, b)) != kNegated;
  }
};

// Most texts differ from a constant by their length alone.
template <bool kNegated>
Kernel prepare_equality(const Expr& call) {
  if (call.args[0].type != kText || call.args[0].is_constant() || !call.args[1].is_constant() ||
      call.args[1].is_null())
    return prepare_relation<Derived<Equal, false, kNegated>>(call);
  return [wanted = *call.args[1].value](Operands operands, size_t rows) {
    const Column& texts = operands[0].column;
    const auto is_as_long = [size = wanted.size(), codes = texts.as<uint32_t>().data(),
                             offsets = texts.strings.offsets.as<uint32_t>().data()](size_t row) {
      return offsets[codes[row] + 1] - offsets[codes[row]] == size;
    };
    Buffer flags;
    uint8_t* const holds = flags.extend<uint8_t>(rows);
    for (size_t row = 0; row < rows; ++row) holds[row] = is_as_long(row) != kNegated;
    for (size_t row = 0; row < rows && !wanted.empty(); ++row) {
      if (holds[row] == kNegated) continue;
      note_work(wanted.size());
      holds[row] = (texts.string(row) == wanted) != kNegated;
    }
    return with_nulls({kBoolean, flags.share()}, texts.nulls);
  };
}

template <class T>
Column find_slots(const Column& column, const std::vector<T>& sorted) {
  constexpr size_t kScannedMax = 32;
  const T* const values = column.as<T>().data();
  Bytes found;
  if (sorted.size() > kScannedMax) {
    // Stored keys come in long runs.
    Buffer flags;
    uint8_t* const is_listed = flags.extend<uint8_t>(column.size());
    bool last = false;
    for (size_t row = 0, rows = column.size(); row < rows; ++row) {
      if (row == 0 || !Equal()(values[row], values[row - 1]))
        last = std::ranges::binary_search(sorted, values[row], Less());
      is_listed[row] = last;
    }
    found = flags.share();
  } else {
    found = generate<uint8_t>(column.size(), [](size_t) { return 0; });
    for (const T wanted : sorted) {
      found = generate<uint8_t>(column.size(), [=, was = found.data()](size_t row) {
        return was[row] | Equal()(values[row], wanted);
      });
    }
  }
  return with_nulls({kBoolean, found}, column.nulls);
}

// Bytes that are equal exactly when the values are.
std::string identity_of(Type type, std::string_view value) {
  if (type == kNumeric) return std::string(trim_printed(value));
  if (type == kJsonb) return json::comparable(value);
  return std::string(value);
}

// The candidates are constants, and none is NULL.
Kernel prepare_in(const Expr& call) {
  const Type type = call.args[0].type;
  const auto candidates = std::span(call.args).subspan(1);
  return with_slot_type(type.layout(), [&]<class T>(T) -> Kernel {
    if constexpr (std::is_same_v<T, uint32_t>) {
      boost::unordered_flat_set<std::string> wanted;
      for (const Expr& candidate : candidates) wanted.insert(identity_of(type, *candidate.value));
      return row_kernel(
          call, [type, wanted](std::string_view value) { return wanted.contains(identity_of(type, value)); });
    } else {
      std::vector<T> sorted;
      for (const Expr& candidate : candidates) sorted.push_back(candidate.as<T>());
      if constexpr (std::is_same_v<T, Int128>) {
        if (type == kInterval) {
          for (Int128& slot : sorted) slot = interval_span(std::bit_cast<Interval>(slot));
          return row_kernel(call, [sorted](Interval value) {
            return std::ranges::count(sorted, interval_span(value)) > 0;
          });
        }
      }
      std::ranges::sort(sorted, Less());
      return [sorted](Operands operands, size_t) { return find_slots(operands[0].column, sorted); };
    }
  });
}

// NULLs are ignored, and of equal values the first is kept.
Kernel prepare_extreme(const Expr& call) {
  return [type = call.type, sign = call.is_call("greatest") ? 1 : -1](Operands operands, size_t rows) {
    ColumnBuilder all(type);
    Rows starts;
    for (const Operand& operand : operands) {
      starts.push_back(static_cast<uint32_t>(all.size()));
      all.append(operand.column, 0, operand.column.size());
    }
    const Column values = all.view();
    Rows chosen(rows);
    for (size_t row = 0; row < rows; ++row) {
      size_t best = operands[0].index(row);
      for (size_t i = 1; i < operands.size(); ++i) {
        const size_t other = starts[i] + operands[i].index(row);
        if (values.is_null(other)) continue;
        if (values.is_null(best) || compare_values(values, other, values, best) * sign > 0) best = other;
      }
      chosen[row] = static_cast<uint32_t>(best);
    }
    return values.take(chosen);
  };
}

Column is_null(Operands operands, size_t rows) {
  const Bytes& nulls = operands[0].column.nulls;
  return nulls.empty() ? repeat(boolean(false), rows) : Column{kBoolean, nulls};
}

// A NULL's slot is zero.
Column is_true(Operands operands, size_t) { return {kBoolean, operands[0].column.values}; }

Column negation(Operands operands, size_t rows) {
  const Column& value = operands[0].column;
  const Bytes flipped =
      generate<uint8_t>(rows, [flags = value.values.data()](size_t row) { return flags[row] ^ 1; });
  return with_nulls({kBoolean, flipped}, value.nulls);
}

}  // namespace

void add_comparisons(Registry& registry) {
  registry.add_generic("=", prepare_equality<false>).never_fails();
  registry.add_generic("<>", prepare_equality<true>).never_fails();
  registry.add_generic("<", prepare_relation<Less>).never_fails();
  registry.add_generic(">", prepare_relation<Derived<Less, true, false>>).never_fails();
  registry.add_generic("<=", prepare_relation<Derived<Less, true, true>>).never_fails();
  registry.add_generic(">=", prepare_relation<Derived<Less, false, true>>).never_fails();
  registry.add_generic("in", prepare_in).never_fails();
  registry.add_generic("not", [](const Expr&) { return negation; }).never_fails();
  registry.add_generic("is null", [](const Expr&) { return is_null; }).never_fails().strict = false;
  registry.add_generic("is true", [](const Expr&) { return is_true; }).never_fails().strict = false;
  registry.add_generic("greatest", prepare_extreme).never_fails().strict = false;
  registry.add_generic("least", prepare_extreme).never_fails().strict = false;
}

}  // namespace millrace::expr
