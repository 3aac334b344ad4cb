// Has nodes copy to and from a backup's location: by themselves where they can, and else through this
// process.
#pragma once

#include <set>

#include "backup/command/commands.h"
#include "backup/node/relay.h"
#include "base/semaphore.h"

namespace millrace::backup {

inline constexpr size_t kPartitionsPerNode = 4;  // That are copied at once.

class Dispatcher {
 public:
  // `proof` is the key of an object that only this location has.
  Dispatcher(const Session& session, const Place& place, std::string proof)
      : session_(session), place_(place), proof_(std::move(proof)), relays_(session.runtime(), kRelaysMax) {}

  // Fills in the request's `access`.
  template <class Request>
  Task<Result<typename Request::Reply>> call(Address node, Request request) {
    for (int renewals = 0; !relayed_.contains(node); ++renewals) {
      const Location location = co_await place_.store.renewed(place_.location, "");
      request.access = Direct{location, proof_};
      auto reply = co_await session_.rpc.call(node, request, kCopyTimeMax);
      if (reply || !reply.error().is(sqlstate::kStoreFailed)) co_return reply;
      if (renewals < kRenewalsMax &&
          co_await place_.store.renewed(location, reply.error().message()) != location)
        continue;
      if (relayed_.empty()) {
        session_.report(
            fmt::format("Nodes that cannot use the location copy through this process. For {}, {}", node,
                        reply.error().message()));
      }
      relayed_.insert(node);
    }

    const Semaphore::Permit permit = co_await relays_.acquire();
    const uint64_t channel = session_.runtime().random();
    request.access = Relayed{channel};
    const Future<Result<typename Request::Reply>> reply(session_.runtime());
    const auto ask = [&] -> Task<> { reply.set(co_await session_.rpc.call(node, request, kCopyTimeMax)); };
    const auto watched = [&](Task<> task) -> Task<> {
      try {
        co_await task;
      } catch (const Error& error) {
        reply.set(std::unexpected(error));
      }
    };
    TaskScope tasks;
    tasks.spawn(watched(ask()));
    for (size_t i = 0; i < kCallsPerRelay; ++i)
      tasks.spawn(watched(relay_calls(session_.rpc, node, channel, place_.store)));
    co_return co_await reply;
  }

 private:
  static constexpr size_t kRelaysMax = 3;
  static constexpr size_t kCallsPerRelay = 2;
  static constexpr int kRenewalsMax = 3;  // A copy that outlasts so many credentials is relayed.

  const Session& session_;
  const Place& place_;
  std::string proof_;
  std::set<Address> relayed_;
  Semaphore relays_;
};

}  // namespace millrace::backup
