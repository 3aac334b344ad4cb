#include "query/exec/join_keys.h"

#include "expr/rewrite.h"
#include "query/errors.h"
#include "query/plan/plan.h"

namespace millrace::query {

JoinKeys::JoinKeys(const Join& join, uint32_t left_width, bool with_tentative) {
  auto& [left, right] = sides_;
  left.values = join.left_keys;
  right.values = join.right_keys;
  if (with_tentative && join.kind != Join::Kind::kAny) {
    for (const Expr& term : expr::conjuncts(join.condition)) {
      if (const auto pair =
              as_join_key(term.is_call(expr::kUnlessFailing) ? term.args[0] : term, left_width)) {
        left.values.push_back(pair->first);
        right.values.push_back(pair->second);
        has_tentative_ = true;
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
    if (has_tentative_ && !error.is(sqlstate::kCancelled)) return std::nullopt;
    if (!is_data_error(error)) throw;
    ours.error = error;
    ours.has_row = true;
    keys = null_rows(types_of_values(ours.values), rows.rows);
  }
  if (theirs.error && ours.has_row) throw Error(*theirs.error);
  if (ours.error && theirs.has_row) throw Error(*ours.error);
  return keys;
}

Batch null_rows(std::span<const Type> types, size_t rows) {
  Batch batch{.rows = rows};
  for (const Type type : types) batch.columns.push_back(Column::all_null(type, rows));
  return batch;
}

}  // namespace millrace::query
