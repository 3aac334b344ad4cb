// A correlated subquery, or LATERAL. Each distinct tuple of outer values gets a number and one run of the
// subplan; an ordinary join on that number does the rest.
#include "base/stoppable.h"
#include "column/builder.h"
#include "expr/group_table.h"
#include "expr/rewrite.h"
#include "query/engine.h"
#include "query/exec/core/stage.h"
#include "query/exec/streams/sources.h"

namespace millrace::query {
namespace {

// Equal values can give different answers: a month and 30 days do, added to a date.
Expr as_written(const Expr& value) {
  const bool has_zeros = value.type == expr::kDouble || value.type == expr::kReal;
  return has_spellings(value) || has_zeros ? expr::cast(value, expr::kText) : value;
}

class CorrelatedJoin : public Stream {
 public:
  CorrelatedJoin(Run& run, std::unique_ptr<Stream> input, std::vector<Type> types, Join join)
      : run_(run),
        input_(std::move(input)),
        types_(std::move(types)),
        correlations_(join.correlations),
        right_(std::move(join.right)),
        holding_(run.memory) {
    // The last value says whether the row needs an answer.
    std::vector<Expr> values;
    values.reserve(correlations_.size() + 1);
    for (const Join::Correlation& correlation : correlations_) values.push_back(correlation.value);
    values.push_back(join.guard);
    outer_values_ = expr::Projection(values);
    // All rows that need none have the same tuple.
    const Expr is_needed = expr::column(correlations_.size(), expr::kBoolean);
    for (uint32_t i = 0; i < values.size(); ++i)
      values[i] = expr::call("case", {is_needed, as_written(expr::column(i, values[i].type))});
    tuple_of_values_ = expr::Projection(values);
    tuple_types_ = types_of_values(values);
    join.settle();
    plan_join(std::move(join));
    forget();
  }

  Task<std::optional<Batch>> next() override {
    while (true) {
      if (joined_) {
        if (std::optional<Batch> batch = co_await joined_->next()) co_return batch;
      }
      std::optional<Batch> left = co_await input_->next();
      if (!left) co_return std::nullopt;
      co_await start(std::move(*left));
    }
  }

 private:
  // Puts the number after the left columns and after the right ones, joins on it, and drops it again.
  void plan_join(Join join) {
    const auto width = static_cast<uint32_t>(types_.size());
    const std::vector<Type> output = types_after(join, types_);
    const auto past_number = [&](uint32_t index) { return index < width ? index : index + 1; };
    Op& op = ops_.emplace_back(std::move(join));
    for_each_expr(op, [&](Expr& value) { value = expr::remap_columns(value, past_number); });
    Join& numbered = std::get<Join>(op);
    numbered.left_keys.push_back(expr::column(width, expr::kInteger));
    numbered.right_keys.push_back(expr::column(width + 1 + numbered.right_types.size(), expr::kInteger));
    numbered.right_types.push_back(expr::kInteger);
    types_.push_back(expr::kInteger);

    Project project;
    for (uint32_t i = 0; i < output.size(); ++i)
      project.values.push_back(expr::column(past_number(i), output[i]));
    ops_.emplace_back(std::move(project));
  }

  void forget() {
    tuples_.emplace(tuple_types_);
    results_.clear();
    holding_.set(0);
  }

  // What the tuples take, and their results apart from the rows.
  size_t remembered_bytes() const {
    constexpr size_t kBytesPerColumn = sizeof(Column) + 256;
    return tuples_->memory_bytes() + tuples_->size() * (sizeof(Batch) + right_->width() * kBytesPerColumn);
  }

  Task<> start(Batch left) {
    if (holding_.bytes() > run_.memory->limit_bytes() / 4) forget();
    Rows numbers;
    const auto evaluate = [outer = outer_values_, tuple = tuple_of_values_, left] {
      const Batch values = outer.evaluate(left);
      return std::pair(values, tuple.evaluate(values));
    };
    const auto [values, tuples] =
        co_await compute_here_if_short(run_.engine.runtime(), Priority::kScan, evaluate);
    const size_t bytes_before = remembered_bytes();
    tuples_->assign(tuples, numbers);
    holding_.set(holding_.bytes() + remembered_bytes() - bytes_before);
    for (size_t row = 0; row < values.rows; ++row) {
      if (numbers[row] == results_.size()) results_.push_back(co_await run_right(values.slice(row, row + 1)));
    }

    Join& join = std::get<Join>(ops_.front());
    BatchBuilder right(join.right_types);
    for (const uint32_t number : std::set(numbers.begin(), numbers.end())) {
      Batch rows = results_[number];
      rows.columns.push_back(expr::repeat(expr::constant(expr::kInteger, number), rows.rows));
      right.append(rows);
    }
    join.right_rows = right.view();
    ColumnBuilder number_column(expr::kInteger);
    std::ranges::copy(numbers, number_column.extend<int32_t>(numbers.size()));
    left.columns.push_back(number_column.view());
    joined_ = open_pipeline(run_, open_rows(std::move(left)), types_, ops_);
  }

  Task<Batch> run_right(Batch values) {
    if (expr::constant(values.columns.back()) != expr::boolean(true))
      co_return BatchBuilder(right_->types).view();
    // A subplan over little data never waits, and thousands in a row would hold up the event loop.
    const Future<> turn(run_.engine.runtime());
    run_.engine.runtime().post([turn] { turn.set(); });
    co_await turn;

    Plan plan = *right_;
    for (size_t i = 0; i < correlations_.size(); ++i) {
      substitute(plan, correlations_[i].parameter, expr::constant(values.columns[i]));
    }
    co_return co_await collect(run_, std::move(plan), holding_);
  }

  Run& run_;
  std::unique_ptr<Stream> input_;
  std::vector<Type> types_;
  std::vector<Join::Correlation> correlations_;
  Subplan right_;
  expr::Projection outer_values_;
  expr::Projection tuple_of_values_;
  std::vector<Type> tuple_types_;
  std::vector<Op> ops_;

  std::optional<expr::GroupTable> tuples_;
  std::vector<Batch> results_;  // By the tuple's number.
  Holding holding_;
  std::unique_ptr<Stream> joined_;
};

}  // namespace

std::unique_ptr<Stream> open_correlated_join(Run& run, std::unique_ptr<Stream> input, std::vector<Type> types,
                                             Join join) {
  return std::make_unique<CorrelatedJoin>(run, std::move(input), std::move(types), std::move(join));
}

}  // namespace millrace::query
