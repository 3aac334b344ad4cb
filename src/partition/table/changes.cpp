#include "partition/table/changes.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace millrace::partition {
namespace {

using Entry = ChangeHistory::Entry;

constexpr size_t kEntriesKept = 2;
constexpr size_t kEntriesMax = 64;

void join_within(std::vector<Change>& sorted, Duration gap) {
  size_t joined = 0;
  for (const Change& change : sorted) {
    if (joined == 0 || change.times.begin - gap > sorted[joined - 1].times.end) sorted[joined++] = change;
    Change& last = sorted[joined - 1];
    last.times.end = std::max(last.times.end, change.times.end);
    last.seal = std::max(last.seal, change.seal);
    if (last.dimension != change.dimension)
      last.dimension = last.dimension == 0 || change.dimension == 0 ? 0 : Change::kSeveralDimensions;
    last.removes |= change.removes;
    last.expired_before = std::min(last.expired_before, change.holds_from());
  }
  sorted.resize(joined);
}

// The entry to fold into the next, among the older half. Whoever had followed the one is then taken to have
// missed both, so they should span few restatements for their age, and expire at about the same time.
size_t least_missed(std::span<const Entry> entries) {
  const auto harm = [&](size_t place) {
    const Entry& earlier = entries[place];
    const Entry& later = entries[place + 1];
    const auto first_second = [](const Entry& one) { return micros(one.changes.front().times.begin) / 1e6; };
    const double seconds_apart = std::max(first_second(later) - first_second(earlier), 0.0);
    return (later.last - earlier.first + 1.0) / (entries.back().last - later.last + 1.0) *
           std::log2(2 + seconds_apart);
  };
  return std::ranges::min(std::views::iota(size_t{0}, (entries.size() - 1) / 2), {}, harm);
}

std::span<const Entry> entries_after(std::span<const Entry> entries, uint32_t number) {
  return {std::ranges::upper_bound(entries, number, {}, &Entry::last), entries.end()};
}

}  // namespace

bool Change::reaches(std::span<const uint32_t> dimensions) const {
  if (dimension == kSeveralDimensions) return !dimensions.empty();
  return dimension == 0 || std::ranges::count(dimensions, dimension) > 0;
}

void coalesce(std::vector<Change>& changes, size_t count_max) {
  std::ranges::sort(changes);
  join_within(changes, 0us);
  if (changes.size() <= count_max) return;
  std::vector<Duration> gaps;
  gaps.reserve(changes.size());
  for (size_t i = 1; i < changes.size(); ++i)
    gaps.push_back(changes[i].times.begin - changes[i - 1].times.end);
  const auto widest_joined = gaps.end() - count_max;
  std::ranges::nth_element(gaps, widest_joined);
  join_within(changes, *widest_joined);
}

std::vector<Change> ChangeHistory::after(uint32_t number, uint32_t through) const {
  std::vector<Change> changes;
  for (const Entry& entry : entries_after(entries, number)) {
    if (entry.first <= through) changes.insert(changes.end(), entry.changes.begin(), entry.changes.end());
  }
  coalesce(changes);
  return changes;
}

Timestamp ChangeHistory::earliest_after(uint32_t number) const {
  Timestamp earliest = kEndOfTime;
  for (const Entry& entry : entries_after(entries, number))
    earliest = std::min(earliest, entry.changes.front().times.begin);
  return earliest;
}

Timestamp Entry::holds_from() const {
  return std::ranges::min(std::views::transform(changes, &Change::holds_from));
}

Timestamp ChangeHistory::holds_from_after(uint32_t number) const {
  Timestamp from = kEndOfTime;
  for (const Entry& entry : entries_after(entries, number)) from = std::min(from, entry.holds_from());
  return from;
}

Timestamp ChangeHistory::retained_from_after(uint32_t number) const {
  Timestamp from = kEndOfTime;
  for (const Entry& entry : entries_after(entries, number)) from = std::min(from, entry.retained_from);
  return from;
}

bool ChangeHistory::alters_final(TimeRange window, std::span<const uint32_t> dimensions) const {
  const auto alters = [&](const Change& one) { return one.alters_final(window) && one.reaches(dimensions); };
  return std::ranges::any_of(entries,
                             [&](const Entry& entry) { return std::ranges::any_of(entry.changes, alters); });
}

void ChangeHistory::add(uint32_t number, std::span<const Change> changes, Limits limits,
                        Timestamp retained_from) {
  const auto add_to = [&](Entry& entry, std::span<const Change> more) {
    entry.changes.insert(entry.changes.end(), more.begin(), more.end());
    coalesce(entry.changes, limits.changes_per_entry);
  };
  const auto change_count = [&] {
    size_t count = 0;
    for (const Entry& entry : entries) count += entry.changes.size();
    return count;
  };

  if (changes.empty()) return;
  if (entries.empty() || entries.back().last < number) entries.push_back({number, number, {}, retained_from});
  add_to(entries.back(), changes);
  while (entries.size() > kEntriesKept + 1 &&
         (entries.size() > kEntriesMax || change_count() > limits.changes)) {
    const auto earlier = entries.begin() + least_missed(entries);
    Entry& later = earlier[1];
    later.first = earlier->first;
    later.retained_from = std::min(later.retained_from, earlier->retained_from);
    add_to(later, earlier->changes);
    entries.erase(earlier);
  }
}

void ChangeHistory::renumber(uint32_t last, uint32_t number) {
  if (!entries.empty() && entries.back().last > last) entries.back().first = entries.back().last = number;
}

}  // namespace millrace::partition
