#include "window/merging/shard_copies.h"

namespace millrace::window {

size_t ShardCopies::memory_bytes() const {
  size_t bytes = 0;
  for (const ResultLog& copy : copies_) bytes += copy.memory_bytes();
  return bytes;
}

bool ShardCopies::is_full(size_t part) const {
  return copies_[part].final_bytes() > unjoined_bytes_max_ / copies_.size();
}

Seen ShardCopies::seen(size_t part, ViewId view, const Outlet& outlet) const {
  Seen seen = copies_[part].seen(view, outlet.wants_revisions(), outlet.wants_changes());
  seen.subscribers = outlet.subscribers();
  seen.spread = spread_;
  seen.delivered = outlet.delivered();
  seen.is_full = is_full(part);
  return seen;
}

void ShardCopies::take(size_t part, ResultDelta news, Instant now) {
  has_new_revisions_ |= !news.provisional.empty();
  copies_[part].apply(std::move(news), now);
}

void ShardCopies::follow_demand(const Outlet& outlet) {
  // What was dropped while nobody wanted it must be joined again.
  if (!outlet.wants_revisions() || outlet.result_log.provisional().empty()) joined_.clear();
  if (!outlet.wants_revisions()) std::ranges::for_each(copies_, &ResultLog::drop_provisional);
  has_new_revisions_ = true;
}

void ShardCopies::trim(Instant added_by, size_t bytes_max, Timestamp kept_after) {
  for (ResultLog& copy : copies_) copy.trim(added_by, bytes_max / copies_.size(), kept_after);
}

ResultDelta ShardCopies::join(ViewId view, const ResultLog& whole, Metrics& metrics) {
  ResultDelta news{view, kBeginningOfTime, kEndOfTime, UINT32_MAX, copies_[0].last_loss()};
  for (const ResultLog& copy : copies_) {
    if (copy.last_loss() != news.last_loss) return {view, kBeginningOfTime, kBeginningOfTime};
    news.restated = std::min(news.restated, copy.restated());
    news.cover.narrow({copy.exact_after(), copy.covered_after()});
    news.from = std::max(news.from, copy.from());
    news.through = std::min(news.through, copy.through());
    news.revised_from = std::max(news.revised_from, copy.revised_from());
    news.is_suspended |= copy.is_suspended();
    news.lacked_dimension = std::max(news.lacked_dimension, copy.lacked_dimension());
  }
  if (news.last_loss == whole.last_loss()) news.from = std::max(news.from, whole.through());
  news.from = std::min(news.from, news.through);

  std::map<Timestamp, std::vector<SharedWindowVersion>> finals;
  for (size_t part = 0; part < copies_.size(); ++part) {
    ResultLog& copy = copies_[part];
    for (Timestamp end = news.from; SharedWindowVersion window_version = copy.final_after(end);) {
      end = window_version->result.window.end;
      if (end > news.through) break;
      finals.try_emplace(end, copies_.size()).first->second[part] = std::move(window_version);
    }
    copy.drop_finals_through(news.through);
  }
  for (const auto& [end, shards] : finals) {
    if (news.finals.emplace_back(placed(joined(shards), spread_))->is_consistent()) continue;
    // Subscribers read the windows that the log has skipped.
    ++metrics["window_finals_disputed_total"];
    news.finals.clear();
    news.from = end;
  }
  std::vector<std::vector<SharedRowChanges>> changes;
  changes.reserve(copies_.size());
  for (ResultLog& copy : copies_) changes.push_back(copy.take_changes(news.restated));
  news.changes = joined(changes, news.cover.covered_after);
  for (const SharedRowChanges& some : news.changes) {
    if (some->is_ahead()) news.cover.narrow({some->last});
  }
  join_revisions(news);
  return news;
}

// Every shard revises a window when it gains a record, so waiting for all makes one revision of each round.
void ShardCopies::join_revisions(ResultDelta& news) {
  joined_.erase(joined_.begin(), joined_.upper_bound(news.through));
  if (!std::exchange(has_new_revisions_, false)) return;
  for (const auto& [end, first] : copies_[0].provisional()) {
    std::vector<SharedWindowVersion> shards;
    std::vector<Basis> bases;
    for (const ResultLog& copy : copies_) {
      const auto found = copy.provisional().find(end);
      if (found == copy.provisional().end()) break;
      bases.push_back(shards.emplace_back(found->second)->basis);
    }
    std::vector<Basis>& last = joined_[end];
    if (shards.size() < copies_.size() || bases == last) continue;
    const bool agree = std::ranges::all_of(bases, [&](const Basis& basis) {
      return basis.records == bases[0].records && basis.is_whole == bases[0].is_whole;
    });
    if (!agree && !last.empty() && !std::ranges::equal(bases, last, std::not_equal_to())) continue;
    SharedWindowVersion all = placed(joined(shards), spread_);
    if ((all->basis.is_whole || spread_.is_by_value) && !all->is_consistent()) continue;
    last = std::move(bases);
    news.provisional.push_back(std::move(all));
  }
}

}  // namespace millrace::window
