// Turns expressions over a table's records into ones over its summary rows, for views and ad-hoc queries
// alike.
#pragma once

#include "expr/aggregate.h"
#include "lsm/summary.h"
#include "partition/table/dimension.h"
#include "window/definition/attribute.h"

namespace millrace::window {

// The expressions that it is given number columns as the table does. Those that it returns number them as
// spec() does. Whatever cannot be done exactly makes the whole plan impossible, and its results meaningless.
class SummaryPlan {
 public:
  // Columns from this number on are the caller's own, such as a join's. They are left as they are, and must
  // be the same for all the records of a summary row.
  static constexpr uint32_t kFirstAdded = 1 << 20;

  // Both take DimensionJoin::dimension. The second is called whenever summary rows are read.
  struct Dimensions {
    std::function<std::optional<uint32_t>(uint32_t)> valid_from_column;
    std::function<const partition::Dimension&(uint32_t)> state;
  };

  SummaryPlan(uint32_t event_time, Dimensions dimensions);

  bool is_possible() const { return is_possible_; }
  lsm::SummarySpec spec() const;
  const std::vector<Type>& types() const { return types_; }

  // Asks for summary rows whose records all have the same `value`, and gives that.
  expr::Expr common(const expr::Expr& value);
  // Of the earliest or the latest record. With kCommon, the time gives one within the row's period.
  expr::Expr of_record(lsm::Statistic which, const expr::Expr& value);
  // What Accumulator::add_summaries() takes for the state. They include its filter.
  std::vector<expr::Expr> inputs_of(const expr::State& state);
  // Asks for summary rows that lie within one stretch. The function gives the one that holds a time.
  void keep_within(std::function<TimeRange(Timestamp)> stretch_at) { cuts_.push_back(std::move(stretch_at)); }

  bool is_time(const expr::Expr& value) const { return value == time_; }

 private:
  struct Lookup {
    DimensionJoin join;                               // Its expressions are over summary rows.
    std::vector<partition::DimensionColumn> columns;  // The first is valid_from.
    Rows places;                                      // Of the others, in a summary row.
    bool follows_records = false;  // Its time is the event time, so one row must hold for the whole period.
  };

  expr::Expr joined(const Attribute& attribute);
  std::function<Rows(Batch&)> joiner() const;
  expr::Expr statistic(lsm::Statistic statistic, const expr::Expr& column);
  expr::Expr count_of(const expr::Expr& value);
  std::vector<expr::Expr> sum_of(const expr::Expr& value);
  std::vector<expr::Expr> unfiltered_inputs(const expr::State& state);
  expr::Expr give_up(const expr::Expr& value);

  expr::Expr time_;
  Dimensions dimensions_;
  std::vector<Lookup> lookups_;  // Each comes after those whose columns it uses.
  bool is_possible_ = true;
  std::vector<lsm::SummaryColumn> columns_;
  std::vector<Type> types_;
  // Of the time, as column 0. A period is whole if each has the same value at both its ends.
  std::vector<expr::Expr> witnesses_;
  std::vector<std::function<TimeRange(Timestamp)>> cuts_;
};

}  // namespace millrace::window
