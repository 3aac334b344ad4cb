// Lets a node use a store that only the command can reach.
//
// The command fetches the calls, rather than being called, since only a client's calls allow for a slow line.
#pragma once

#include <deque>

#include "backup/node/protocol.h"

namespace millrace::backup {

// The node's end of one channel. If the store fails, the command cancels the request that is using it.
class RelayedStore final : public ObjectStore {
 public:
  explicit RelayedStore(Runtime& runtime) : runtime_(runtime), called_(runtime) {}

  Task<std::optional<Bytes>> get(std::string key) override;
  Task<> put(std::string key, Bytes contents) override;
  Task<> remove(std::string /*key*/) override { panic("nodes delete no objects"); }
  Task<std::vector<ObjectInfo>> list(std::string prefix, size_t enough) override;

  Task<StoreCall> serve(NextStoreCall request);

 private:
  Task<std::optional<Bytes>> call(StoreCall::Kind kind, std::string key, Bytes contents = {});

  Runtime& runtime_;
  uint64_t calls_ = 0;
  std::deque<StoreCall> unfetched_;
  std::map<uint64_t, Future<std::optional<Bytes>>> unanswered_;
  Signal called_;
};

// The command's end. It makes the node's calls until it is cancelled, or throws.
Task<> relay_calls(Rpc& rpc, Address node, uint64_t channel, ObjectStore& store);

}  // namespace millrace::backup
