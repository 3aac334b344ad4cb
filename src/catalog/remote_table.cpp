#include "catalog/remote_table.h"

#include "catalog/client.h"

namespace millrace::catalog {

Task<> RemoteTable::open(std::string name) {
  table_ = or_throw(co_await fetch_state(rpc_, seeds_)).stream_table(name);
  if (!table_) throw Error(sqlstate::kUndefinedTable, "stream table \"{}\" does not exist", name);
  tasks_.spawn(follow());
}

Task<> RemoteTable::follow() {
  while (true) {
    co_await sleep(rpc_.runtime(), 5s);
    co_await refresh();
  }
}

Task<bool> RemoteTable::refresh() {
  std::vector<Address> nodes = seeds_;
  nodes.insert(nodes.end(), table_->clock.begin(), table_->clock.end());
  const Result<State> state = co_await fetch_state(rpc_, std::move(nodes));
  if (!state) co_return false;
  if (partition::TablePtr newer = find(state->tables, table_->id)) {
    table_ = std::move(newer);
  } else if (table_->id < state->next_id) {
    dropped_ = true;
  }
  co_return false;
}

}  // namespace millrace::catalog
