#include "window/merging/result_log_set.h"

#include "base/bugs.h"

namespace millrace::window {
namespace {

// Outlasts the change of a combiner.
constexpr Duration kLease = 2 * kWaitMax + kListedEvery + 2s;
// Results come in bursts, and one answer can carry many.
constexpr Duration kLinger = 10ms;
constexpr Duration kFinalsKeptFor = 10s;
constexpr Duration kFinalsKeptWhenShort = 2s;
constexpr Duration kCrowdedFor = 20s;
constexpr size_t kViewBytesMax = size_t{32} << 20;
// An answer goes on adding finals, or revisions, until it is this large.
constexpr size_t kFinalsBytes = size_t{16} << 20;
constexpr size_t kRevisionsBytes = size_t{2} << 20;

}  // namespace

bool Outlet::wants_revisions() const {
  return !crowded_until && std::ranges::any_of(std::views::values(audiences), &Audience::wants_revisions);
}

bool Outlet::wants_changes() const {
  return std::ranges::any_of(std::views::values(audiences), &Audience::wants_changes);
}

int64_t Outlet::subscribers() const {
  int64_t count = 0;
  for (const auto& [node, audience] : audiences) count += audience.subscribers;
  return count;
}

Timestamp Outlet::delivered() const {
  Timestamp through = result_log.through();
  for (const auto& [node, audience] : audiences) through = std::min(through, audience.delivered);
  return through;
}

ResultLogSet::ResultLogSet(const Context& context, std::function<void()> on_demand)
    : context_(context), on_demand_(std::move(on_demand)), news_(context.runtime), charge_(context) {}

void ResultLogSet::set_spread(ViewId view, Spread spread) {
  if (spread == spread_of(view)) return;
  spreads_.erase(view);
  if (spread != Spread()) spreads_.emplace(view, spread);
  if (outlets_.erase(view) == 0) return;
  ++spreads_version_;
  listings_.clear();
  on_demand_();
  announce();
}

Spread ResultLogSet::spread_of(ViewId view) const {
  const auto found = spreads_.find(view);
  return found == spreads_.end() ? Spread() : found->second;
}

SharedOutlet ResultLogSet::follow(const Address& node, const Seen& seen, Instant until) {
  SharedOutlet& outlet = outlets_[seen.view];
  if (!outlet)
    outlet = std::make_shared<Outlet>(
        ResultLog(seen.through, seen.restated, seen.last_loss, context_.runtime.random() / 2),
        Signal(context_.runtime));
  if (seen.provisional.value_or(0) != 0 && outlet->result_log.is_foreign(seen))
    outlet->has_unknown_revisions = true;
  if (tasks_.size() == 0) tasks_.spawn(keep_running(context_.runtime, [this] { return tend(); }));
  const Outlet::Audience audience{seen.subscribers, seen.provisional.has_value(), seen.wants_changes, until,
                                  std::min(seen.through, seen.delivered)};
  const auto [place, is_new] = outlet->audiences.try_emplace(node, audience);
  const Outlet::Audience before = std::exchange(place->second, audience);
  if (is_new || before.subscribers != audience.subscribers ||
      before.wants_revisions != audience.wants_revisions || before.wants_changes != audience.wants_changes)
    on_demand_();
  return outlet;
}

void ResultLogSet::nudge(const Address& node) {
  nudged_.insert(node);
  announce();
}

void ResultLogSet::set_missing(std::vector<partition::PartitionId> missing) {
  if (std::exchange(missing_, std::move(missing)) != missing_) announce();
}

void ResultLogSet::close() {
  is_closed_ = true;
  tasks_.cancel();
  announce();
}

std::shared_ptr<const ResultLogSet::Listing> ResultLogSet::note(const Address& node,
                                                                const Interest& interest) {
  const Instant now = context_.runtime.now();
  const auto view_of = [](const Listing::Entry& entry) { return entry.seen.view; };
  if (!interest.amends) {
    const auto listing = std::make_shared<Listing>(interest.listing, now + 2 * kListedEvery);
    for (const Seen& seen : interest.views) {
      if (const Spread spread = spread_of(seen.view); spread != seen.spread) {
        listing->moved.push_back(
            {.view = seen.view, .from = kBeginningOfTime, .through = kBeginningOfTime, .spread = spread});
      } else {
        listing->entries.emplace_back(seen, follow(node, seen, now + kLease));
      }
    }
    std::ranges::sort(listing->entries, {}, view_of);
    return listing->entries.empty() ? listing : listings_[node] = listing;
  }
  const auto kept = listings_.find(node);
  if (kept == listings_.end() || kept->second->id != interest.listing || kept->second->until < now)
    return nullptr;
  std::vector<Listing::Entry>& entries = kept->second->entries;
  for (const Seen& seen : interest.views) {
    const auto entry = std::ranges::lower_bound(entries, seen.view, {}, view_of);
    if (entry == entries.end() || entry->seen.view != seen.view || entry->seen.spread != seen.spread)
      return nullptr;
    *entry = {seen, follow(node, seen, now + kLease)};
  }
  return kept->second;
}

Task<FollowReply> ResultLogSet::answer(Address node, Interest interest) {
  const Instant deadline = context_.runtime.now() + kWaitMax;
  nudged_.erase(node);
  const std::shared_ptr<const Listing> listing = note(node, interest);
  if (!listing) co_return FollowReply{.missing = missing_};
  if (!listing->moved.empty()) {
    FollowReply letter{news_for(*listing), missing_};
    std::ranges::copy(listing->moved, std::back_inserter(letter.news));
    co_return letter;
  }
  const uint64_t spreads_version = spreads_version_;
  for (bool is_over = false;;) {
    if (spreads_version != spreads_version_) co_return FollowReply{.missing = missing_};
    FollowReply letter{.news = news_for(*listing), .missing = missing_, .has_listing = true};
    if (!letter.news.empty() || letter.missing != interest.missing || nudged_.contains(node) || is_over ||
        is_closed_)
      co_return letter;
    is_over = !co_await news_.wait_until(deadline);
    if (!is_over && !nudged_.contains(node)) co_await sleep(context_.runtime, kLinger);
  }
}

// Starting at a random view, so that none can starve another.
std::vector<ResultDelta> ResultLogSet::news_for(const Listing& listing) const {
  const std::vector<Listing::Entry>& views = listing.entries;
  std::vector<std::tuple<const Seen*, const ResultLog*, ResultDelta>> candidates;
  const size_t first = context_.runtime.random();
  size_t bytes = 0;
  for (size_t i = 0; i < views.size() && bytes < kFinalsBytes; ++i) {
    const auto& [seen, outlet] = views[(first % views.size() + i) % views.size()];
    const ResultLog& result_log = outlet->result_log;
    if (!result_log.may_have_news_for(seen)) continue;
    ResultDelta news = result_log.finals_for(seen, kFinalsBytes / 16);
    bytes += news.bytes();
    candidates.emplace_back(&seen, &result_log, std::move(news));
  }
  std::vector<ResultDelta> all;
  for (auto& [seen, result_log, news] : candidates) {
    if (bytes < kRevisionsBytes) {
      const size_t others = bytes - news.bytes();
      result_log->add_revisions(*seen, news, kRevisionsBytes - bytes);
      bytes = others + news.bytes();
    }
    if (is_new(news, *seen)) all.push_back(std::move(news));
  }
  return all;
}

Task<> ResultLogSet::tend() {
  do {
    co_await sleep(context_.runtime, 1s);
    const Instant now = context_.runtime.now();
    size_t lapsed = 0;
    size_t bytes = 0;
    for (const auto& [id, outlet] : outlets_) {
      lapsed += std::erase_if(outlet->audiences,
                              [&](const auto& audience) { return audience.second.until <= now; });
      if (outlet->crowded_until && *outlet->crowded_until <= now) {
        outlet->crowded_until.reset();
        ++lapsed;
      }
      if (!outlet->wants_revisions()) {
        outlet->result_log.drop_provisional();
        outlet->revise_at = {};
      }
      trim(*outlet);
      if (!outlet->audiences.empty()) bytes += outlet->result_log.memory_bytes();
    }
    std::erase_if(outlets_, [](const auto& outlet) { return outlet.second->audiences.empty(); });
    std::erase_if(listings_, [&](const auto& listing) { return listing.second->until < now; });
    if (keep_in_bounds(bytes) || lapsed > 0) on_demand_();
  } while (!outlets_.empty());
}

// Finals that have been delivered stay a while for subscribers that resume. The others go only for lack of
// memory, and are then assembled again from their panes.
void ResultLogSet::trim(Outlet& outlet) const {
  const Instant now = context_.runtime.now();
  const ViewMemory& memory = *context_.memory;
  ResultLog& result_log = outlet.result_log;
  result_log.trim(now - (memory.is_short() ? kFinalsKeptWhenShort : kFinalsKeptFor), 0, outlet.delivered());
  result_log.trim(now - kFinalsKeptWhenShort,
                  charge_.is_excessive() ? 0 : std::max(kViewBytesMax, memory.room_bytes() / 8));
}

// The largest views go without revisions. True if any does anew.
bool ResultLogSet::keep_in_bounds(size_t bytes) {
  charge_.set(bytes);
  if (!charge_.is_excessive()) return false;
  std::multimap<size_t, Outlet*, std::greater<>> by_size;
  for (const auto& [id, outlet] : outlets_) {
    if (!outlet->result_log.provisional().empty())
      by_size.emplace(outlet->result_log.memory_bytes(), outlet.get());
  }
  for (const auto& [size, outlet] : by_size) {
    ++context_.runtime.metrics()["window_revisions_paused_total"];
    outlet->crowded_until = context_.runtime.now() + kCrowdedFor;
    outlet->has_unknown_revisions = true;
    outlet->result_log.drop_provisional();
    charge_.set(bytes -= size - outlet->result_log.memory_bytes());
    if (!charge_.is_excessive()) break;
  }
  return !by_size.empty();
}

}  // namespace millrace::window
