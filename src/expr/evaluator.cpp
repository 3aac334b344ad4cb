#include "expr/evaluator.h"

#include "column/builder.h"
#include "expr/nodes/node.h"

namespace millrace::expr {
namespace {

// The result of `work` for so many rows, or nothing if it should be given fewer.
template <class Work>
auto if_it_fits(size_t rows, Work work) -> std::optional<decltype(work())> {
  Workspace workspace;
  if (rows > 1) workspace.expect_to_fit();
  try {
    return work();
  } catch (const Workspace::TooManyRows&) {
    workspace.keep(0);
    return std::nullopt;
  } catch (const Error&) {
    workspace.keep(0);
    throw;
  }
}

// For rows that do not fit at once. Gives `collect` what `work` makes of each part of them, in order.
template <class Work, class Collect>
void in_parts(const Batch& batch, Selection selected, Work work, Collect collect) {
  const Rows all = selected ? Rows() : all_rows(batch.rows);
  RowSpan rest = selected.value_or(all);
  for (size_t count = rest.size() / 4 + 1; !rest.empty();) {
    const RowSpan part = rest.first(std::min(count, rest.size()));
    Workspace workspace;
    const auto result = if_it_fits(part.size(), [&] { return work(part); });
    workspace.keep(0);
    if (!result) {
      count = part.size() / 4 + (part.size() < 4 ? 1 : 0);
      continue;
    }
    collect(*result);
    rest = rest.subspan(part.size());
    count += count / 8 + 1;  // The long ones may be few.
  }
}

}  // namespace

Evaluator::Evaluator(const Expr& expr) : root_(compile(expr)) {}

Column Evaluator::evaluate(const Batch& batch, Selection rows) const {
  const size_t count = rows ? rows->size() : batch.rows;
  if (count == 0) return {root_->type()};
  const Workspace workspace;
  const auto of_rows = [&](RowSpan part) { return root_->evaluate_rows(batch, part); };
  if (auto all = if_it_fits(count, [&] { return rows ? of_rows(*rows) : root_->evaluate(batch); }))
    return std::move(*all);
  ColumnBuilder values(root_->type());
  in_parts(batch, rows, of_rows, [&](const Column& part) {
    const size_t before = values.borrow().strings.chars.size();
    values.append(part, 0, part.size());
    Workspace::take(values.borrow().strings.chars.size() - before);
  });
  return values.view();
}

Rows Evaluator::filter(const Batch& batch, Selection rows) const {
  if (batch.rows == 0) return {};
  const auto of_rows = [&](RowSpan part) { return root_->filter_rows(batch, part); };
  const auto of_all = [&] { return rows ? of_rows(*rows) : root_->filter(batch); };
  if (auto all = if_it_fits(rows ? rows->size() : batch.rows, of_all)) return std::move(*all);
  Rows passed;
  in_parts(batch, rows, of_rows,
           [&](const Rows& part) { passed.insert(passed.end(), part.begin(), part.end()); });
  return passed;
}

Batch Projection::evaluate(const Batch& batch, Selection rows) const {
  const Workspace workspace;
  Batch result{.rows = rows ? rows->size() : batch.rows};
  result.columns.reserve(columns_.size());
  for (const Evaluator& column : columns_) result.columns.push_back(column.evaluate(batch, rows));
  return result;
}

Expr evaluate_constant(const Expr& expr) { return constant(Evaluator(expr).evaluate({.rows = 1})); }

}  // namespace millrace::expr
