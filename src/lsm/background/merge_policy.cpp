#include "lsm/background/merge_policy.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "lsm/background/tombstone_upkeep.h"

namespace millrace::lsm {
namespace {

// The largest set of at least `count_min` in which the largest is not rewritten for the sake of a few rows.
Components pick(Components candidates, size_t count_min, size_t count_max) {
  std::ranges::sort(candidates, {},
                    [](const ComponentPtr& c) { return std::pair(c->info.rows, c->info.file); });
  size_t count = 0;
  uint64_t smaller_rows = 0;
  for (size_t i = 0; i < std::min(candidates.size(), count_max); smaller_rows += candidates[i++]->info.rows) {
    if (i + 1 >= count_min && candidates[i]->info.rows <= 2 * smaller_rows) count = i + 1;
  }
  candidates.resize(count);
  // In order of time, the rows of each key reach the sort already in order.
  std::ranges::sort(candidates, {}, &Component::place);
  return candidates;
}

// The narrowest bucket has few records of each key, so its second merge gains the most: in size, and in what
// can be summarized.
bool is_settled(const ComponentInfo& info, const Tuning& tuning) {
  const bool is_narrow = info.extent.end <= info.extent.begin + kBucketWidths[0];
  return info.merged && info.rows >= (is_narrow ? 3 : 1) * tuning.settled_rows_min;
}

// Of those that fit in no narrow bucket, the ones that cover the time which most of them do.
Components deepest_pile(const Components& components) {
  Components wide;
  std::vector<std::pair<Timestamp, int>> edges;
  for (const ComponentPtr& component : components) {
    const auto [begin, end] = component->info.extent;
    if (end <= floor_to(begin, kBucketWidths[0]) + kBucketWidths[0]) continue;
    wide.push_back(component);
    edges.insert(edges.end(), {{begin, 1}, {end, -1}});
  }
  std::ranges::sort(edges);
  std::pair<int, Timestamp> deepest;
  for (int depth = 0; const auto& [time, step] : edges) deepest = std::max(deepest, {depth += step, time});
  std::erase_if(wide, [&](const ComponentPtr& c) { return !c->info.extent.contains(deepest.second); });
  return wide;
}

}  // namespace

std::vector<Components> plan_merges(const Components& components, MergeMarks marks, const Tuning& tuning) {
  Components left = components;
  std::erase_if(left, [&](const ComponentPtr& c) { return is_settled(c->info, tuning); });
  const auto is_owed_rows = [&](const ComponentPtr& c) { return c->info.extent.begin >= marks.owed_from; };
  if (std::cmp_less_equal(std::ranges::count_if(left, is_owed_rows), 4 * tuning.merge_inputs_max))
    std::erase_if(left, is_owed_rows);

  std::vector<Components> merges;
  const auto plan = [&](Components candidates, size_t count_min) {
    while (candidates.size() >= count_min) {
      Components picked = pick(candidates, count_min, tuning.merge_inputs_max);
      if (picked.empty()) return;
      const auto is_picked = [&](const ComponentPtr& c) {
        return std::ranges::find(picked, c) != picked.end();
      };
      std::erase_if(candidates, is_picked);
      std::erase_if(left, is_picked);
      merges.push_back(std::move(picked));
    }
  };

  Components spanning;  // Those that fit in no bucket.
  for (const Duration width : kBucketWidths) {
    std::map<Timestamp, Components> buckets;
    spanning.clear();
    for (const ComponentPtr& component : left) {
      const Timestamp end = floor_to(component->info.extent.begin, width) + width;
      (component->info.extent.end <= end ? buckets[end] : spanning).push_back(component);
    }
    for (auto& [end, members] : buckets) {
      // A wide bucket may hold a narrow one's worth that is about to be merged anyway.
      const size_t crowd = width == kBucketWidths[0] ? tuning.merge_inputs_max : 2 * tuning.merge_inputs_max;
      if (end <= marks.closed_through) {
        plan(std::move(members), 2);
      } else if (members.size() >= crowd) {
        plan(std::move(members), tuning.merge_inputs_max);
      }
    }
  }
  const size_t several = std::max<size_t>(2, tuning.merge_inputs_max / 4);
  plan(std::move(spanning), several);
  // Late records make small components that overlap, and each new one must be checked against them all.
  plan(deepest_pile(left), several);
  return merges;
}

std::vector<Components> plan_merges_by_size(const Components& components, const Tuning& tuning) {
  constexpr size_t kCountMin = 4;
  Components picked = pick(components, std::min(kCountMin, tuning.merge_inputs_max), tuning.merge_inputs_max);
  if (picked.empty()) return {};
  return {std::move(picked)};
}

void plan_for_tombstones(const Components& records, const Components& tombstones, MergeMarks marks,
                         const Tuning& tuning, std::vector<Components>& merges) {
  constexpr size_t kCountMin = 4;
  if (tombstones.empty()) return;
  std::set<ComponentPtr> planned;
  for (const Components& inputs : merges) planned.insert(inputs.begin(), inputs.end());
  for (const ComponentPtr& component : records) {
    if (!planned.contains(component) && has_many_tombstones(component->info, tombstones))
      merges.push_back({component});
  }
  const NeededTombstones needed(records, marks.cutoff);
  std::map<ComponentKind, Components> unsettled;
  for (const ComponentPtr& component : tombstones) {
    if (!needed.any_of(component->info)) {
      merges.push_back({component});
    } else if (component->info.rows < tuning.settled_rows_min) {
      unsettled[component->info.kind].push_back(component);
    }
  }
  for (auto& [kind, candidates] : unsettled) {
    Components picked =
        pick(std::move(candidates), std::min(kCountMin, tuning.merge_inputs_max), tuning.merge_inputs_max);
    if (!picked.empty()) merges.push_back(std::move(picked));
  }
}

uint64_t bytes_of(const Components& components) {
  uint64_t bytes = 0;
  for (const ComponentPtr& component : components) bytes += component->info.bytes;
  return bytes;
}

}  // namespace millrace::lsm
