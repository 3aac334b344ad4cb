// Sources that compute their rows on the spot.
#include "column/builder.h"
#include "query/exec/sources.h"
#include "query/exec/stage.h"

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

class ValuesStream : public Stream {
 public:
  ValuesStream(Values values, std::vector<Type> types)
      : values_(std::move(values)), types_(std::move(types)) {}

  Task<std::optional<Batch>> next() override {
    if (given_ == values_.rows.size()) co_return std::nullopt;
    const size_t count = std::min(kComputedRows, values_.rows.size() - given_);
    Batch batch{.rows = count};
    for (size_t i = 0; i < types_.size(); ++i) {
      ColumnBuilder column(types_[i]);
      for (const std::vector<Expr>& row : std::span(values_.rows).subspan(given_, count)) {
        column.append(expr::repeat(row[i].is_constant() ? row[i] : expr::evaluate_constant(row[i])), 0, 1);
      }
      batch.columns.push_back(column.view());
    }
    given_ += count;
    co_return batch;
  }

 private:
  Values values_;
  std::vector<Type> types_;
  size_t given_ = 0;
};

class SeriesStream : public Stream {
 public:
  explicit SeriesStream(const Series& series) : type_(series.start.type), context_{series.zone} {
    const Expr start = expr::evaluate_constant(series.start);
    const Expr stop = expr::evaluate_constant(series.stop);
    step_ = expr::evaluate_constant(series.step);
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

  Task<std::optional<Batch>> next() override {
    ColumnBuilder values(type_);
    for (; values.size() < (fixed_step_ ? kStepRows : kComputedRows) && has_next(); advance()) {
      if (type_.layout() == Layout::kInt32) {
        values.add(static_cast<int32_t>(next_));
      } else {
        values.add(static_cast<int64_t>(next_));
      }
    }
    if (values.size() == 0) co_return std::nullopt;
    co_return Batch{{values.view()}, values.size()};
  }

 private:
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

std::unique_ptr<Stream> open_values(Values values, std::vector<Type> types) {
  return std::make_unique<ValuesStream>(std::move(values), std::move(types));
}

std::unique_ptr<Stream> open_series(const Series& series) { return std::make_unique<SeriesStream>(series); }

std::unique_ptr<Stream> open_append(Run& run, Append append) {
  return std::make_unique<AppendStream>(run, std::move(append));
}

}  // namespace millrace::query
