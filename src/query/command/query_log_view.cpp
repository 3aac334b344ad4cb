#include "query/command/query_log_view.h"

#include "query/engine.h"

namespace millrace::query {
namespace {

// It is read most when things are slow or broken.
constexpr Duration kPatience = 1500ms;
constexpr size_t kNodesAtOnce = 4;

// Gives the logs of the nodes that answer, and holds only a few at a time.
class Listing {
 public:
  Listing(Engine& engine, const Viewer& viewer) : rpc_(engine.rpc), state_(viewer.catalog) {
    if (state_->allows(viewer.user, Right::kAdmin)) return;
    request_.asker = {viewer.user, state_->users.at(viewer.user)->incarnation};
  }

  Task<std::optional<Batch>> next() {
    if (std::exchange(is_first_, false)) co_await flush_all();
    while (logs_.empty() && !unread_.empty()) co_await read_some();
    if (logs_.empty()) co_return std::nullopt;
    Batch rows = std::move(logs_.back());
    logs_.pop_back();
    co_return rows;
  }

 private:
  Task<> flush_all() {
    const std::vector<catalog::NodeDef>& nodes = state_->nodes;
    co_await for_each_index(rpc_.runtime(), nodes.size(), nodes.size(), [&](size_t i) -> Task<> {
      if (co_await rpc_.call(nodes[i].address, FlushUsage(), kPatience)) unread_.push_back(nodes[i].address);
    });
  }

  Task<> read_some() {
    const size_t count = std::min(kNodesAtOnce, unread_.size());
    co_await for_each_index(rpc_.runtime(), count, count, [&](size_t i) -> Task<> {
      Result<Batch> rows = co_await rpc_.call(unread_[unread_.size() - 1 - i], request_, kPatience);
      if (rows && rows->rows > 0) logs_.push_back(std::move(*rows));
    });
    unread_.resize(unread_.size() - count);
  }

  Rpc& rpc_;
  std::shared_ptr<const catalog::State> state_;
  ListStatements request_;
  bool is_first_ = true;
  std::vector<Address> unread_;
  std::vector<Batch> logs_;
};

}  // namespace

void add_query_log_view(Engine& engine) {
  engine.virtual_tables.push_back({.schema = "millrace",
                                   .name = "query_log",
                                   .columns = QueryLog::columns(),
                                   .batches =
                                       [&engine](const Viewer& viewer) {
                                         return std::bind_front(&Listing::next,
                                                                std::make_shared<Listing>(engine, viewer));
                                       },
                                   .is_new = true});
}

}  // namespace millrace::query
