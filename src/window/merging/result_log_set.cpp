#include "window/merging/result_log_set.h"

namespace millrace::window {
namespace {

// Outlasts the change of a combiner.
constexpr Duration kLease = 2 * kWaitMax + 2s;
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

void trim(ResultLog& result_log, const Context& context) {
  const Instant now = context.runtime.now();
  result_log.trim(now - kFinalsKeptFor);
  result_log.trim(now - kFinalsKeptWhenShort, context.memory->is_short() ? 0 : kViewBytesMax);
}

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

ResultLogSet::ResultLogSet(const Context& context, std::function<void()> on_demand)
    : context_(context), on_demand_(std::move(on_demand)), news_(context.runtime), charge_(context) {}

SharedOutlet ResultLogSet::follow(const Address& node, const Seen& seen, Instant until) {
  SharedOutlet& outlet = outlets_[seen.view];
  if (!outlet)
    outlet = std::make_shared<Outlet>(
        ResultLog(seen.through, seen.restated, seen.last_loss, context_.runtime.random() / 2),
        Signal(context_.runtime));
  if (seen.provisional.value_or(0) != 0 && outlet->result_log.is_foreign(seen))
    outlet->has_unknown_revisions = true;
  if (tasks_.size() == 0) tasks_.spawn(tend());
  const Outlet::Audience audience{seen.subscribers, seen.provisional.has_value(), seen.wants_changes, until};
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

Task<FollowReply> ResultLogSet::answer(Address node, Interest interest) {
  const Instant deadline = context_.runtime.now() + kWaitMax;
  nudged_.erase(node);
  for (const Seen& seen : interest.views) follow(node, seen, context_.runtime.now() + kLease);
  for (bool is_over = false;;) {
    FollowReply letter{news_for(interest.views), missing_};
    if (!letter.news.empty() || letter.missing != interest.missing || nudged_.contains(node) || is_over ||
        is_closed_)
      co_return letter;
    is_over = !co_await news_.wait_until(deadline);
    if (!is_over && !nudged_.contains(node)) co_await sleep(context_.runtime, kLinger);
  }
}

// Starting at a random view, so that none can starve another.
std::vector<ResultDelta> ResultLogSet::news_for(std::span<const Seen> views) const {
  std::vector<std::tuple<const Seen*, const ResultLog*, ResultDelta>> candidates;
  const size_t first = context_.runtime.random();
  size_t bytes = 0;
  for (size_t i = 0; i < views.size() && bytes < kFinalsBytes; ++i) {
    const Seen& seen = views[(first % views.size() + i) % views.size()];
    const auto outlet = outlets_.find(seen.view);
    if (outlet == outlets_.end()) continue;
    const ResultLog& result_log = outlet->second->result_log;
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
      trim(outlet->result_log, context_);
      if (!outlet->audiences.empty()) bytes += outlet->result_log.memory_bytes();
    }
    std::erase_if(outlets_, [](const auto& outlet) { return outlet.second->audiences.empty(); });
    if (keep_in_bounds(bytes) || lapsed > 0) on_demand_();
  } while (!outlets_.empty());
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
