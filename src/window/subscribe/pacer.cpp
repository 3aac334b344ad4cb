#include "window/subscribe/pacer.h"

namespace millrace::window {
namespace {

// About a millisecond of work.
constexpr size_t kPerTurnMin = 24;
// A loop that is busy has long turns, so one more goes for each such time. That is about half of the loop.
constexpr Duration kTurnTimePerSubscriber = 100us;

}  // namespace

Task<> Pacer::wait(For what) {
  if (!timer_ && admitted_++ < kPerTurnMin) co_return;
  if (!timer_) await_next_turn();
  const Future<> admitted = waiting_.at(std::to_underlying(what)).emplace_back(runtime_);
  co_await admitted;
}

void Pacer::admit_some() {
  auto& [results, notices] = waiting_;
  const auto admit = [&](std::deque<Future<>>& queue, size_t most) {
    for (; !queue.empty() && admitted_ < most; queue.pop_front(), ++admitted_) queue.front().set();
  };
  const size_t most = kPerTurnMin + (runtime_.now() - waiting_since_) / kTurnTimePerSubscriber;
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
