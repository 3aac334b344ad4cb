#include "window/source/read_queue.h"

#include "base/bugs.h"
#include "base/handle.h"
#include "window/source/pull.h"

namespace millrace::window {
namespace {

// At once, for each table. So a long scan holds up no short one.
constexpr size_t kStepsMax = 2;
constexpr Duration kReviewEvery = 10ms;
// A reader is waited for if it is at most this many pulls behind.
constexpr int kPullsBehindMax = 4;
// A new reader waits for others until none has come for a part of its patience, within these limits.
constexpr int kPatiencePerPause = 10;
constexpr Duration kGatheringMin = 20ms;
constexpr Duration kGatheringMax = 500ms;
// One that is away is waited for until none of its convoy has come back for that part, or for this, or for as
// long as a scan of its own would take.
constexpr Duration kAbsenceMin = 250ms;
// A pull with less patience than this is for finals, and joins no scan that is much longer than its own.
constexpr Duration kPatienceOfFinals = 1s;
constexpr int kRestPerStep = 2;
constexpr Duration kChangesCountFor = 6s;
constexpr size_t kJoinedFromBytes = size_t{64} << 10;
constexpr size_t kNoPlace = SIZE_MAX;

Duration length(TimeRange range) { return range.end - range.begin; }

bool can_be_shared(const PullPanes& request) {
  const PullTerms& terms = request.terms;
  return terms.purpose == PullTerms::Purpose::kOnce && terms.pacing.reader != 0 && !terms.is_apart &&
         !terms.as_of && terms.sliced_read == 0 && terms.shard.count == 1 && !request.sets.empty() &&
         std::ranges::none_of(request.sets,
                              [](const PanesWanted& set) { return set.changes || is_empty(set.range); });
}

size_t bytes_of(const PullPanes::Reply& reply) {
  size_t bytes = 0;
  for (const PanesFound& found : reply.sets) bytes += found.bytes();
  return bytes;
}

// Joins the panes that only steps have kept apart.
void join_slices(const SharedPaneSet& set, std::vector<PackedPane>& panes) {
  PaneStore store(set);
  store.add(panes);
  store.compact({}, {});
  const SharedPanes joined = store.snapshot();
  panes = joined->packed(joined->list);
}

}  // namespace

struct ReadQueue::Waiting {
  Waiting(const Context& context, PullPanes request, std::vector<Known> sets)
      : request(std::move(request)), sets(std::move(sets)), done(context.runtime), charge(context) {
    for (size_t i = 0; i < this->sets.size(); ++i) {
      whole = i == 0 ? this->request.sets[i].range : hull(whole, this->request.sets[i].range);
      dimensions.insert(this->sets[i].set->dimensions.begin(), this->sets[i].set->dimensions.end());
    }
    left = whole;
  }

  const Pacing& pacing() const { return request.terms.pacing; }
  bool is_patient() const { return pacing().patience > 0us; }
  bool goes_on() const { return pacing().stop != kEndOfTime; }
  // No step that it is in may go beyond this.
  Timestamp stop() const { return is_patient() ? std::max(pacing().stop, whole.end) : whole.end; }

  bool can_share_with(const Waiting& other) const {
    return request.partitions == other.request.partitions && is_patient() == other.is_patient() &&
           company_max == other.company_max &&
           ((!is_wary && !other.is_wary) ||
            (dimensions == other.dimensions &&
             request.terms.level.restated == other.request.terms.level.restated));
  }

  // Whether a reader there will soon want some of the same time.
  bool awaits(const Place& other) const {
    return other.at < left.end && (other.convoy == convoy || (left.begin - other.at) / kPullsBehindMax <=
                                                                 std::max(other.span, length(whole)));
  }

  // Adds its part of a step's reply. False if that does not go with its earlier parts.
  bool add(const PullPanes::Reply& reply, std::span<const size_t> places) {
    if (!found) found = {.served = reply.served, .sets = std::vector<PanesFound>(sets.size())};
    if (found->served != reply.served) return false;
    found->redirects = reply.redirects;
    found->cutoff = std::max(found->cutoff, reply.cutoff);
    for (size_t i = 0; i < sets.size(); ++i) {
      if (places[i] == kNoPlace) continue;
      PanesFound& all = found->sets[i];
      const PanesFound& more = reply.sets[places[i]];
      DimensionStamp stamp = more.changes.stamp;
      if (request.sets[i].range.begin < left.begin) {
        if (!stamp.continues(all.changes.stamp)) return false;
        stamp.before_begin = all.changes.stamp.before_begin;
        stamp.is_mixed =
            all.changes.stamp.is_mixed || !have_same_counts(all.changes.positions, more.changes.positions);
      }
      all.changes.positions = more.changes.positions;
      all.changes.stamp = stamp;
      all.processor_time += more.processor_time;
      std::ranges::copy(more.panes, std::back_inserter(all.panes));
    }
    return true;
  }

