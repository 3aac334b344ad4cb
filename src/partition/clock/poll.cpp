#include "partition/clock/poll.h"

#include <algorithm>

namespace millrace::partition {
namespace {

constexpr size_t kReaders = 3;
constexpr Duration kPausePerNode = 10ms;
constexpr int kPeriodsKept = 4;
constexpr Duration kRetryPause = 300ms;
// An answer that was held up makes its time too early, so one that takes longer is not used.
constexpr Duration kAnswerTimeMax = 800ms;
constexpr Duration kFirstReadingWait = 300ms;

}  // namespace

ClockPoll::ClockPoll(Rpc& rpc) : rpc_(rpc), runtime_(rpc.runtime()), has_most_(runtime_) {
  handlers_.push_back(rpc.serve<ReadWallClock>(
      [this](Caller, ReadWallClock) -> Task<Timestamp> { co_return runtime_.wall_time(); }));
  handlers_.push_back(rpc.serve<ReadWallClocks>([this](Caller, ReadWallClocks) { return serve(); }));
}

Duration ClockPoll::period() const { return std::max<Duration>(kPausePerNode * nodes_.size(), 1s); }

std::vector<Timestamp> ClockPoll::times() {
  const Instant now = runtime_.now();
  fetch_until_ = now + period();
  if (!std::exchange(is_fetching_, true)) tasks_.spawn(keep_fetching());
  if (now - fetched_at_ > period() * kPeriodsKept) return {};
  std::vector<Timestamp> times = fetched_;
  for (Timestamp& time : times) time += now - fetched_at_;
  return times;
}

Task<> ClockPoll::keep_fetching() {
  while (runtime_.now() < fetch_until_) {
    co_await fetch();
    co_await sleep(runtime_, are_most(fetched_.size()) ? period() : kRetryPause);
  }
  is_fetching_ = false;
}

Task<> ClockPoll::fetch() {
  std::optional<size_t> most_heard;
  const auto ask = [&](Address reader) -> Task<> {
    const Instant asked_at = runtime_.now();
    Result<std::vector<Timestamp>> times = co_await rpc_.call(reader, ReadWallClocks{}, kAnswerTimeMax);
    if (!times || runtime_.now() - asked_at > kAnswerTimeMax || times->size() <= most_heard) co_return;
    most_heard = times->size();
    fetched_at_ = runtime_.now();
    fetched_ = std::move(*times);
  };
  for (size_t tries = 0; tries < std::min(kReaders, nodes_.size()); ++tries, ++preferred_reader_) {
    co_await ask(nodes_[preferred_reader_ % std::min(kReaders, nodes_.size())]);
    if (are_most(most_heard.value_or(0))) co_return;
  }
  if (!most_heard) co_await ask(rpc_.self());
}

Task<std::vector<Timestamp>> ClockPoll::serve() {
  read_until_ = runtime_.now() + period() * 2;
  if (!std::exchange(is_reading_, true)) tasks_.spawn(keep_reading());
  if (!are_most(readings_.size())) co_await has_most_.wait_for(kFirstReadingWait);
  std::vector<Timestamp> times;
  for (const Reading& reading : std::views::values(readings_))
    times.push_back(reading.time + (runtime_.now() - reading.at));
  co_return times;
}

Task<> ClockPoll::keep_reading() {
  while (runtime_.now() < read_until_) {
    const Instant now = runtime_.now();
    std::erase_if(readings_,
                  [&](const auto& node) { return now - node.second.at > period() * kPeriodsKept; });
    std::vector<Task<>> reads;
    for (const Address& node : nodes_) {
      const auto known = readings_.find(node);
      if (known == readings_.end() || now - known->second.at >= period()) reads.push_back(read(node));
    }
    co_await when_all(runtime_, std::move(reads));
    co_await sleep(runtime_, are_most(readings_.size()) ? 1s : kRetryPause);
  }
  readings_.clear();
  is_reading_ = false;
}

Task<> ClockPoll::read(Address node) {
  const Instant asked_at = runtime_.now();
  const Result<Timestamp> time = co_await rpc_.call(node, ReadWallClock{}, kAnswerTimeMax);
  if (!time || runtime_.now() - asked_at > kAnswerTimeMax) co_return;
  readings_[node] = {runtime_.now(), *time};
  if (are_most(readings_.size())) has_most_.notify();
}

}  // namespace millrace::partition
