#include "catalog/replication/joining.h"

#include "catalog/protocol.h"

namespace millrace::catalog {

Task<bool> may_join_through(Rpc& rpc, Address node, std::vector<Address> others) {
  constexpr Duration kPatience = 2s;
  const Result<ListTags::Reply> tags = co_await rpc.call(node, ListTags{}, kPatience);
  if (!tags || tags->empty()) co_return false;
  bool has_successor = false;
  co_await for_each_index(rpc.runtime(), others.size(), others.size(), [&](size_t index) -> Task<> {
    const Result<ListTags::Reply> theirs = co_await rpc.call(others[index], ListTags{}, kPatience);
    has_successor |=
        theirs && std::ranges::count(*theirs, tags->back()) > 0 && theirs->back() != tags->back();
  });
  co_return !has_successor;
}

}  // namespace millrace::catalog
