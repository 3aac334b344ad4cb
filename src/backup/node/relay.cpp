#include "backup/node/relay.h"

namespace millrace::backup {

Task<std::optional<Bytes>> RelayedStore::get(std::string key) {
  return call(StoreCall::Kind::kGet, std::move(key));
}

Task<> RelayedStore::put(std::string key, Bytes contents) {
  co_await call(StoreCall::Kind::kPut, std::move(key), std::move(contents));
}

Task<std::vector<ObjectInfo>> RelayedStore::list(std::string prefix, size_t /*enough*/) {
  const std::optional<Bytes> listed = co_await call(StoreCall::Kind::kList, std::move(prefix));
  co_return from_bytes<std::vector<ObjectInfo>>(listed.value_or(Bytes()));
}

Task<std::optional<Bytes>> RelayedStore::call(StoreCall::Kind kind, std::string key, Bytes contents) {
  const Future<std::optional<Bytes>> result(runtime_);
  unfetched_.emplace_back(++calls_, kind, std::move(key), std::move(contents));
  unanswered_.emplace(calls_, result);
  called_.notify();
  co_return co_await result;
}

Task<StoreCall> RelayedStore::serve(NextStoreCall request) {
  if (const auto call = unanswered_.extract(request.answered))
    call.mapped().set(std::exchange(request.result, {}));
  while (unfetched_.empty()) co_await called_.wait();
  StoreCall next = std::move(unfetched_.front());
  unfetched_.pop_front();
  co_return next;
}

Task<> relay_calls(Rpc& rpc, Address node, uint64_t channel, ObjectStore& store) {
  for (NextStoreCall next{channel};;) {
    const StoreCall call = or_throw(co_await rpc.call(node, next, kCopyTimeMax));
    if (!call.key.starts_with(kDataPrefix))
      throw Error(sqlstate::kProtocolViolation, "node {} has asked for {}", node, call.key);
    next = {channel, call.number};
    switch (call.kind) {
      case StoreCall::Kind::kGet:
        next.result = co_await store.get(call.key);
        break;
      case StoreCall::Kind::kPut:
        co_await store.put(call.key, call.contents);
        break;
      case StoreCall::Kind::kList:
        next.result = to_bytes(co_await store.list_all(call.key));
    }
  }
}

}  // namespace millrace::backup