  void refuse(const PanesFound& refusal, const PullPanes::Reply& reply) const {
    done.set(PullPanes::Reply{.served = reply.served,
                              .redirects = reply.redirects,
                              .sets = std::vector(sets.size(), refusal),
                              .cutoff = reply.cutoff});
  }

  PullPanes request;
  std::vector<Known> sets;
  std::set<partition::TableId> dimensions;
  TimeRange whole;
  TimeRange left;
  std::optional<PullPanes::Reply> found;  // Of the time before that.
  size_t joined_bytes = 0;                // Of that, when its slices were last joined.
  std::shared_ptr<Convoy> convoy;
  Instant gathered_at;
  Instant due_at;
  bool is_in_step = false;
  // The most sets that it is read with, after a step had too little memory for all.
  size_t company_max = SIZE_MAX;
  bool is_wary = false;  // A step has failed for what others asked, perhaps.
  // Nothing if it is to be read by itself. It is also set when the caller has gone.
  Future<Result<std::optional<PullPanes::Reply>>> done;
  Charge charge;
};

Task<PullPanes::Reply> ReadQueue::answer(PullPanes request, std::vector<Known> sets) {
  // Each step would read back for its predecessors, and any late record would set it at odds with the next.
  const bool has_reach = std::ranges::any_of(sets, [](const Known& known) { return known.set->reach > 0us; });
  if (has_reach || !can_be_shared(request)) co_return co_await source_(std::move(request), std::move(sets));
  Line& line = lines_[request.terms.table];
  const auto pull = std::make_shared<Waiting>(context_, std::move(request), std::move(sets));
  enter(line, *pull);
  std::shared_ptr<void> place = on_release([this, &line, entry = line.pulls.insert(line.pulls.end(), pull)] {
    (*entry)->done.set(std::nullopt);
    line.pulls.erase(entry);
    review_within(0us);
  });
  review_within(0us);
  std::optional<PullPanes::Reply> reply = or_throw(co_await pull->done);
  if (reply) co_return std::move(*reply);
  place = nullptr;
  co_return co_await source_(pull->request, pull->sets);
}

void ReadQueue::enter(Line& line, Waiting& pull) {
  const Instant now = context_.runtime.now();
  pull.due_at = now + pull.pacing().patience;
  if (auto known = line.away.extract(pull.pacing().reader)) {
    pull.convoy = known.mapped().convoy;
    pull.convoy->awaited_until = now + pull.convoy->absence_max;
    return;
  }
  pull.convoy = std::make_shared<Convoy>();
  if (!pull.is_patient()) return;
  const auto gather = [now](Waiting& one) {
    one.gathered_at =
        now + std::clamp(one.pacing().patience / kPatiencePerPause, kGatheringMin, kGatheringMax);
  };
  gather(pull);
  for (const SharedWaiting& other : line.pulls) {
    if (other->gathered_at > now && other->awaits({pull.whole.begin, length(pull.whole)})) gather(*other);
  }
}

void ReadQueue::review_within(Duration delay) {
  const Instant at = context_.runtime.now() + delay;
  if (at >= review_at_) return;
  review_at_ = at;
  timer_ = context_.runtime.after(delay, [this] { review(); });
}

void ReadQueue::review() {
  review_at_ = Instant::max();
  const Instant now = context_.runtime.now();
  bool is_any_held = false;
  for (Line& line : std::views::values(lines_)) {
    // A scan ends when nobody waits for it.
    line.steps.remove_if([](const Step& step) {
      return std::ranges::all_of(step.pulls, [](const SharedWaiting& pull) { return pull->done.ready(); });
    });
    std::erase_if(line.away, [now](const auto& reader) { return reader.second.convoy->awaited_until < now; });
    while (line.steps.size() < kStepsMax && start_step(line)) continue;
    is_any_held |=
        line.steps.size() < kStepsMax &&
        std::ranges::any_of(line.pulls, [](const SharedWaiting& pull) { return !pull->is_in_step; });
  }
  std::erase_if(lines_, [](const auto& table) {
    return table.second.pulls.empty() && table.second.away.empty() && table.second.steps.empty();
  });
  if (is_any_held) review_within(kReviewEvery);
}

bool ReadQueue::is_held(const Line& line, const Waiting& pull, std::span<const SharedWaiting> earlier) const {
  const auto awaits = [&](const Place& place) { return pull.awaits(place); };
  const auto awaits_step = [&](const Step& step) {
    return !step.pulls.empty() && step.pulls[0]->is_patient() &&
           awaits({step.slice.begin, length(step.slice), step.pulls[0]->convoy});
  };
  const auto awaits_pull = [&](const SharedWaiting& other) {
    return (other->goes_on() || other->left.end > pull.left.begin) && pull.can_share_with(*other) &&
           awaits({other->left.begin, length(other->whole), other->convoy});
  };
  return context_.runtime.now() < std::max(pull.gathered_at, pull.convoy->rested_at) ||
         std::ranges::any_of(line.steps, awaits_step) ||
         std::ranges::any_of(std::views::values(line.away), awaits) ||
         std::ranges::any_of(earlier, awaits_pull);
}

bool ReadQueue::start_step(Line& line) {
  std::vector<SharedWaiting> waiting;
  std::ranges::copy_if(line.pulls, std::back_inserter(waiting),
                       [](const SharedWaiting& pull) { return !pull->is_in_step && !pull->done.ready(); });
  if (waiting.empty()) return false;
  std::ranges::sort(waiting, {}, [](const SharedWaiting& pull) { return pull->left.begin; });
  auto first = std::ranges::min_element(waiting, {}, &Waiting::due_at);
  if (context_.runtime.now() < (*first)->due_at) {
    first = waiting.begin();
    while (first != waiting.end() && is_held(line, **first, {waiting.begin(), first})) ++first;
    if (first == waiting.end()) return false;
  }

  const Waiting& lead = **first;
  Step& step = line.steps.emplace_back(lead.left, std::vector{*first});
  Timestamp stop = lead.stop();
  for (const SharedWaiting& other : waiting) {
    if (other->left.begin >= std::min(step.slice.end, stop) || step.pulls.size() == lead.company_max) break;
    const bool would_be_delayed =
        other->pacing().patience < kPatienceOfFinals &&
        (other->left.begin - step.slice.begin) / kPullsBehindMax > length(other->whole);
    if (other == *first || other->left.begin < step.slice.begin || would_be_delayed ||
        !lead.can_share_with(*other))
      continue;
    step.pulls.push_back(other);
    step.slice.end = std::max(step.slice.end, other->left.end);
    stop = std::min(stop, other->stop());
  }
  step.slice.end = std::min(step.slice.end, stop);
  for (const SharedWaiting& pull : step.pulls) {
    pull->is_in_step = true;
    pull->convoy = lead.convoy;
  }
  step.task.spawn(run(line, step));
  return true;
}

Task<> ReadQueue::run(Line& line, Step& step) {
  const Waiting& lead = *step.pulls[0];
  PullPanes all{lead.request.terms, lead.request.partitions};
  partition::ReadLevel& level = all.terms.level;
  std::vector<Known> sets;
  std::map<std::pair<PaneSetId, TimeRange>, size_t> distinct;
  std::vector<std::vector<size_t>> places;  // For each set of each pull, in `all`.
  for (const SharedWaiting& pull : step.pulls) {
    const partition::ReadLevel& own = pull->request.terms.level;
    level.confirmed |= own.confirmed;
    level.sealed_through = std::max(level.sealed_through, own.sealed_through);
    // Every partition has logged the later ones too, and a loss after this one must be noticed.
    level.restated = std::min(level.restated, own.restated);
    std::vector<size_t>& own_places = places.emplace_back();
    for (size_t i = 0; i < pull->sets.size(); ++i) {
      const PaneSetId set = pull->request.sets[i].set;
      const TimeRange range = intersection(pull->request.sets[i].range, {pull->left.begin, step.slice.end});
      if (!is_empty(range) && distinct.try_emplace({set, range}, sets.size()).second) {
        all.sets.push_back({.set = set, .range = range});
        sets.push_back(pull->sets[i]);
      }
      own_places.push_back(is_empty(range) ? kNoPlace : distinct.at({set, range}));
    }
  }
  level.sealed_through = std::min(level.sealed_through, step.slice.end);
  ++context_.runtime.metrics()["window_read_steps_total"];
  context_.runtime.metrics()["window_read_step_sets_total"] += std::ssize(sets);

  const Instant began = context_.runtime.now();
  try {
    const uint32_t restated = context_.partitions.clock(all.terms.table)->reading().marks.restatements_done();
    if (std::exchange(line.restated, restated).value_or(restated) != restated)
      line.changes_until = began + kChangesCountFor;
    PullPanes::Reply reply = co_await source_(std::move(all), std::move(sets));
    // Those that asked for the same share its cost.
    std::vector<int> askers(reply.sets.size());
    for (const size_t place : std::views::join(places)) {
      if (place < askers.size()) ++askers[place];
    }
    for (size_t i = 0; i < askers.size(); ++i) reply.sets[i].processor_time /= askers[i];
    co_await take(step, reply, places);
  } catch (const std::exception& thrown) {
    const Error error = as_error(context_.runtime, thrown);
    for (const SharedWaiting& pull : step.pulls) pull->done.set(std::unexpected(error));
  }

  const Instant now = context_.runtime.now();
  Convoy& convoy = *lead.convoy;
  convoy.absence_max = std::max({lead.pacing().patience / kPatiencePerPause, kAbsenceMin, now - began});
  convoy.awaited_until = now + convoy.absence_max;
  if (began < line.changes_until && lead.pacing().patience >= kPatienceOfFinals)
    convoy.rested_at = now + kRestPerStep * (now - began);
  for (const SharedWaiting& pull : std::exchange(step.pulls, {})) {
    pull->is_in_step = false;
    pull->due_at = now + pull->pacing().patience;
    if (!is_empty(pull->left) || pull->done.ready()) continue;
    if (pull->goes_on())
      line.away[pull->pacing().reader] = {pull->whole.end, length(pull->whole), pull->convoy};
    fit_in_message(pull->found->sets);
    pull->done.set(std::move(pull->found));
  }
  review_within(0us);
}

// Moves each pull on, or has it read the slice again in other company, or ends it with a refusal.
Task<> ReadQueue::take(Step& step, const PullPanes::Reply& reply,
                       std::span<const std::vector<size_t>> places) {
  const bool is_alike = std::ranges::all_of(step.pulls, [&](const SharedWaiting& pull) {
    return pull->dimensions == step.pulls[0]->dimensions &&
           (reply.is_consistent ||
            pull->request.terms.level.restated == step.pulls[0]->request.terms.level.restated);
  });
  const bool has_failed = !reply.is_consistent || std::ranges::count(reply.redirects, context_.rpc.self(),
                                                                     &partition::Redirect::leader) > 0;
  std::vector<SharedWaiting> growing;
  for (size_t i = 0; i < step.pulls.size(); ++i) {
    Waiting& pull = *step.pulls[i];
    if (has_failed && !is_alike && !std::exchange(pull.is_wary, true)) continue;
    if (reply.served.empty() || !reply.is_consistent) {
      pull.done.set(reply);
      continue;
    }
    const auto refused = std::ranges::find_if(
        places[i], [&](size_t place) { return place != kNoPlace && reply.sets[place].is_too_much; });
    if (refused != places[i].end()) {
      const PanesFound& refusal = reply.sets[*refused];
      if (refusal.is_slow || refusal.error || step.pulls.size() == 1) pull.refuse(refusal, reply);
      pull.company_max = std::max<size_t>(step.pulls.size() / 4, 1);
      continue;
    }
    if (!pull.add(reply, places[i])) {
      pull.done.set(std::nullopt);
      continue;
    }
    const bool has_slices = pull.left.begin > pull.whole.begin;
    pull.left.begin = std::min(step.slice.end, pull.left.end);
    const size_t bytes = bytes_of(*pull.found);
    pull.charge.set(bytes);
    if (!has_slices) pull.joined_bytes = bytes;
    if (pull.charge.is_excessive() && has_slices) pull.refuse({.is_too_much = true}, reply);
    if (bytes > std::max(2 * pull.joined_bytes, kJoinedFromBytes) && !pull.done.ready())
      growing.push_back(step.pulls[i]);
  }
  co_await for_each_index(
      context_.runtime, growing.size(), context_.runtime.worker_count(), [&](size_t i) -> Task<> {
        Waiting& pull = *growing[i];
        pull.found->sets =
            co_await offload(context_.runtime, Priority::kScan,
                             [sets = pull.sets, found = std::move(pull.found->sets)]() mutable {
                               for (size_t set = 0; set < sets.size(); ++set)
                                 join_slices(sets[set].set, found[set].panes);
                               return std::move(found);
                             });
        pull.charge.set(pull.joined_bytes = bytes_of(*pull.found));
      });
}

}  // namespace millrace::window
