#include "window/definition/json_rows.h"

#include "format/print.h"

namespace millrace::window {

JsonRows::JsonRows(const Schema& columns, const ViewPlan& plan)
    : writer_(format::RowWriter::json_objects(columns)) {
  for (uint32_t column = 0; column < std::min(columns.size(), plan.outputs.size()); ++column) {
    const expr::Expr& output = plan.outputs[column];
    if (output.type == expr::kJsonb && output.is_column() && output.index >= ViewPlan::kFirstKey &&
        output.index < ViewPlan::kFirstKey + plan.keys.size())
      jsonb_keys_.emplace_back(column, format::to_json_string(columns[column].name));
  }
}

void JsonRows::write_row(Buffer& out, const Batch& rows, size_t row) const {
  writer_.write_row(out, rows, row);
  if (!has_jsonb_key()) return;
  out.truncate(out.size() - 1);
  write_json_nulls(out, rows, row);
  out.put('}');
}

void JsonRows::write_rows(Buffer& out, const Batch& rows) const {
  if (!has_jsonb_key()) return writer_.write_rows(out, rows);
  for (size_t row = 0; row < rows.rows; ++row) {
    if (row > 0) out.put(',');
    write_row(out, rows, row);
  }
}

void JsonRows::write_json_nulls(Buffer& out, const Batch& rows, size_t row) const {
  const size_t begin = out.size();
  for (const auto& [column, name] : jsonb_keys_) {
    if (rows.columns[column].is_null(row)) continue;
    const size_t end = out.size();
    format::ValueWriter(expr::kJsonb, format::Style::kJson).write(out, rows.columns[column], row);
    const bool is_json_null = out.view().substr(end) == "null";
    out.truncate(end);
    if (!is_json_null) continue;
    out.append(end == begin ? R"(,"millrace.json_null":[)" : ",");
    out.append(name);
  }
  if (out.size() > begin) out.put(']');
}

}  // namespace millrace::window
