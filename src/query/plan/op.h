// The operators of a plan. Each is a plain value, so that it can be sent to the nodes that hold the data.
//
// An operator's expressions number the columns of its input first, then any that it adds. Project and
// Aggregate make new columns; the others pass their input's columns on, and may add some at the end.
#pragma once

#include <functional>
#include <mutex>
#include <variant>

#include "expr/aggregate.h"
#include "window/definition/spec.h"

namespace millrace::partition {
class Dimension;
}

namespace millrace::query {

using expr::Expr;

class Page;
struct Plan;

// A plan inside another. Copies are deep.
class Subplan {
 public:
  Subplan();
  Subplan(Plan plan);
  Subplan(const Subplan& other);
  Subplan(Subplan&&) noexcept;
  Subplan& operator=(Subplan other) noexcept;
  ~Subplan();

  Plan& operator*() const { return *plan_; }
  Plan* operator->() const { return plan_.get(); }

  // A subplan never travels: it is run first, and its rows go in its place.
  void encode(Buffer& /*out*/) const {}
  static Subplan decode(Reader& /*in*/) { return {}; }

 private:
  std::unique_ptr<Plan> plan_;
};

struct Filter {
  Expr condition;
  // An error may quote a row. So this condition and all later ones must not meet the rows that earlier
  // operators drop, except in a form that cannot fail.
  bool is_barrier = false;
};

struct Project {
  std::vector<Expr> values;
};

// Gives the keys, then the finished states.
struct Aggregate {
  // A kPartial gives encoded groups in one column instead, which a kMerge takes.
  enum class Phase : uint8_t { kWhole, kPartial, kMerge };

  std::vector<Expr> keys;
  std::vector<expr::State> states;
  Phase phase = Phase::kWhole;
};

struct Order {
  Expr value;
  bool descending = false;
  bool nulls_first = false;

  bool operator==(const Order&) const = default;
};

struct Sort {
  std::vector<Order> keys;
  // For DISTINCT ON: of the rows that agree in this many leading keys, only the first is kept.
  uint32_t distinct_keys = 0;
  // Rows past this many are not needed.
  std::optional<uint64_t> limit;
  // Each input batch comes wholly after those before it, so the input can stop at the limit.
  bool batches_in_order = false;
};

// Both are bigints that use no column. NULL means that the clause is absent.
struct Limit {
  bool ends() const { return !count.is_null(); }

  Expr count = expr::null(expr::kBigint);
  Expr offset = expr::null(expr::kBigint);
};

// Keeps the first row of each key.
struct Distinct {
  std::vector<Expr> keys;
  bool partial = false;  // Another follows, so it may let repeats through.
};

// Repeats each row for every window that it is in, and adds window_start and window_end.
struct Hop {
  Expr time;
  window::WindowSpec spec;
};

// Repeats each row for every element of a jsonb array, or member of an object. Adds the member's key, if it
// has one, then the value, and then its number from 1.
struct Unnest {
  Expr container;
  bool of_object = false;
  bool as_text = false;
  bool keeps_empty = false;  // A row that has none comes once, with NULLs.
};

struct Frame {
  enum class Unit : uint8_t { kRows, kRange, kGroups };
  enum class Edge : uint8_t { kUnbounded, kCurrent, kPreceding, kFollowing };

  struct Bound {
    Edge edge = Edge::kUnbounded;
    // A count of rows or groups; or, for kRange, the value of the ordering key at which the frame stops.
    Expr offset = expr::null(expr::kBigint);

    bool operator==(const Bound&) const = default;
  };

  Unit unit = Unit::kRange;
  Bound start;
  Bound end{Edge::kCurrent};

  bool operator==(const Frame&) const = default;
};

struct WindowCall {
  std::string name;
  Type type;
  std::vector<Expr> args;
  Frame frame;
  // Of an aggregate: its states, and its result as an expression over just those, once finished.
  std::vector<expr::State> states;
  Expr result;

  bool operator==(const WindowCall&) const = default;
};

// Adds a column for each window function.
struct Window {
  std::vector<Expr> partition;
  std::vector<Order> order;
  std::vector<WindowCall> calls;

  bool operator==(const Window&) const = default;
};

// Pairs each input row with the rows of `right` whose keys are equal and not NULL
// and that meet `condition`.
struct Join {
  enum class Kind : uint8_t {
    // These add the right side's columns.
    kInner,
    kLeft,
    kRight,
    kFull,
    kSingle,  // As kLeft, but a second match is an error.
    // These add one boolean.
    kExists,  // Whether there is a match.
    kAny,     // As kExists, but NULL if there is none and the condition was NULL for some pair.
    kIn,      // SQL's IN over the one key.
  };

