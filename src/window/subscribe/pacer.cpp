#include "window/subscribe/pacer.h"

namespace millrace::window {
namespace {

// Work is counted in steps. Waking a subscriber is one, as is a write, and each so many of its bytes.
constexpr size_t kBytesPerStep = size_t{32} << 10;
// About a millisecond of work.
constexpr size_t kStepsPerTurnMin = 48;
// A loop that is busy has long turns, so one more goes for each such time. That is about a third of the loop.
constexpr Duration kTurnTimePerStep = 75us;
// Or steps that are slow would make the next turn longer still.
constexpr size_t kStepsPerTurnMax = 256;

}  // namespace

Task<> Pacer::wait(For what, size_t bytes) {
  const size_t steps = 1 + bytes / kBytesPerStep;
  if (!timer_ && std::exchange(admitted_, admitted_ + steps) < kStepsPerTurnMin) co_return;
  if (!timer_) await_next_turn();
  const Future<> admitted(runtime_);
  waiting_.at(std::to_underlying(what)).push_back({admitted, steps});
  co_await admitted;
}

void Pacer::admit_some() {
  auto& [results, notices] = waiting_;
  const auto admit = [&](std::deque<Waiter>& queue, size_t most) {
    for (; !queue.empty() && admitted_ < most; queue.pop_front()) {
      admitted_ += queue.front().steps;
      queue.front().admitted.set();
    }
  };
  const size_t most = std::min<size_t>(
      kStepsPerTurnMin + (runtime_.now() - waiting_since_) / kTurnTimePerStep, kStepsPerTurnMax);
  admitted_ = 0;
  admit(notices, most / 8);
  admit(results, most);
  admit(notices, most);
  timer_ = nullptr;
  if (!results.empty() || !notices.empty()) await_next_turn();
}

void Pacer::await_next_turn() {
  waiting_since_ = runtime_.now();
  timer_ = runtime_.after(0s, [this] { admit_some(); });
}

}  // namespace millrace::window
