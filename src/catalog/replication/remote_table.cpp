#include "catalog/replication/remote_table.h"

#include "catalog/model/names.h"
#include "catalog/replication/client.h"

namespace millrace::catalog {

Task<> RemoteTable::open(std::string name) {
  const State state = co_await fetch_state_for_name(rpc_, seeds_, name);
  version_ = state.version;
  table_ = state.stream_table(key_named(state, name));
  if (!table_) {  // Clients are not told of other relations.
    throw Error(sqlstate::kUndefinedTable,
                "stream table \"{}\" does not exist; a reference table is loaded with COPY", name);
  }
  tasks_.spawn(follow());
}

partition::TablePtr RemoteTable::look_up() const {
  if (replaced_) throw Error(*replaced_);
  return dropped_ ? nullptr : table_;
}

Task<> RemoteTable::follow() {
  while (true) {
    co_await sleep(rpc_.runtime(), 5s);
    co_await refresh();
  }
}

Task<bool> RemoteTable::refresh() {
  std::vector<Address> nodes = seeds_;
  std::ranges::copy(table_->replicas(0), std::back_inserter(nodes));
  // The first that answers may be cut off from the catalog, so they take turns.
  std::ranges::rotate(nodes, nodes.begin() + ++refreshes_ % nodes.size());
  const Result<State> state = co_await fetch_state(rpc_, std::move(nodes));
  if (!state && state.error().is(sqlstate::kOtherCluster)) replaced_ = state.error();
  if (state) learn(*state);
  co_return false;
}

Task<> RemoteTable::refresh_from_replicas() {
  if (const auto state = co_await fetch_state_from_most(rpc_, table_->replicas(0))) learn(*state);
}

void RemoteTable::learn(const State& state) {
  if (state.version < version_) return;
  version_ = state.version;
  if (partition::TablePtr newer = find(state.tables, table_->id)) {
    table_ = std::move(newer);
  } else if (table_->id < state.next_id) {
    dropped_ = true;
  }
}

}  // namespace millrace::catalog
