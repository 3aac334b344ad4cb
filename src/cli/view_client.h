// What the commands about one view share.
#pragma once

#include "catalog/model/names.h"
#include "catalog/replication/client.h"
#include "catalog/replication/presence.h"
#include "cli/client.h"
#include "format/parse.h"
#include "format/print.h"
#include "partition/routing/inquiry.h"
#include "query/bind/view_advice.h"
#include "server/remote.h"

namespace millrace::cli {

class ViewClient {
 public:
  ViewClient(const ClientOptions& options, const std::string& name) : client_(options) {
    const catalog::State state =
        runtime().run(catalog::fetch_state_for_name(client_.rpc, client_.seeds, name));
    view_ = catalog::find(state.views, key_named(state, name));
    if (!view_) {
      throw query::not_a_view(state, key_named(state, name),
                              {sqlstate::kUndefinedTable, "view \"{}\" does not exist", name});
    }
    nodes_ = client_.seeds;
    learn(state);
    following_.spawn(follow());
  }

  SystemRuntime& runtime() { return client_.runtime; }
  const catalog::ViewDef& view() const { return *view_; }
  size_t node_count() const { return nodes_.size(); }

  // Nothing if the node is unavailable, and then the next call goes to another. Throws any other error.
  template <class Request>
  std::optional<typename Request::Reply> call(const Request& request, Duration timeout) {
    auto reply = runtime().run(call_first(request, timeout));
    if (reply || !reply.error().is(sqlstate::kUnavailable)) return or_throw(std::move(reply));
    last_failure_ = reply.error().message();
    if (++failures_ % nodes_.size() == 0)
      or_throw(runtime().run(catalog::check_same_cluster(client_.rpc, nodes_)));
    std::ranges::rotate(nodes_, nodes_.begin() + 1);
    moved_on_.notify();
    runtime().run(sleep(runtime(), 100ms));
    return std::nullopt;
  }

  const std::string& last_failure() const { return last_failure_; }

 private:
  // The node in use stays in front. Of the others, those that have left are forgotten, unless they are seeds.
  void learn(const catalog::State& state) {
    if (state.version < version_) return;
    version_ = state.version;
    const auto has_left = [&](const Address& node) {
      return !state.find_node(node) && std::ranges::count(client_.seeds, node) == 0;
    };
    nodes_.erase(std::remove_if(nodes_.begin() + 1, nodes_.end(), has_left), nodes_.end());
    for (const catalog::NodeDef& node : state.nodes) {
      names_[node.address] = node.address;
      if (std::ranges::count(nodes_, node.address) == 0) nodes_.push_back(node.address);
    }
  }

  Task<> follow() {
    while (true) {
      co_await moved_on_.wait_for(5s);
      if (const auto state = co_await catalog::fetch_state(client_.rpc, nodes_, 0s)) learn(*state);
    }
  }

  template <class Request>
  Task<Result<typename Request::Reply>> call_first(const Request& request, Duration timeout) {
    TaskScope tasks;
    tasks.spawn(inquire_after(nodes_.front()));
    co_return co_await client_.rpc.call(nodes_.front(), request, timeout);
  }

  // Silence in the middle of a long reply is taken for a stall of the line, unless another node has lost this
  // one too.
  Task<> inquire_after(Address node) {
    Rpc& rpc = client_.rpc;
    if (!names_.contains(node)) {
      const Result<Address> name = co_await rpc.call(node, catalog::ReadName{}, 5s);
      if (!name) co_return;
      names_[node] = *name;
    }
    const Address name = names_.at(node);
    const auto is_witness = [&](const Address& other) {
      return names_.contains(other) && names_.at(other) != name && rpc.can_reach(other);
    };
    for (;;) {
      co_await sleep(runtime(), 200ms);
      const auto witness = std::ranges::find_if(nodes_, is_witness);
      if (witness != nodes_.end() && rpc.doubts(node))
        co_await partition::give_up_if_lost(rpc, node, *witness, catalog::HasLostNode{name});
    }
  }

  Client client_;
  window::ViewPtr view_;
  std::vector<Address> nodes_;
  std::map<Address, Address> names_;  // In the catalog, as far as they are known.
  size_t failures_ = 0;
  std::string last_failure_;
  uint64_t version_ = 0;  // Of the newest catalog that was seen.
  Signal moved_on_{client_.runtime};
  TaskScope following_;
};

inline std::optional<Timestamp> parse_time_option(const std::string& text) {
  return text.empty() ? std::nullopt : std::optional(timestamp(format::parse_timestamp(text)));
}

inline std::string describe_window(TimeRange window) {
  return fmt::format("{} to {}", format::to_rfc3339(micros(window.begin)),
                     format::to_rfc3339(micros(window.end)));
}

}  // namespace millrace::cli
