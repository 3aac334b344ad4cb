// What the command line asks of a node on the cluster's port, to follow and to check a view.
#pragma once

#include "base/access.h"
#include "base/rpc.h"
#include "server/server.h"
#include "window/service.h"

namespace millrace::server {

// The next events of a subscription. The node keeps it between calls, for a while. After a failed call, go on
// with a new `id` and the last cursor, at any node.
struct WatchRequest {
  static constexpr std::string_view kName = "server.watch";
  using Reply = std::vector<window::EventPtr>;

  uint64_t id = 0;
  bool continues = false;  // An earlier call with this id has been answered.
  uint32_t view = 0;
  window::Emit emit = window::Emit::kAll;
  std::vector<std::string> after;
  std::optional<Timestamp> from;
  std::optional<std::string> where;

  Permission permission() const { return {Right::kRead, view}; }
};

struct VerifyRequest {
  static constexpr std::string_view kName = "server.verify";
  using Reply = window::Verification;

  uint32_t view = 0;
  TimeRange ends;
  int64_t windows_max = 0;

  Permission permission() const { return {Right::kRead, view}; }
};

// Answers both.
class RemoteViews {
 public:
  RemoteViews(Rpc& rpc, const Services& services);

 private:
  // The caller's address and user, the view and the id.
  using Key = std::tuple<Address, std::string, uint32_t, uint64_t>;

  struct Watch {
    std::unique_ptr<window::Subscription> subscription;
    catalog::Restrictions restrictions;  // That its filter applies.
    Timer expiry;
  };

  Task<WatchRequest::Reply> watch(Caller caller, WatchRequest request);
  Task<window::Verification> verify(Caller caller, VerifyRequest request);
  Task<window::ViewPtr> find_view(uint32_t id);

  const Services& services_;
  std::map<Key, Watch> resting_;
  std::vector<std::shared_ptr<void>> handlers_;
};

}  // namespace millrace::server
