#include "catalog/model/shards.h"
#include "catalog/service.h"

namespace millrace::catalog {
namespace {

class LocalService final : public Service {
 public:
  LocalService(Runtime& runtime, State state)
      : state_(std::make_shared<State>(std::move(state))), changes_(runtime) {}

  std::shared_ptr<const State> state() const override { return state_; }
  Signal& changes() override { return changes_; }
  Task<Result<>> sync() override { co_return {}; }

  Task<Result<>> change(Change change) override {
    if (Result<> placed = place_new_tables(state_->nodes, 0, change); !placed) co_return placed;
    Result<State> next = changed(*state_, change);
    if (!next) co_return std::unexpected(next.error());
    add_first_shards(*next);
    state_ = std::make_shared<State>(std::move(*next));
    changes_.notify();
    co_return {};
  }

 private:
  std::shared_ptr<const State> state_;
  Signal changes_;
};

}  // namespace

std::unique_ptr<Service> make_local_service(Runtime& runtime, std::vector<Address> nodes) {
  State state{.cluster = 1, .version = 1, .layout = active_layout()};
  for (Address& address : nodes) state.nodes.push_back({.address = std::move(address)});
  return std::make_unique<LocalService>(runtime, std::move(state));
}

}  // namespace millrace::catalog
