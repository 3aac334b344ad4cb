#include "base/memory_gate.h"

#include "base/async.h"

namespace millrace {
namespace {

constexpr Duration kTurnTime = 1s;
constexpr Duration kPatience = 30s;
constexpr Duration kLookWithin = 50ms;

size_t bytes_in_use(Runtime& runtime) { return runtime.metrics()[kMemoryInUse]; }

bool is_shut(Runtime& runtime, BulkWork kind) {
  return kind != BulkWork::kPages &&
         bytes_in_use(runtime) >= MemoryMarks(runtime.memory().limit_bytes()).full_bytes;
}

Metrics::Value& metric(Runtime& runtime, std::string_view name, BulkWork kind) {
  constexpr std::array kKinds = {"loads", "queries", "pages"};
  return runtime.metrics()[fmt::format(R"({}{{of="{}"}})", name, kKinds.at(std::to_underlying(kind)))];
}

class Turn {
 public:
  Turn(Runtime& runtime, BulkWork kind, Metrics::Value& holders)
      : runtime_(runtime), kind_(kind), holders_(&holders) {
    ++holders;
    lapse_later();
  }
  Turn(const Turn&) = delete;
  ~Turn() { end(); }

 private:
  void lapse_later() {
    lapse_ = runtime_.after(kTurnTime, [this] {
      const Timer fired = std::move(lapse_);
      is_shut(runtime_, kind_) ? lapse_later() : end();
    });
  }

  void end() {
    if (holders_ != nullptr) --*std::exchange(holders_, nullptr);
  }

  Runtime& runtime_;
  BulkWork kind_;
  Metrics::Value* holders_;
  Timer lapse_;
};

}  // namespace

bool is_near_memory_limit(Runtime& runtime) {
  return bytes_in_use(runtime) >= MemoryMarks(runtime.memory().limit_bytes()).near_bytes;
}

// Waiters look at random moments, so each is as likely as any other to be next, and they do not all begin at
// once when there is room again.
Task<std::shared_ptr<void>> wait_for_memory(Runtime& runtime, BulkWork kind) {
  Metrics::Value& holders = metric(runtime, "memory_turns", kind);
  if (holders > 0) ++metric(runtime, "memory_waits_total", kind);
  for (const Instant deadline = runtime.now() + kPatience; is_near_memory_limit(runtime);) {
    if (holders == 0) co_return std::make_shared<Turn>(runtime, kind, holders);
    if (runtime.now() >= deadline && is_shut(runtime, kind))
      throw Error(sqlstate::kOutOfMemory, "this node has had no memory for more work for 30 s; try again");
    co_await sleep(runtime, Duration(runtime.random() % kLookWithin.count()));
  }
  co_return nullptr;
}

}  // namespace millrace
