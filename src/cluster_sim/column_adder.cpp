#include "cluster_sim/column_adder.h"

#include "cluster_sim/statements.h"
#include "format/readers/record_reader.h"

namespace millrace::simulation {
namespace {

// As the HTTP port reads it.
Batch read_record(const partition::TableDef& table, std::string_view line) {
  format::RecordReader reader(
      {.syntax = format::Syntax::kNdjson, .schema = table.schema, .open_column = table.options.open_column});
  reader.push(Bytes::copy_of(line));
  reader.finish();
  return reader.next().value().batch;
}

}  // namespace

void ColumnAdder::tick() {
  if (stage_.healed) return;
  if (const auto at = stage_.random.chance(0.03) ? stage_.draw_node() : std::nullopt)
    stage_.nodes.spawn(*at, [this, at] { return add_column(*at); });
  for (size_t at = 0; at < stage_.nodes.size(); ++at) {
    if (written_[at] == columns_ || !stage_.nodes.node(at)) continue;
    written_[at] = columns_;
    stage_.nodes.spawn(at, [this, at, column = columns_ - 1] { return write(at, column); });
  }
}

Task<> ColumnAdder::add_column(size_t at) {
  const size_t column = columns_;
  const std::string sql = fmt::format("ALTER TABLE widening ADD COLUMN IF NOT EXISTS c{} int", column);
  if (co_await attempt_sql(stage_, at, sql)) columns_ = std::max(columns_, column + 1);
}

Task<> ColumnAdder::write(size_t at, size_t column) {
  node::Node& node = *stage_.nodes.node(at);
  const partition::TablePtr table = find_by_path(node.catalog.state()->tables, "widening");
  if (!table) co_return;
  if (table->schema.size() <= 3 + column) ++stage_.counters["writes_by_an_old_catalog"];
  const int32_t value = next_value_++;
  const Batch record = read_record(
      *table, fmt::format("{{\"id\": {0}, \"ts\": \"2025-01-01T00:00Z\", \"c{1}\": {0}}}\n", value, column));
  const Duration sent_at = stage_.world.elapsed();
  try {
    feed::Request request = node.feeds.begin(table, "", {.named_fields = format::Options{}});
    const partition::Outcome outcome = (co_await request.write(record, 4s)).front();
    if (outcome == partition::Outcome::kSaved && stage_.nodes.node(at) == &node) acknowledged_.insert(value);
  } catch (const Error& error) {
    if (stage_.nodes.node(at) == &node) stage_.judge_error("a write of a new column", error, sent_at);
  }
}

Task<bool> ColumnAdder::read_back(size_t at) {
  std::string columns;
  for (size_t column = 0; column < columns_; ++column) columns += fmt::format("c{}, ", column);
  const auto answer = co_await attempt_sql(
      stage_, at, fmt::format("SELECT id FROM widening WHERE id = coalesce({}-1)", columns));
  if (!answer) co_return false;
  std::set<int32_t> missing = acknowledged_;
  for (const Batch& batch : answer->batches) {
    for (const int32_t value : batch.columns[0].as<int32_t>()) missing.erase(value);
  }
  if (!missing.empty())
    stage_.fail(fmt::format("the value {} was acknowledged, and its new column lacks it", *missing.begin()));
  co_return true;
}

}  // namespace millrace::simulation
