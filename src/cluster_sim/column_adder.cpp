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
  if (const auto at = dropped_ < columns_ && stage_.random.chance(0.01) ? stage_.draw_node() : std::nullopt)
    stage_.nodes.spawn(*at, [this, at] { return drop_column(*at); });
  if (const auto at = dropped_ > 0 && stage_.random.chance(0.05) ? stage_.draw_node() : std::nullopt) {
    const auto record = acknowledged_.find(static_cast<int32_t>(stage_.random.below(next_value_ + 1)));
    if (record != acknowledged_.end() && record->second < dropped_) {
      stage_.nodes.spawn(*at, [this, at, value = record->first, with_field = stage_.random.chance(0.5)] {
        return resend(*at, value, with_field);
      });
    }
  }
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

Task<> ColumnAdder::drop_column(size_t at) {
  const size_t column = dropped_;
  if (column == columns_) co_return;
  may_be_dropped_ = std::max(may_be_dropped_, column + 1);
  const std::string sql = fmt::format("ALTER TABLE widening DROP COLUMN IF EXISTS c{}", column);
  if (co_await attempt_sql(stage_, at, sql)) dropped_ = std::max(dropped_, column + 1);
}

Task<> ColumnAdder::write(size_t at, size_t column) {
  const partition::TablePtr table = find_by_path(stage_.nodes.node(at)->catalog.state()->tables, "widening");
  if (table && table->schema.size() <= 3 + column) ++stage_.counters["writes_by_an_old_catalog"];
  const int32_t value = next_value_++;
  if (co_await send(at, value, column) == partition::Outcome::kSaved) acknowledged_.emplace(value, column);
}

Task<> ColumnAdder::resend(size_t at, int32_t value, bool with_field) {
  const size_t column = acknowledged_.at(value);
  const auto outcome = co_await send(at, value, with_field ? std::optional(column) : std::nullopt);
  if (!outcome || outcome == partition::Outcome::kUnacknowledged) co_return;
  // An ADD COLUMN that was held up may have brought the name back.
  const partition::TablePtr table = find_by_path(stage_.nodes.node(at)->catalog.state()->tables, "widening");
  if (!table || find_field(table->schema, fmt::format("c{}", column))) co_return;
  ++stage_.counters["resends_after_a_dropped_column"];
  if (outcome != partition::Outcome::kDuplicate)
    stage_.fail(fmt::format("record {} is {} after its column was dropped", value, name_of(*outcome)));
}

Task<std::optional<partition::Outcome>> ColumnAdder::send(size_t at, int32_t value,
                                                          std::optional<size_t> column) {
  node::Node& node = *stage_.nodes.node(at);
  const partition::TablePtr table = find_by_path(node.catalog.state()->tables, "widening");
  if (!table) co_return std::nullopt;
  const std::string field = column ? fmt::format(", \"c{}\": {}", *column, value) : "";
  const Batch record =
      read_record(*table, fmt::format("{{\"id\": {}, \"ts\": \"2025-01-01T00:00Z\"{}}}\n", value, field));
  const Duration sent_at = stage_.world.elapsed();
  try {
    feed::Request request = node.feeds.begin(table, "", {.named_fields = format::Options{}});
    const partition::Outcome outcome = (co_await request.write(record, 4s)).front();
    if (stage_.nodes.node(at) == &node) co_return outcome;
  } catch (const Error& error) {
    if (stage_.nodes.node(at) == &node) stage_.judge_error("a write of a new column", error, sent_at);
  }
  co_return std::nullopt;
}

Task<bool> ColumnAdder::read_back(size_t at) {
  std::string columns;
  for (size_t column = may_be_dropped_; column < columns_; ++column) columns += fmt::format("c{}, ", column);
  const auto answer =
      co_await attempt_sql(stage_, at, fmt::format("SELECT id, coalesce({}-1) FROM widening", columns));
  if (!answer) co_return false;
  std::map<int32_t, int32_t> stored;
  for (const Batch& batch : answer->batches) {
    for (size_t row = 0; row < batch.rows; ++row)
      stored[batch.columns[0].as<int32_t>()[row]] = batch.columns[1].as<int32_t>()[row];
  }
  for (const auto& [value, column] : acknowledged_) {
    const auto found = stored.find(value);
    if (found != stored.end() && found->second == (column < may_be_dropped_ ? -1 : value)) continue;
    stage_.fail(fmt::format("the value {} was acknowledged for column c{}, and is lost or in another", value,
                            column));
    break;
  }
  co_return true;
}

}  // namespace millrace::simulation
