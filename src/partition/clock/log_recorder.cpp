#include "partition/clock/log_recorder.h"

#include <algorithm>

#include "base/unexpected.h"

namespace millrace::partition {

bool LogRecorder::has(const Leading& log) const {
  const auto found = reached_.find(log.partition);
  return found != reached_.end() && found->second.term == log.term && found->second.index >= log.last_command;
}

Task<> LogRecorder::record(std::vector<Leading> logs, bool as_head) {
  const auto is_recorded = std::bind_front(&LogRecorder::has, this);
  std::erase_if(logs, is_recorded);
  if (logs.empty()) co_return;
  std::ranges::copy(logs, std::back_inserter(unsent_));
  sends_as_head_ |= as_head;
  const uint64_t round = rounds_begun_ + 1;
  if (rounds_begun_ == rounds_ended_) {
    ++rounds_begun_;
    tasks_.spawn(send());
  }
  while (rounds_ended_ < round && !std::ranges::all_of(logs, is_recorded)) co_await answered_.wait();
}

Task<RecordThroughHead::Reply> LogRecorder::serve(RecordThroughHead request) {
  co_await record(request.record.logs, true);
  RecordLogs::Answer answer{.seal = seal_};
  for (const Leading& log : request.record.logs) answer.reached.push_back(reached_[log.partition]);
  co_return {std::move(answer)};
}

Task<> LogRecorder::send() {
  for (;; ++rounds_begun_) {
    RecordLogs request{table_, std::exchange(unsent_, {})};
    std::erase_if(request.logs, std::bind_front(&LogRecorder::has, this));
    std::optional<RecordLogs::Answer> answer;
    try {
      const auto agent = std::exchange(sends_as_head_, false) ? std::nullopt : follower_->head();
      if (!request.logs.empty()) {
        answer = co_await (
            agent ? ask_role(router_, table_, *agent, 0s, 2s, [&] { return RecordThroughHead{request}; })
                  : ask_clock(router_, table_, 500ms, [&] { return request; }));
      }
    } catch (const Error& error) {
      note_if_unexpected(router_.runtime().metrics(), error, {sqlstate::kUndefinedTable});
      answer.reset();  // The table is being dropped.
    }
    for (size_t i = 0; answer && i < request.logs.size(); ++i) {
      consensus::EntryId& known = reached_[request.logs[i].partition];
      known = std::max(known, answer->reached.at(i));
      seal_ = std::max(seal_, answer->seal);
    }
    ++rounds_ended_;
    answered_.notify();
    if (unsent_.empty()) co_return;
  }
}

}  // namespace millrace::partition
