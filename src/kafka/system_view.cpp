#include "kafka/system_view.h"

#include "column/builder.h"
#include "kafka/protocol.h"
#include "kafka/rule.h"
#include "kafka/settings.h"

namespace millrace::kafka {
namespace {

// The view is read most when things are broken.
constexpr Duration kPatience = 1500ms;

struct Row {
  std::shared_ptr<const catalog::SourceDef> source;
  partition::TablePtr table;
  Properties properties;
  uint32_t reader;
  Address node;
  ReaderStatus status;
};

Schema columns() {
  constexpr Type kText{TypeId::kText};
  constexpr Type kBigint{TypeId::kBigint};
  return {{"subscription", kText}, {"table_name", kText},  {"topics", kText},       {"brokers", kText},
          {"group_id", kText},     {"node", kText},        {"state", kText},        {"error", kText},
          {"last_invalid", kText}, {"reader", kBigint},    {"partitions", kBigint}, {"saved", kBigint},
          {"duplicate", kBigint},  {"set_aside", kBigint}, {"lag", kBigint},        {"last_loss", kText},
          {"warning", kText}};
}

void append(const Row& row, BatchBuilder& batch) {
  const ReaderStatus& status = row.status;
  size_t column = 0;
  const auto add_text = [&](const std::string& text) {
    ColumnBuilder& out = batch[column++];
    if (text.empty()) return out.add_null();
    out.add_string(text);
  };
  for (const std::string& text : {row.source->name, row.table->name, row.source->options.at("topics"),
                                  row.properties.at("bootstrap.servers"), row.properties.at("group.id"),
                                  row.node, status.state, status.error, status.last_invalid}) {
    add_text(text);
  }
  for (const std::optional<uint64_t> number : std::initializer_list<std::optional<uint64_t>>{
           row.reader, status.partitions, status.saved, status.duplicate, status.set_aside, status.lag}) {
    ColumnBuilder& out = batch[column++];
    number ? out.add<int64_t>(*number) : out.add_null();
  }
  const auto loss = row.source->losses.find(row.reader);
  add_text(loss == row.source->losses.end() ? "" : loss->second);
  add_text(status.sets_most_aside ? "most of its latest records were set aside" : "");
}

Task<> ask(Rpc& rpc, Address node, Row& row) {
  const Result<AskReader::Reply> reply =
      co_await rpc.call(node, AskReader{row.source->id, row.reader}, kPatience);
  if (const AskReader::Reply status = reply.value_or(std::nullopt)) {
    row.node = node;
    row.status = *status;
  }
}

Task<Batch> describe(Rpc& rpc, std::shared_ptr<const catalog::State> state, std::string user) {
  std::vector<Row> rows;
  for (const auto& [name, source] : state->sources) {
    if (!state->allows(user, Right::kAdmin)) break;
    const Properties properties = shown_connection(*source, offsets_owner(*state));
    const Settings settings = settings_of(*source, *state);
    for (uint32_t reader = 0; reader < settings.readers; ++reader) {
      const ReaderStatus absent{.state = settings.is_enabled                        ? "down"
                                         : has_to_finish(*source, settings, reader) ? "stopping"
                                                                                    : "disabled"};
      rows.push_back({source, catalog::find(state->tables, source->table), properties, reader, {}, absent});
    }
  }
  std::vector<Task<>> calls;
  for (Row& row : rows) {
    for (const Address& node : row.table->replicas(row.reader)) calls.push_back(ask(rpc, node, row));
  }
  co_await when_all(rpc.runtime(), std::move(calls));

  BatchBuilder batch(types_of(columns()));
  for (const Row& row : rows) append(row, batch);
  co_return batch.view();
}

}  // namespace

query::VirtualTable subscriptions_view(Rpc& rpc, catalog::Service& catalog) {
  return {"millrace", "subscriptions", columns(),
          [&](const query::Viewer& viewer) { return describe(rpc, catalog.state(), viewer.user); }};
}

}  // namespace millrace::kafka
