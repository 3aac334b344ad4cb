#include "expr/value_hash.h"

#include "column/builder.h"
#include "column/kernels.h"
#include "expr/json.h"

namespace millrace::expr {

void mix_value_hashes(const Column& column, std::span<uint64_t> hashes) {
  if (column.type != kJsonb) return mix_hashes(column, hashes);
  ColumnBuilder texts(kText);
  for (size_t row = 0; row < column.size(); ++row)
    column.is_null(row) ? texts.add_null() : texts.add_string(json::comparable(column.string(row)));
  mix_hashes(texts.view(), hashes);
}

Expr grouping_order(Expr value) {
  return value.type == kJsonb ? call("jsonb by value", {std::move(value)}) : std::move(value);
}

}  // namespace millrace::expr
