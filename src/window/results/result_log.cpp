#include "window/results/result_log.h"

namespace millrace::window {
namespace {

Timestamp end_of(const SharedWindowVersion& window_version) { return window_version->result.window.end; }

size_t bytes_to_send(const WindowVersion& window_version) {
  size_t bytes = 0;
  for (const Piece& piece : window_version.pieces) bytes += piece.result.size();
  return bytes;
}

}  // namespace

size_t ResultDelta::bytes() const {
  size_t bytes = 0;
  for (const SharedWindowVersion& window_version : finals) bytes += bytes_to_send(*window_version);
  for (const SharedWindowVersion& window_version : provisional) bytes += bytes_to_send(*window_version);
  return bytes;
}

bool is_new(const ResultDelta& news, Timestamp through, uint32_t restated) {
  return news.restated > restated ||
         (news.restated == restated && (news.through > through || !news.provisional.empty()));
}

SharedWindowVersion ResultLog::final_after(Timestamp end) const {
  const auto found = std::ranges::upper_bound(
      finals_, end, {}, [](const Final& final) { return end_of(final.window_version); });
  return found == finals_.end() ? nullptr : found->window_version;
}

void ResultLog::skip_to(Timestamp through, uint32_t restated) {
  invariant(restated >= restated_, "a bulletin never forgets a restatement");
  if (std::exchange(restated_, restated) < restated) {
    through_ = through;
    copied_through_ = 0;
  }
  advance(through);
  from_ = through_;
  finals_.clear();
  final_bytes_ = 0;
}

void ResultLog::add_final(SharedWindowVersion window_version, Instant now) {
  if (end_of(window_version) <= through_) return;
  advance(end_of(window_version));
  const size_t bytes = window_version->memory_bytes();
  final_bytes_ += bytes;
  finals_.push_back({std::move(window_version), now, bytes});
}

void ResultLog::advance(Timestamp through) {
  through_ = std::max(through_, through);
  drop_provisional_before(through_ + 1us);
}

void ResultLog::revise(SharedWindowVersion window_version) {
  const Timestamp end = end_of(window_version);
  if (end <= through_) return;
  provisional_bytes_ += window_version->memory_bytes();
  if (const SharedWindowVersion replaced = std::exchange(provisional_[end], std::move(window_version)))
    provisional_bytes_ -= replaced->memory_bytes();
  stamps_[end] = ++last_stamp_;
}

void ResultLog::stop_revising_before(Timestamp end) {
  revised_from_ = end;
  drop_provisional_before(end);
}

void ResultLog::drop_provisional() {
  drop_provisional_before(Timestamp::max());
  copied_through_ = 0;
}

void ResultLog::drop_provisional_before(Timestamp end) {
  for (; !provisional_.empty() && provisional_.begin()->first < end;
       provisional_.erase(provisional_.begin())) {
    provisional_bytes_ -= provisional_.begin()->second->memory_bytes();
    stamps_.erase(stamps_.begin());
  }
}

void ResultLog::drop_oldest_final() {
  from_ = end_of(finals_.front().window_version);
  final_bytes_ -= finals_.front().bytes;
  finals_.pop_front();
}

void ResultLog::drop_finals_through(Timestamp end) {
  while (!finals_.empty() && end_of(finals_.front().window_version) <= end) drop_oldest_final();
}

void ResultLog::trim(Instant added_by, size_t bytes_max) {
  while (finals_.size() > 1 && finals_.front().added <= added_by && final_bytes_ > bytes_max)
    drop_oldest_final();
}

Seen ResultLog::seen(ViewId view, bool wants_provisional) const {
  return {view, through_, restated_, wants_provisional ? std::optional(copied_through_) : std::nullopt};
}

ResultDelta ResultLog::finals_for(const Seen& seen, size_t bytes_max) const {
  ResultDelta news{seen.view, restated_ > seen.restated ? from_ : std::max(from_, seen.through), through_,
                   restated_};
  news.revised_from = revised_from_;
  size_t bytes = 0;
  for (SharedWindowVersion next = final_after(news.from); next; next = final_after(end_of(next))) {
    if (bytes > bytes_max) {
      news.through = end_of(news.finals.back());
      break;
    }
    bytes += bytes_to_send(*news.finals.emplace_back(next));
  }
  return news;
}

void ResultLog::add_revisions(const Seen& seen, ResultDelta& news, size_t bytes_max) const {
  if (!seen.provisional || seen.provisional == last_stamp_ || news.through < through_) return;
  const Stamp had = *seen.provisional > last_stamp_ ? first_stamp_ : *seen.provisional;
  std::map<Stamp, Timestamp> lacking;
  for (const auto& [end, stamp] : stamps_) {
    if (stamp > had && end > seen.through) lacking.emplace(stamp, end);
  }
  size_t bytes = 0;
  for (const auto& [stamp, end] : lacking) {
    if (bytes > bytes_max) return;
    bytes += bytes_to_send(*news.provisional.emplace_back(provisional_.at(end)));
    news.stamp = stamp;
  }
  news.stamp = last_stamp_;
}

void ResultLog::apply(ResultDelta news, Instant now) {
  if (news.restated < restated_) return;
  if (news.restated > restated_ || news.from > through_) skip_to(news.from, news.restated);
  for (SharedWindowVersion& window_version : news.finals) add_final(std::move(window_version), now);
  advance(news.through);
  stop_revising_before(news.revised_from);
  for (SharedWindowVersion& window_version : news.provisional) revise(std::move(window_version));
  copied_through_ = news.stamp.value_or(copied_through_);
}

}  // namespace millrace::window
