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
  for (const SharedRowChanges& some : changes) bytes += some->bytes();
  return bytes;
}

bool is_new(const ResultDelta& news, const Seen& seen) {
  if (news.last_loss != seen.last_loss) return news.last_loss > seen.last_loss;
  return news.through > seen.through || news.restated > seen.restated || !news.provisional.empty() ||
         !news.changes.empty() || news.is_suspended != seen.is_suspended ||
         news.lacked_dimension != seen.lacked_dimension;
}

SharedWindowVersion ResultLog::final_after(Timestamp end) const {
  const auto found = std::ranges::upper_bound(
      finals_, end, {}, [](const Final& final) { return end_of(final.window_version); });
  return found == finals_.end() ? nullptr : found->window_version;
}

SharedRowChanges ResultLog::next_changes(uint32_t restated, Stamp& place) const {
  for (auto next = std::ranges::upper_bound(changes_, place, {}, &Changes::stamp); next != changes_.end();
       ++next) {
    place = next->stamp;
    if (next->changes->last > restated) return next->changes;
  }
  return nullptr;
}

void ResultLog::add_changes(SharedRowChanges changes, Instant now) {
  const size_t bytes = changes->bytes();
  changes_bytes_ += bytes;
  changes_.push_back({std::move(changes), ++last_changes_stamp_, now, bytes});
}

SharedRowChanges ResultLog::take_oldest_changes() {
  Changes oldest = std::move(changes_.front());
  changes_.pop_front();
  changes_bytes_ -= oldest.bytes;
  return std::move(oldest.changes);
}

std::vector<SharedRowChanges> ResultLog::take_changes(uint32_t number) {
  std::vector<SharedRowChanges> taken;
  while (!changes_.empty() && changes_.front().changes->number <= number)
    taken.push_back(take_oldest_changes());
  return taken;
}

void ResultLog::skip_to(Timestamp through, uint32_t last_loss) {
  invariant(last_loss >= last_loss_, "a result log never forgets a loss");
  if (std::exchange(last_loss_, last_loss) < last_loss) {
    through_ = through;
    copied_through_ = 0;
    cover_ = {.exact_after = std::max(cover_.exact_after, last_loss)};
    while (!changes_.empty()) narrow_cover({take_oldest_changes()->last});
    restate(last_loss);
  }
  advance(through);
  skipped_through_ = from_ = through_;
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

void ResultLog::trim(Instant added_by, size_t bytes_max, Timestamp kept_after) {
  while (finals_.size() > 1 && finals_.front().added <= added_by && final_bytes_ > bytes_max &&
         end_of(finals_.front().window_version) <= kept_after)
    drop_oldest_final();
  while (!changes_.empty() && changes_.front().added <= added_by && changes_bytes_ > bytes_max)
    narrow_cover({take_oldest_changes()->last});
}

Seen ResultLog::seen(ViewId view, bool wants_provisional, bool wants_changes) const {
  return {.view = view,
          .through = through_,
          .restated = restated_,
          .last_loss = last_loss_,
          .provisional = wants_provisional ? std::optional(copied_through_) : std::nullopt,
          .wants_changes = wants_changes,
          .changes = changes_copied_through_,
          .is_suspended = is_suspended_,
          .lacked_dimension = lacked_dimension_};
}

void ResultLog::add_changes_for(const Seen& seen, ResultDelta& news, size_t bytes_max) const {
  news.cover = cover_;
  Stamp place = seen.changes > last_changes_stamp_ ? 0 : seen.changes;
  for (size_t bytes = 0; const SharedRowChanges next = next_changes(seen.restated, place);) {
    if (!seen.wants_changes) {
      news.cover.narrow({next->last});
      continue;
    }
    if (bytes > bytes_max && next->number > news.changes.back()->number) {
      news.restated = std::min(news.restated, next->number - 1);
      return;
    }
    bytes += news.changes.emplace_back(next)->bytes();
    news.changes_stamp = place;
  }
  news.changes_stamp = last_changes_stamp_;
}

bool ResultLog::may_have_news_for(const Seen& seen) const {
  return last_loss_ != seen.last_loss || through_ > seen.through || restated_ > seen.restated ||
         is_suspended_ != seen.is_suspended || lacked_dimension_ != seen.lacked_dimension ||
         seen.provisional.value_or(last_stamp_) != last_stamp_ ||
         (seen.wants_changes && seen.changes != last_changes_stamp_ && !changes_.empty());
}

ResultDelta ResultLog::finals_for(const Seen& seen, size_t bytes_max) const {
  ResultDelta news{seen.view, last_loss_ > seen.last_loss ? from_ : std::max(from_, seen.through), through_,
                   restated_, last_loss_};
  add_changes_for(seen, news, bytes_max);
  news.revised_from = revised_from_;
  news.is_suspended = is_suspended_;
  news.lacked_dimension = lacked_dimension_;
  news.spread = seen.spread;
  if (seen.is_full && seen.last_loss == last_loss_) {
    news.from = news.through = std::min(through_, seen.through);
    return news;
  }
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
  if (news.last_loss < last_loss_) return;
  if (news.last_loss > last_loss_ || news.from > through_) skip_to(news.from, news.last_loss);
  for (SharedRowChanges& changes : news.changes) add_changes(std::move(changes), now);
  changes_copied_through_ = news.changes_stamp;
  narrow_cover(news.cover);
  restate(news.restated);
  is_suspended_ = news.is_suspended;
  lacked_dimension_ = news.lacked_dimension;
  for (SharedWindowVersion& window_version : news.finals) add_final(std::move(window_version), now);
  advance(news.through);
  stop_revising_before(news.revised_from);
  for (SharedWindowVersion& window_version : news.provisional) revise(std::move(window_version));
  copied_through_ = news.stamp.value_or(copied_through_);
}

}  // namespace millrace::window
