// Typed scalar expressions, and the builders that resolve types as PostgreSQL does.
#pragma once

#include <compare>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/time.h"
#include "column/column.h"

namespace millrace::expr {

inline constexpr Type kBoolean{TypeId::kBoolean};
inline constexpr Type kSmallint{TypeId::kSmallint};
inline constexpr Type kInteger{TypeId::kInteger};
inline constexpr Type kBigint{TypeId::kBigint};
inline constexpr Type kNumeric{TypeId::kNumeric};
inline constexpr Type kReal{TypeId::kReal};
inline constexpr Type kDouble{TypeId::kDouble};
inline constexpr Type kText{TypeId::kText};
inline constexpr Type kTimestamp{TypeId::kTimestamp};
inline constexpr Type kLocalTimestamp{TypeId::kLocalTimestamp};
inline constexpr Type kTimeOfDay{TypeId::kTimeOfDay};
inline constexpr Type kJsonb{TypeId::kJsonb};
inline constexpr Type kDate{TypeId::kDate};
inline constexpr Type kInterval{TypeId::kInterval};
inline constexpr Type kBytes{TypeId::kBytes};

// An expression over the columns of a batch. It is a plain value that base/codec.h can store, and a pure
// function of its row: the session's clock and time zone are written into it when it is built. Make one with
// the builders below, which throw Error with PostgreSQL's SQLSTATEs.
//
// A numeric expression whose values all have one scale and at most 38 digits has a type that says so, such as
// numeric(10,3) for the sum of two numeric(9,3), so that it is computed on integers.
struct Expr {
  // These numbers are stored: add new ones at the end.
  enum class Kind : uint8_t { kColumn, kConstant, kParameter, kCall };
  // Work on an expression recurses, so one that is stored or sent may be no deeper.
  static constexpr size_t kDepthMax = 2000;

  // As base/codec.h would. Throws 54001 beyond that depth.
  static Expr decode(Reader& in, size_t depth = 1);

  Kind kind = Kind::kConstant;
  Type type;
  // A quoted literal, NULL or parameter that takes its type from where it is used. Until then it is text.
  bool untyped = false;
  // Of a column or parameter, from 0.
  uint32_t index = 0;
  // Of a constant: its string, or the bytes of its slot. Empty for NULL.
  std::optional<std::string> value;
  // Of a call.
  std::string function;
  std::vector<Expr> args;

  bool is_column() const { return kind == Kind::kColumn; }
  bool is_constant() const { return kind == Kind::kConstant; }
  bool is_null() const { return is_constant() && !value; }
  bool is_call(std::string_view name) const { return kind == Kind::kCall && function == name; }

  // The value of a constant that is not NULL or a string. T is the type's slot.
  template <class T>
  T as() const {
    invariant(value && value->size() == sizeof(T), "the constant has this slot");
    T slot;
    std::memcpy(&slot, value->data(), sizeof(T));
    return slot;
  }

  // Structural: equal expressions give equal results, but not the other way round.
  bool operator==(const Expr&) const;
  std::strong_ordering operator<=>(const Expr&) const;
};

// A call of two readings of one local time, in different zones. It gives the first, and fails if they differ.
inline constexpr std::string_view kZoneCheck = "in any zone";
// Two more such calls, which an INSERT is bound with, since it is not yet known which of its values are
// stored. The first reading is the session's. See query/plan/stored_times.h. A local time that becomes a
// timestamptz. The second reading is the one to store.
inline constexpr std::string_view kLocalTime = "local time";
// Any other use of the zone, as by date_trunc. The second reading is in the table's zone.
inline constexpr std::string_view kUseOfZone = "use of zone";
// For where the two readings differ, and neither may be chosen.
Error zones_disagree();

// What a session contributes to the meaning of an expression.
struct Context {
  std::string zone = "UTC";
  // Without it now() and its kin are refused, as a view needs.
  std::optional<Timestamp> now;
  std::string date_order = "MDY";
  Duration into_transaction{};  // From `now` until the statement began.
  // For values that can never be corrected: no local time that the zone has twice, or never, is converted.
  bool refuses_unclear_times = false;
  // Nobody has said what `zone` is, so whatever becomes a timestamptz by it is wrapped in a kZoneCheck.
  bool lacks_zone = false;
  // Has kLocalTime built, and with a `table_zone` kUseOfZone too.
  bool may_be_stored = false;
  std::optional<std::string> table_zone;
  std::shared_ptr<bool> has_used_now;  // If there is one, now() and its kin set it.
};

Expr column(uint32_t index, Type type);
// `$1` has index 0. Without a type it takes one from where it is used; see parameter_types().
Expr parameter(uint32_t index, std::optional<Type> type = {});

// Literals as SQL writes them: 'text' and NULL are untyped, and 12 or 1.5e3 is integer, bigint or numeric.
Expr literal(std::string_view text);
Expr null();
Expr number(std::string_view digits);

Expr null(Type type);
Expr boolean(bool value);
Expr text(std::string_view value);
Expr constant(const Column& values, size_t row = 0);
// T is the type's slot.
template <class T>
Expr constant(Type type, T slot) {
  return {.type = type, .value = std::string(reinterpret_cast<const char*>(&slot), sizeof(T))};
}
// An expression that throws `error` if some row reaches it.
Expr failure(Type type, const Error& error);
// A constant as a column.
Column repeat(const Expr& constant, size_t rows = 1);

// CAST(value AS to). A cast to unconstrained numeric keeps a fixed scale if the value has one.
Expr cast(Expr value, Type to, const Context& context = {});
// The conversion on storing into a column, which allows less than CAST. The result has exactly that type.
Expr assign(Expr value, Type to, const Context& context = {});
// Requires a boolean. `clause`, such as "WHERE", is for the error message.
Expr condition(Expr value, std::string_view clause);
// The type in which these meet, as in CASE, VALUES or UNION. assign() converts each to it.
Type common_type(std::span<const Expr> values, std::string_view clause);

// An operator or function by its lower-case PostgreSQL name: "+", "<>", "||", "->>", "~~" (LIKE), "~~*"
// (ILIKE), "date_trunc", "extract", "timezone", "now", "current_date" and so on. Syntax has these names:
//   "and", "or" (any number of arguments), "not", "is null", "is not null", "is true", "is not true",
//   "is false", "is not false", "is distinct from", "is not distinct from", "coalesce", "nullif", "greatest",
//   "least", "between" (value, low, high), "in" (value, candidates...),
//   "case" (when, then, when, then..., and else if the count is odd).
// Calls on constants are folded, unless that fails: the error then waits for a row that reaches it.
Expr call(std::string_view name, std::vector<Expr> args, const Context& context = {});

}  // namespace millrace::expr
