#include "query/exec/operators/join_keys.h"

#include "expr/rewrite.h"
#include "query/parse/errors.h"
#include "query/plan/implied_equalities.h"
#include "query/plan/plan.h"

namespace millrace::query {

JoinKeys::JoinKeys(const Join& join, uint32_t left_width) : sure_count_(join.left_keys.size()) {
  auto& [left, right] = sides_;
  left.values = join.left_keys;
  right.values = join.right_keys;
  if (join.kind != Join::Kind::kAny) {
    for (const Expr& term : expr::conjuncts(join.condition)) {
      for (const Expr& equality :
           implied_equalities(term.is_call(expr::kUnlessFailing) ? term.args[0] : term)) {
        if (const auto pair = as_join_key(equality, left_width)) {
          left.values.push_back(pair->first);
          right.values.push_back(pair->second);
        }
      }
    }
  }
  for (Expr& key : right.values) key = shift_columns(key, -int64_t{left_width});
  for (Keys& side : sides_) side.projection = expr::Projection(side.values);
}

std::optional<Batch> JoinKeys::compute(Side side, const Batch& rows) {
  Keys& ours = sides_[side];
  const Keys& theirs = sides_[side == kLeft ? kRight : kLeft];
  Batch keys;
  try {
    keys = ours.projection.evaluate(rows);
    for (size_t row = 0; row < keys.rows && !ours.has_row; ++row) ours.has_row = !has_null(keys, row);
  } catch (const Error& error) {
    if (ours.values.size() > sure_count_ && !error.is(sqlstate::kCancelled)) {
      drop_tentative(side, rows);
      return std::nullopt;
    }
    if (!is_data_error(error)) throw;
    ours.error = error;
    ours.has_row = true;
    keys = null_rows(types_of_values(ours.values), rows.rows);
  }
  if (theirs.error && ours.has_row) throw Error(*theirs.error);
  if (ours.error && theirs.has_row) throw Error(*ours.error);
  return keys;
}

// Those that fail on these rows, or all if none does by itself.
void JoinKeys::drop_tentative(Side side, const Batch& rows) {
  const size_t count = of(side).size();
  for (size_t key = count; key-- > sure_count_;) {
    try {
      std::ignore = expr::Evaluator(of(side)[key]).evaluate(rows);
    } catch (const Error& error) {
      if (error.is(sqlstate::kCancelled)) throw;
      for (Keys& keys : sides_) keys.values.erase(keys.values.begin() + key);
    }
  }
  for (Keys& keys : sides_) {
    if (keys.values.size() == count) keys.values.resize(sure_count_);
    keys.projection = expr::Projection(keys.values);
    keys.has_row = false;
  }
}

Batch null_rows(std::span<const Type> types, size_t rows) {
  Batch batch{.rows = rows};
  for (const Type type : types) batch.columns.push_back(Column::all_null(type, rows));
  return batch;
}

}  // namespace millrace::query
