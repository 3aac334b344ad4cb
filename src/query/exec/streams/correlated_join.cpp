// A correlated subquery, or LATERAL. Each distinct tuple of outer values gets a number and an answer; an
// ordinary join on that number does the rest. One run of the subplan answers many tuples if it can be
// rewritten so, and otherwise each has its own.
#include <deque>

#include "base/stoppable.h"
#include "column/builder.h"
#include "column/kernels.h"
#include "expr/group_table.h"
#include "expr/rewrite.h"
#include "query/engine.h"
#include "query/exec/core/stage.h"
#include "query/exec/streams/sources.h"
#include "query/optimize/optimize.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

// A run for one tuple can stop early, as at the newest record, so a few are quicker one by one.
constexpr size_t kFewTuples = 2;
// The input is read ahead until so many tuples await an answer: at first none, for the sake of a LIMIT, then
// few enough that a scan can seek them, and then more, so that a large table is scanned less often.
constexpr std::array<size_t, 4> kTuplesAtOnce = {0, 1 << 15, 1 << 17, 1 << 18};
// The batches of input that are read ahead are limited too, since a recursion may give its rows one by one.
constexpr std::array<size_t, 4> kBatchesAtOnce = {1, 1 << 4, 1 << 10, 1 << 14};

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
        subquery_(std::make_shared<Join>(join)),
        holding_(run.memory),
        read_ahead_(run.memory) {
    const std::vector<Join::Correlation>& correlations = subquery_->correlations;
    // The last value says whether the row needs an answer.
    std::vector<Expr> values;
    values.reserve(correlations.size() + 1);
    for (const Join::Correlation& correlation : correlations) values.push_back(correlation.value);
    values.push_back(join.guard);
    outer_values_ = expr::Projection(values);
    value_types_ = types_of_values(values);
    // All rows that need none have the same tuple.
    const Expr is_needed = expr::column(correlations.size(), expr::kBoolean);
    for (uint32_t i = 0; i < values.size(); ++i)
      values[i] = expr::call("case", {is_needed, as_written(expr::column(i, values[i].type))});
    tuple_of_values_ = expr::Projection(values);
    tuple_types_ = types_of_values(values);
    answers_many_ = for_many_values(join, plan_of(BatchBuilder(value_types_).view()), {}).has_value();
    reads_ahead_ =
        answers_many_ && run.memory->allowance().may_spill;  // Otherwise the input may have no end.
    join.settle();
    plan_join(std::move(join));
    forget();
  }

  Task<std::optional<Batch>> next() override {
    while (true) {
      if (joined_) {
        if (std::optional<Batch> batch = co_await joined_->next()) co_return batch;
      }
      while (numbered_.empty()) {
        if (!input_ && unnumbered_.empty()) {
          if (input_error_) throw Error(*input_error_);
          co_return std::nullopt;
        }
        co_await take_input();
      }
      start(std::move(numbered_.front()));
      numbered_.pop_front();
    }
  }

 private:
  // Some rows of one of `results_`.
  struct Answer {
    uint32_t result = 0;
    uint32_t begin = 0;
    uint32_t end = 0;
  };

  // Their last column becomes a tuple's number.
  static Plan plan_of(const Batch& values) {
    Schema columns;
    for (const Column& column : values.columns) columns.push_back({"", column.type});
    columns.back().type = expr::kInteger;
    return {Opaque{"", [values](Run&) { return open_rows(values); }}, std::move(columns)};
  }

  static Column as_column(RowSpan numbers) {
    ColumnBuilder column(expr::kInteger);
    std::ranges::copy(numbers, column.extend<int32_t>(numbers.size()));
    return column.view();
  }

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
    answers_.clear();
    holding_.set(0);
  }

  // What the tuples take, and their results apart from the rows.
  size_t remembered_bytes() const {
    constexpr size_t kBytesPerColumn = sizeof(Column) + 256;
    return tuples_->memory_bytes() + answers_.capacity() * sizeof(Answer) +
           results_.size() * (sizeof(Batch) + subquery_->right->width() * kBytesPerColumn);
  }

  Task<std::optional<Batch>> next_input() {
    std::optional<Batch> left;
    if (!unnumbered_.empty()) {
      left = std::move(unnumbered_.front());
      unnumbered_.pop_front();
    } else if (input_) {
      try {
        left = co_await input_->next();
      } catch (const Error& error) {
        if (!is_data_error(error)) throw;
        input_error_ = error;
      }
      if (!left) input_.reset();
    }
    co_return left;
  }

  // Numbers some of the input, and answers the tuples that are new.
  Task<> take_input() {
    if (holding_.bytes() > run_.memory->limit_bytes() / 4) forget();
    const size_t bytes_before = remembered_bytes();
    const size_t pass = reads_ahead_ ? std::min(passes_, kTuplesAtOnce.size() - 1) : 0;
    BatchBuilder asked(value_types_);
    read_ahead_.set(0);
    while (std::optional<Batch> left = co_await next_input()) {
      left->columns.push_back(co_await number_rows(*left, asked));
      read_ahead_.set(read_ahead_.bytes() + left->memory_bytes());
      numbered_.push_back(std::move(*left));
      if (asked.size() == 0 || asked.size() >= kTuplesAtOnce[pass] ||
          numbered_.size() >= kBatchesAtOnce[pass] ||
          read_ahead_.bytes() + 4 * asked.memory_bytes() > run_.memory->work_bytes() / 4)
        break;
    }
    if (asked.size() == 0) co_return;
    ++passes_;
    const Batch values = asked.view();
    const auto first = static_cast<uint32_t>(answers_.size());
    answers_.resize(tuples_->size());
    const Rows needed = true_rows(values.columns.back());
    if (!answers_many_ || needed.size() <= kFewTuples || !co_await answer_all(values, needed, first)) {
      if (numbered_.size() > 1 && needed.size() > kFewTuples) co_return start_over();
      for (const uint32_t row : needed) co_await answer_one(values.slice(row, row + 1), first + row);
    }
    holding_.set(holding_.bytes() + remembered_bytes() - bytes_before);
  }

  // With one batch of the input at a time.
  void start_over() {
    reads_ahead_ = false;
    unnumbered_ = std::exchange(numbered_, {});
    for (Batch& left : unnumbered_) left.columns.pop_back();
    forget();
  }

  // Adds the values of the new tuples to `asked`.
  Task<Column> number_rows(Batch left, BatchBuilder& asked) {
    const auto evaluate = [outer = outer_values_, tuple = tuple_of_values_, left] {
      const Batch values = outer.evaluate(left);
      return std::pair(values, tuple.evaluate(values));
    };
    const auto [values, tuples] =
        co_await compute_here_if_short(run_.engine.runtime(), Priority::kScan, evaluate);
    const size_t known = tuples_->size();
    Rows numbers;
    tuples_->assign(tuples, numbers);
    Rows firsts;
    for (uint32_t row = 0; row < values.rows; ++row) {
      if (numbers[row] == known + firsts.size()) firsts.push_back(row);
    }
    asked.append(values, firsts);
    co_return as_column(numbers);
  }

  // False if that takes too much memory, or some value makes it fail. The error may be one that no tuple's
  // own run would meet.
  Task<bool> answer_all(const Batch& values, RowSpan needed, uint32_t first) {
    Batch outer = values.take(needed);
    Rows numbers(needed.begin(), needed.end());
    for (uint32_t& number : numbers) number += first;
    outer.columns.back() = as_column(numbers);
    Admission& admission = run_.engine.admission;
    const auto plan = std::make_shared<std::optional<Plan>>();
    const auto rows = std::make_shared<Batch>();
    const size_t held = holding_.bytes();
    try {
      co_await admission.run_job(run_.memory, [plan, outer, subquery = subquery_] {
        *plan = for_many_values(*subquery, plan_of(outer), outer);
      });
      *rows = co_await collect(run_, std::move(plan->value()), holding_);
    } catch (const Error& error) {
      if (!is_data_error(error) && !error.is(sqlstate::kOutOfMemory)) throw;
      holding_.set(held);
      co_return false;
    }
    co_await admission.run_job(run_.memory, [rows] {
      *rows = rows->take(
          sorted_rows(*rows, std::array{SortKey{static_cast<uint32_t>(rows->columns.size() - 1)}}));
    });
    keep_result(std::move(*rows));
    co_return true;
  }

  Task<> answer_one(Batch values, uint32_t number) {
    // A subplan over little data never waits, and thousands in a row would hold up the event loop.
    const Future<> turn(run_.engine.runtime());
    run_.engine.runtime().post([turn] { turn.set(); });
    co_await turn;

    Plan plan = *subquery_->right;
    for (size_t i = 0; const Join::Correlation& correlation : subquery_->correlations)
      substitute(plan, correlation.parameter, expr::constant(values.columns[i++]));
    Batch rows = co_await collect(run_, std::move(plan), holding_);
    rows.columns.push_back(expr::repeat(expr::constant(expr::kInteger, number), rows.rows));
    keep_result(std::move(rows));
  }

  // The rows are sorted by their last column, the number.
  void keep_result(Batch rows) {
    if (rows.rows == 0) return;
    for (uint32_t row = 0; const uint32_t number : rows.columns.back().as<uint32_t>()) {
      Answer& answer = answers_[number];
      if (answer.end == 0) answer = {static_cast<uint32_t>(results_.size()), row};
      answer.end = ++row;
    }
    results_.push_back(std::move(rows));
  }

  void start(Batch left) {
    const auto given = left.columns.back().as<uint32_t>();
    Rows numbers(given.begin(), given.end());
    if (!std::ranges::is_sorted(numbers)) std::ranges::sort(numbers);
    numbers.erase(std::ranges::unique(numbers).begin(), numbers.end());
    std::map<uint32_t, Rows> wanted;  // By result.
    for (const uint32_t number : numbers) {
      const auto [result, begin, end] = answers_[number];
      if (begin < end) std::ranges::copy(std::views::iota(begin, end), std::back_inserter(wanted[result]));
    }
    Join& join = std::get<Join>(ops_.front());
    BatchBuilder right(join.right_types);
    for (const auto& [result, rows] : wanted) right.append(results_[result], rows);
    join.right_rows = right.view();
    joined_ = open_pipeline(run_, open_rows(std::move(left)), types_, ops_);
  }

  Run& run_;
  std::unique_ptr<Stream> input_;  // Until it ends.
  // It waits until the rows before it are out, since a LIMIT may need no more than those.
  std::optional<Error> input_error_;
  std::vector<Type> types_;
  std::shared_ptr<const Join> subquery_;
  expr::Projection outer_values_;
  std::vector<Type> value_types_;
  expr::Projection tuple_of_values_;
  std::vector<Type> tuple_types_;
  std::vector<Op> ops_;
  bool answers_many_ = false;
  bool reads_ahead_ = false;
  size_t passes_ = 0;

  std::optional<expr::GroupTable> tuples_;
  std::vector<Batch> results_;
  std::vector<Answer> answers_;  // By the tuple's number.
  Holding holding_;
  std::deque<Batch> unnumbered_;  // Input that has been put back.
  std::deque<Batch> numbered_;    // With its numbers as one more column.
  Holding read_ahead_;
  std::unique_ptr<Stream> joined_;
};

}  // namespace

std::unique_ptr<Stream> open_correlated_join(Run& run, std::unique_ptr<Stream> input, std::vector<Type> types,
                                             Join join) {
  return std::make_unique<CorrelatedJoin>(run, std::move(input), std::move(types), std::move(join));
}

}  // namespace millrace::query
