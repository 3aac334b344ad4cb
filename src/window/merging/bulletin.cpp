#include "window/merging/bulletin.h"

namespace millrace::window {
namespace {

constexpr Duration kFinalsKeptFor = 5s;
constexpr size_t kFinalRowsMax = 1 << 19;

Timestamp end_of(const SharedEdition& edition) { return edition->result.window.end; }

}  // namespace

SharedEdition Bulletin::final_after(Timestamp end) const {
  const auto found =
      std::ranges::upper_bound(finals_, end, {}, [](const Final& final) { return end_of(final.edition); });
  return found == finals_.end() ? nullptr : found->edition;
}

void Bulletin::skip_to(Timestamp through, uint32_t restated) {
  advance(through);
  from_ = through_;
  restated_ = restated;
  finals_.clear();
  final_rows_ = 0;
}

void Bulletin::add_final(SharedEdition edition, Instant now) {
  if (end_of(edition) <= through_) return;
  advance(end_of(edition));
  final_rows_ += edition->result.rows.rows;
  finals_.push_back({std::move(edition), now});
  trim(now);
}

void Bulletin::advance(Timestamp through) {
  through_ = std::max(through_, through);
  provisional_.erase(provisional_.begin(), provisional_.upper_bound(through_));
}

void Bulletin::revise(SharedEdition edition) {
  const Timestamp end = end_of(edition);
  if (end > through_) provisional_[end] = std::move(edition);
}

void Bulletin::stop_revising_before(Timestamp end) {
  revised_from_ = end;
  provisional_.erase(provisional_.begin(), provisional_.lower_bound(end));
}

void Bulletin::set_missing(std::vector<partition::PartitionId> missing) {
  missing_ = std::move(missing);
  for (auto& [end, edition] : provisional_) {
    if (missing_.empty() || edition->result.status == Status::kIncomplete) continue;
    Edition marked = *edition;
    marked.result.status = marked.basis.status = Status::kIncomplete;
    edition = std::make_shared<Edition>(std::move(marked));
  }
}

void Bulletin::trim(Instant now) {
  while (finals_.size() > 1 &&
         (now - finals_.front().added > kFinalsKeptFor || final_rows_ > kFinalRowsMax)) {
    from_ = end_of(finals_.front().edition);
    final_rows_ -= finals_.front().edition->result.rows.rows;
    finals_.pop_front();
  }
}

Seen Bulletin::seen(ViewId view, bool wants_provisional) const {
  Seen seen{view, through_, restated_};
  if (!wants_provisional) return seen;
  seen.missing = missing_;
  seen.provisional.emplace();
  for (const auto& [end, edition] : provisional_) seen.provisional->emplace(end, edition->basis);
  return seen;
}

std::optional<News> Bulletin::news_for(const Seen& seen) const {
  if (restated_ < seen.restated) return {};
  News news{seen.view, std::max(from_, seen.through), through_, restated_};
  for (const Final& final : finals_) {
    if (end_of(final.edition) > seen.through) news.finals.push_back(final.edition);
  }
  if (seen.provisional) {
    const std::map<Timestamp, Basis>& had = *seen.provisional;
    news.revised_from = revised_from_;
    news.missing = missing_;
    for (const auto& [end, edition] : provisional_) {
      const auto found = had.find(end);
      if (end > seen.through && (found == had.end() || found->second != edition->basis))
        news.provisional.push_back(edition);
    }
  }
  if (through_ <= seen.through && restated_ == seen.restated && news.provisional.empty() &&
      news.missing == seen.missing)
    return {};
  return news;
}

void Bulletin::apply(News news, Instant now) {
  if (news.restated < restated_) return;
  if (news.restated > restated_ || news.from > through_) skip_to(news.from, news.restated);
  for (SharedEdition& edition : news.finals) add_final(std::move(edition), now);
  advance(news.through);
  stop_revising_before(news.revised_from);
  for (SharedEdition& edition : news.provisional) revise(std::move(edition));
  set_missing(std::move(news.missing));
}

}  // namespace millrace::window