  // A value of the input row that `right` uses as a parameter.
  struct Correlation {
    uint32_t parameter;
    Expr value;
  };

  // When `right` is run.
  enum class Timing : uint8_t {
    kFirst,     // Once, before the input.
    kOnDemand,  // For each distinct value of the correlations, among the rows that meet `guard`.
    // As kFirst, without its correlated conditions, for which the keys stand in. But that computes answers
    // which no row may ask for, so if some value makes it fail, it is run on demand instead.
    kFirstIfAble,
  };

  // These stay on their node.
  struct RightPages {
    void encode(Buffer& /*out*/) const {}
    static RightPages decode(Reader& /*in*/) { return {}; }

    std::vector<std::shared_ptr<const Page>> pages;
  };

  Kind kind = Kind::kInner;
  Subplan right;
  std::vector<Type> right_types;
  std::vector<Expr> left_keys;
  std::vector<Expr> right_keys;
  Expr condition = expr::boolean(true);
  std::vector<Correlation> correlations;
  Timing timing = Timing::kFirst;
  // True for the input rows whose CASE, COALESCE, AND or OR reaches the subquery. Others may get any answer.
  Expr guard = expr::boolean(true);
  std::vector<Expr>
      cursors;  // Unused. Plans are sent in bytes that name no layout, so no field can be retired.

  // Just before it runs, one of these takes the place of `right`.
  Batch right_rows;  // If they are few.
  Bytes partner;     // An encoded Fragment, each partition of which is joined with the same of the input.
  RightPages right_pages;  // Otherwise.

  // Makes it a plain join, once the rows of its right side have been seen to.
  void settle() {
    right = {};
    correlations.clear();
    timing = Timing::kFirst;
    guard = expr::boolean(true);
  }

  bool adds_mark() const { return kind >= Kind::kExists; }
  bool keeps_unmatched_left() const { return kind != Kind::kInner && kind != Kind::kRight; }
  bool keeps_unmatched_right() const { return kind == Kind::kRight || kind == Kind::kFull; }
};

// Finds the row of a dimension that is in force for `keys` at `time`. Adds its
// `columns`, which are NULL if there is none. It neither drops nor repeats a row.
struct Lookup {
  // The first stage that needs it builds it, for all the stages on its node.
  struct Index {
    struct State {
      std::mutex mutex;
      std::shared_ptr<const partition::Dimension> dimension;
    };

    void encode(Buffer& /*out*/) const {}
    static Index decode(Reader& /*in*/) { return {}; }

    std::shared_ptr<State> state = std::make_shared<State>();
  };

  struct Held {
    Batch rows;  // Of `table`.
    Index index;
  };

  uint32_t dimension = 0;  // The table's id.
  Subplan table;           // It scans the dimension, and gives its key, valid_from last, and then `columns`.
  std::vector<Expr> keys;  // Of exactly the key's types.
  Expr time;
  std::vector<uint32_t> columns;
  std::vector<Type> types;  // Of those.
  bool is_live = false;  // Its input is a subscription, so each batch needs the dimension as it is by then.
  // Without these, it runs in a partition of the table that the dimension is colocated with.
  std::optional<Held> held;
};

using Op = std::variant<Filter, Project, Aggregate, Sort, Limit, Distinct, Hop, Window, Join, Unnest, Lookup>;

using ExprVisitor = std::function<void(Expr&)>;

// Visits the expressions that `op` evaluates over its input, but not those of its subplan.
void for_each_expr(Op& op, const ExprVisitor& visit);
void for_each_expr(expr::State& state, const ExprVisitor& visit);

inline bool makes_new_columns(const Op& op) {
  return std::holds_alternative<Project>(op) || std::holds_alternative<Aggregate>(op);
}

std::vector<Type> types_after(const Op& op, std::vector<Type> input);
std::vector<Type> types_of_values(std::span<const Expr> values);

std::vector<Expr> distinct_keys(const Sort& sort);
// The keys by which an operator gathers rows, if it does.
std::optional<std::vector<Expr>> gathering_keys(const Op& op);

// The value of a count in LIMIT or OFFSET, if it is a constant and not NULL. Throws if it is negative.
std::optional<uint64_t> row_count(const Limit& limit);
uint64_t row_offset(const Limit& limit);

}  // namespace millrace::query
