// Sources that compute their rows on the spot.
#include "base/stoppable.h"
#include "column/builder.h"
#include "expr/workspace.h"
#include "query/exec/core/stage.h"
#include "query/exec/streams/sources.h"

namespace millrace::query {
namespace {

// These run on the event loop.
constexpr size_t kComputedRows = 1024;

class RowsStream : public Stream {
 public:
  explicit RowsStream(Batch rows) : rows_(std::move(rows)) {}
  explicit RowsStream(std::function<Task<Batch>()> compute) : compute_(std::move(compute)) {}

  Task<std::optional<Batch>> next() override {
    if (!rows_) rows_ = co_await compute_();
    if (given_ == rows_->rows) co_return std::nullopt;
    const size_t begin = std::exchange(given_, std::min(given_ + kStepRows, rows_->rows));
    co_return rows_->slice(begin, given_);
  }

 private:
  std::function<Task<Batch>()> compute_;
  std::optional<Batch> rows_;
  size_t given_ = 0;
};

class BatchesStream : public Stream {
 public:
  explicit BatchesStream(std::function<Task<std::optional<Batch>>()> next) : next_(std::move(next)) {}

  Task<std::optional<Batch>> next() override { return next_(); }

 private:
  std::function<Task<std::optional<Batch>>()> next_;
};

class ValuesStream : public Stream {
 public:
  ValuesStream(Runtime& runtime, Values values, std::vector<Type> types)
      : runtime_(runtime), values_(std::make_shared<Values>(std::move(values))), types_(std::move(types)) {}

  Task<std::optional<Batch>> next() override {
    if (given_ == values_->rows.size()) co_return std::nullopt;
    const auto work = [values = values_, types = types_, given = given_] {
      return first_rows(std::span(values->rows).subspan(given), types);
    };
    Batch batch = co_await compute_here_if_short(runtime_, Priority::kScan, work);
    given_ += batch.rows;
    co_return batch;
  }

 private:
  static Batch first_rows(std::span<const std::vector<Expr>> rows, std::span<const Type> types) {
    BatchBuilder built(types);
    size_t count = 0;
    for (size_t bytes = 0; count < std::min(kComputedRows, rows.size()) && bytes < expr::kBatchBytesMax;
         ++count) {
      const expr::Workspace workspace;
      for (size_t i = 0; i < types.size(); ++i) {
        const Expr& value = rows[count][i];
        const Column one =
            value.is_constant() ? expr::repeat(value) : expr::Evaluator(value).evaluate({.rows = 1});
        built[i].append(one, 0, 1);
        bytes += one.memory_bytes();
      }
    }
    return {built.view().columns, count};
  }

  Runtime& runtime_;
  std::shared_ptr<const Values> values_;
  std::vector<Type> types_;
  size_t given_ = 0;
};

class SeriesStream : public Stream {
 public:
  SeriesStream(Runtime& runtime, const Series& series)
      : runtime_(runtime), unstarted_(series), type_(series.start.type), context_{series.zone} {}

  Task<std::optional<Batch>> next() override {
    if (unstarted_) {
      const auto bounds = [series = *unstarted_] {
        return std::array{expr::evaluate_constant(series.start), expr::evaluate_constant(series.stop),
                          expr::evaluate_constant(series.step)};
      };
      const auto [start, stop, step] = co_await compute_here_if_short(runtime_, Priority::kScan, bounds);
      begin(start, stop, step);
      unstarted_.reset();
    }
    co_return next_values();
  }

 private:
  void begin(const Expr& start, const Expr& stop, Expr by) {
    step_ = std::move(by);
    if (start.is_null() || stop.is_null() || step_.is_null()) return;
    if (step_.type.id != TypeId::kInterval) {
      fixed_step_ = value_of(step_);
    } else if (const auto step = step_.as<Interval>(); step.months == 0 && step.days == 0) {
      fixed_step_ = step.micros;
    }
    const Expr zero = expr::literal("0");
    if (expr::call("=", {step_, zero}) == expr::boolean(true)) {
      throw Error(sqlstate::kInvalidParameter, "step size cannot equal zero");
    }
    ascending_ = expr::call(">", {step_, zero}) == expr::boolean(true);
    next_ = value_of(start);
    stop_ = value_of(stop);
  }

  std::optional<Batch> next_values() {
    ColumnBuilder values(type_);
    for (; values.size() < (fixed_step_ ? kStepRows : kComputedRows) && has_next(); advance()) {
      if (type_.layout() == Layout::kInt32) {
        values.add(static_cast<int32_t>(next_));
      } else {
        values.add(static_cast<int64_t>(next_));
      }
    }
    if (values.size() == 0) return std::nullopt;
    return Batch{{values.view()}, values.size()};
  }

  static int64_t value_of(const Expr& constant) {
    return constant.type.layout() == Layout::kInt32 ? constant.as<int32_t>() : constant.as<int64_t>();
  }

  bool has_next() const { return ascending_ ? next_ <= stop_ : next_ >= stop_; }

  void advance() {
    if (fixed_step_) {
      next_ += *fixed_step_;
      return;
    }
    const Expr time = expr::constant(type_, static_cast<int64_t>(next_));
    next_ = value_of(expr::evaluate_constant(expr::call("+", {time, step_}, context_)));
  }

  Runtime& runtime_;
  std::optional<Series> unstarted_;
  Type type_;
  expr::Context context_;
  Expr step_;
  std::optional<int64_t> fixed_step_;  // Days and months depend on the calendar.
  bool ascending_ = true;
  Int128 next_ = 1;
  Int128 stop_ = 0;
};

class AppendStream : public Stream {
 public:
  AppendStream(Run& run, Append append) : run_(run), inputs_(std::move(append.inputs)) {}

  Task<std::optional<Batch>> next() override {
    for (; position_ < inputs_.size(); ++position_, current_.reset()) {
      if (!current_) current_ = open_plan(run_, std::move(*inputs_[position_]));
      if (std::optional<Batch> batch = co_await current_->next()) co_return batch;
    }
    co_return std::nullopt;
  }

 private:
  Run& run_;
  std::vector<Subplan> inputs_;
  size_t position_ = 0;
  std::unique_ptr<Stream> current_;
};

}  // namespace

std::unique_ptr<Stream> open_rows(Batch rows) { return std::make_unique<RowsStream>(std::move(rows)); }

std::unique_ptr<Stream> open_rows(std::function<Task<Batch>()> compute) {
  return std::make_unique<RowsStream>(std::move(compute));
}

std::unique_ptr<Stream> open_batches(std::function<Task<std::optional<Batch>>()> next) {
  return std::make_unique<BatchesStream>(std::move(next));
}

std::unique_ptr<Stream> open_values(Runtime& runtime, Values values, std::vector<Type> types) {
  return std::make_unique<ValuesStream>(runtime, std::move(values), std::move(types));
}

std::unique_ptr<Stream> open_series(Runtime& runtime, const Series& series) {
  return std::make_unique<SeriesStream>(runtime, series);
}

std::unique_ptr<Stream> open_append(Run& run, Append append) {
  return std::make_unique<AppendStream>(run, std::move(append));
}

}  // namespace millrace::query
