// What the parts of this layer share on one node.
#pragma once

#include "partition/host.h"

namespace millrace::window {

struct Context {
  Context(partition::Host& partitions, partition::Router& router)
      : rpc(router.rpc()),
        runtime(router.runtime()),
        partitions(partitions),
        router(router),
        memory(std::make_shared<MemoryBudget>(runtime.memory().windows_bytes_max())) {}

  Rpc& rpc;
  Runtime& runtime;
  partition::Host& partitions;
  partition::Router& router;
  std::shared_ptr<MemoryBudget> memory;  // This layer's part of the node's budget.
};

// Bytes counted against both the layer's budget and the node's. Safe to destroy on any thread.
class Charge {
 public:
  explicit Charge(const Context& context)
      : budget_(context.memory), layer_(*budget_), node_(context.runtime.memory()) {}

  void set(size_t bytes) {
    layer_.set(bytes);
    node_.set(bytes);
  }

  // One user may have half the budget. When it is spent, the large users must give way.
  bool is_excessive() const {
    const size_t limit = budget_->limit_bytes();
    return layer_.bytes() > (budget_->used_bytes() > limit ? limit / 16 : limit / 2);
  }

 private:
  std::shared_ptr<MemoryBudget> budget_;
  MemoryCharge layer_;
  MemoryCharge node_;
};

}  // namespace millrace::window
