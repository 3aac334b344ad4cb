#include "window/overload/triage.h"

#include <algorithm>

namespace millrace::window {
namespace {

// Sets that need fewer processors than this, between them, are late for some other reason.
constexpr double kModestNeed = 0.25;
// With less, they wait for something else than processors.
constexpr double kUsedMin = 0.05;
// These are parts of what the sets that are behind get.
constexpr double kOverloadedFrom = 0.9;
constexpr double kKept = 0.7;
constexpr double kResumedUpTo = 0.55;
// Suspending a set costs every node more work afterwards. So if the need would fit the node's processors, the
// shortage first has time to pass, and the node has time to hand over some of its partitions.
constexpr int kSecondsBeforeSuspending = 30;
constexpr int kSecondsIfHopeless = 3;
// The balancer may need several moves to relieve a node.
constexpr int kSecondsToHandOn = 90;
constexpr Duration kResumeAfter = 10s;
// Sets that resume together share the scans by which they catch up.
constexpr Duration kResumeEvery = 5s;
constexpr Duration kReviseAfter = 20s;
// Other programs may have had the processors only for a while, so sets also resume on trial.
constexpr Duration kTryAfter = 30s;
// A trial has passed if no set has been behind for this long. Until then, its failure is not waited out.
constexpr Duration kTrialTakes = 10s;
constexpr int kPatienceMax = 16;
constexpr Duration kForgivenAfter = 10min;

void sort_cheapest_first(std::vector<Triage::Load>& loads) {
  std::ranges::sort(loads, {}, [](const Triage::Load& load) { return std::pair(load.needed, load.set); });
}

}  // namespace

std::vector<Triage::Key> Triage::judge(Instant now, std::span<const Load> loads) {
  std::vector<Load> behind;
  double needed = 0;
  double used = 0;
  double needed_for_finals = 0;
  double used_by_others = 0;
  for (const Load& load : loads) {
    if (load.is_suspended) continue;
    (load.is_behind ? used : used_by_others) += load.used;
    if (!load.is_behind) continue;
    needed += load.needed + load.used_for_revisions;
    needed_for_finals += load.needed / std::max(load.speed, 1.0);
    behind.push_back(load);
  }
  if (!behind.empty()) behind_at_ = now;
  if (needed <= std::max(kModestNeed, kOverloadedFrom * used)) {
    overload_ = {};
    relax(now, loads);
    return {};
  }
  // A scan's time is known only after each step, which may be long. So it is judged over several seconds.
  ++overload_.seconds;
  overload_.used += used;
  overload_.used_by_others += used_by_others;
  if (overload_.used + overload_.used_by_others < kUsedMin * overload_.seconds) return {};
  note_overload(now);
  for (const Load& load : behind) without_revisions_.insert(load.set.first);
  const bool is_hopeless = needed_for_finals > static_cast<double>(workers_) || tried_at_;
  const int seconds = std::ranges::all_of(behind, &Load::may_hand_on) ? kSecondsToHandOn
                      : is_hopeless                                   ? kSecondsIfHopeless
                                                                      : kSecondsBeforeSuspending;
  if (overload_.seconds < seconds) return {};
  return choose(std::move(behind));
}

void Triage::note_overload(Instant now) {
  if (std::exchange(has_relaxed_, false) && overloaded_at_)
    patience_ =
        now - *overloaded_at_ > patience_ * kForgivenAfter ? 1 : std::min(2 * patience_, kPatienceMax);
  overloaded_at_ = now;
}

std::vector<Triage::Key> Triage::choose(std::vector<Load> behind) {
  const Overload overload = std::exchange(overload_, {});
  const double used = overload.used / overload.seconds;
  sort_cheapest_first(behind);
  std::vector<Key> dearest;
  for (double needed = 0; const Load& load : behind) {
    needed += load.needed;
    if (needed > std::max(kKept * used, kUsedMin)) dearest.push_back(load.set);
  }
  affordable_ = overload.used_by_others / overload.seconds + kResumedUpTo * used;
  tried_at_.reset();
  return dearest;
}

void Triage::relax(Instant now, std::span<const Load> loads) {
  if (!overloaded_at_) return;
  const Duration calm = (now - *overloaded_at_) / patience_;
  if (calm >= kReviseAfter) has_relaxed_ |= !std::exchange(without_revisions_, {}).empty();
  if (tried_at_ && now - std::max(*tried_at_, behind_at_) >= kTrialTakes) tried_at_.reset();
  if (calm < kResumeAfter || held_.empty() || now < resumes_from_) return;
  double needed = 0;
  std::vector<Load> held;
  for (const Load& load : loads) {
    if (held_.contains(load.set)) {
      held.push_back(load);
    } else {
      needed += load.needed;  // Also if it is suspended, since it may be about to resume.
    }
  }
  sort_cheapest_first(held);
  if (calm >= kTryAfter && !tried_at_ && behind_at_ != now && !held.empty())
    begin_trial(now, needed + held.front().needed);
  held_.clear();
  for (const Load& load : held) {
    needed += load.needed;
    if (needed > affordable_ && load.needed > 0) held_.insert(load.set);
  }
  if (held_.size() == held.size()) return;
  has_relaxed_ = true;
  resumes_from_ = now + kResumeEvery;
}

// Doubling resumes hundreds of sets in a few steps, and a failure costs at most half of them.
void Triage::begin_trial(Instant now, double needed_with_next) {
  const double most = kOverloadedFrom * static_cast<double>(workers_);
  if (needed_with_next <= affordable_ || needed_with_next > most) return;
  affordable_ = std::clamp(2 * affordable_, needed_with_next, most);
  tried_at_ = now;
}

}  // namespace millrace::window
