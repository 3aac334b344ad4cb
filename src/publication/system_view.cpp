#include "publication/system_view.h"

#include "catalog/model/state.h"
#include "column/builder.h"
#include "publication/options.h"
#include "publication/protocol.h"

namespace millrace::publication {
namespace {

Schema columns() {
  constexpr Type kText{TypeId::kText};
  return {{"publication", kText},
          {"view_name", kText},
          {"connector", kText},
          {"destination", kText},
          {"topic", kText},
          {"node", kText},
          {"state", kText},
          {"error", kText},
          {"sent_through", {TypeId::kTimestamp}},
          {"lag", {TypeId::kInterval}},
          {"rows_sent", {TypeId::kBigint}},
          {"mode", kText}};
}

void append(const catalog::PublicationDef& def, const std::string& view, const SenderStatus& status,
            BatchBuilder& batch) {
  size_t column = 0;
  for (const std::string& text :
       {def.name, view, def.options.at(kConnector), def.options.at(kHosts),
        goes_to_kafka(def) ? def.options.at(kTopic) : "", status.node, status.state, status.error}) {
    ColumnBuilder& out = batch[column++];
    text.empty() ? out.add_null() : out.add_string(text);
  }
  status.sent_through ? batch[column].add<int64_t>(micros(*status.sent_through)) : batch[column].add_null();
  status.lag ? batch[column + 1].add(Interval{status.lag->count(), 0, 0}) : batch[column + 1].add_null();
  batch[column + 2].add(static_cast<int64_t>(status.rows));
  status.mode.empty() ? batch[column + 3].add_null() : batch[column + 3].add_string(status.mode);
}

Task<Batch> describe(Rpc& rpc, query::Viewer viewer) {
  const catalog::State& state = *viewer.catalog;
  BatchBuilder batch(types_of(columns()));
  if (!state.allows(viewer.user, Right::kAdmin)) co_return batch.view();
  const ListSenders::Reply senders = co_await list_senders(rpc, state);
  for (const auto& [name, def] : state.publications)
    append(*def, state.name_of(def->view).value_or(""), senders.at(def->id), batch);
  co_return batch.view();
}

}  // namespace

query::VirtualTable publications_view(Rpc& rpc) {
  return {"millrace", "publications", columns(),
          [&](const query::Viewer& viewer) { return describe(rpc, viewer); }};
}

}  // namespace millrace::publication
