// Computing a join's keys, so that they fail only for rows that its condition would reach.
#pragma once

#include "expr/evaluator.h"
#include "query/plan/op.h"

namespace millrace::query {

// The planner leaves an equality in the condition if it can fail on rows that earlier terms rule out. Such
// equalities are tentative keys: each serves until it does fail. So are those that the condition only
// implies, as IS NOT DISTINCT FROM does.
//
// An error in another key counts only once the other side has shown a row with keys. Until then the rows that
// came with it have NULL keys, and so no match.
class JoinKeys {
 public:
  enum Side : uint8_t { kLeft, kRight };

  JoinKeys(const Join& join, uint32_t left_width);

  // Over the rows of that side alone.
  const std::vector<Expr>& of(Side side) const { return sides_[side].values; }
  // Nothing if some tentative keys have been dropped, and the caller must start again with the others.
  std::optional<Batch> compute(Side side, const Batch& rows);

 private:
  struct Keys {
    std::vector<Expr> values;
    expr::Projection projection;
    bool has_row = false;  // With no NULL key, or with one that failed.
    std::optional<Error> error;
  };

  void drop_tentative(Side side, const Batch& rows);

  std::array<Keys, 2> sides_;
  size_t sure_count_;  // The tentative ones follow.
};

inline bool has_null(const Batch& keys, size_t row) {
  return std::ranges::any_of(keys.columns, [&](const Column& key) { return key.is_null(row); });
}

Batch null_rows(std::span<const Type> types, size_t rows);

}  // namespace millrace::query
