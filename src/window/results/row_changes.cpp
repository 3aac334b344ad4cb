#include "window/results/row_changes.h"

#include <map>

namespace millrace::window {
namespace {

// One window's changes, by shard.
using Listings = std::vector<std::vector<WindowChange>>;

void add_joined(const Listings& shards, std::vector<WindowChange>& all) {
  for (size_t turn = 0;; ++turn) {
    std::vector<SharedWindowVersion> before;
    std::vector<SharedWindowVersion> after;
    TimeRange window;
    for (const std::vector<WindowChange>& listed : shards) {
      if (turn >= listed.size()) continue;
      window = listed[turn].window;
      if (listed[turn].must_be_read()) return all.push_back(listed[turn]);
      before.push_back(listed[turn].before);
      after.push_back(listed[turn].after);
    }
    if (after.empty()) return;
    all.push_back({window, joined(before), joined(after)});
  }
}

// The shards' changes of one number.
struct Numbered {
  bool is_consistent(size_t shards) const {
    return !is_ahead ||
           (as_of.size() == shards && std::ranges::all_of(as_of, [&](const auto& shard) {
              return !shard.second.is_torn && shard.second.counts == as_of.begin()->second.counts;
            }));
  }

  RowChanges all{.through = kBeginningOfTime};
  std::map<Timestamp, Listings> windows;
  std::map<size_t, AsOf> as_of;  // By shard.
  bool is_ahead = false;         // Whether any is.
};

}  // namespace

size_t RowChanges::bytes() const {
  size_t bytes = sizeof(RowChanges) + windows.size() * sizeof(WindowChange);
  for (const WindowChange& change : windows) {
    if (!change.must_be_read()) bytes += change.before->memory_bytes() + change.after->memory_bytes();
  }
  return bytes;
}

std::vector<SharedRowChanges> joined(std::span<const std::vector<SharedRowChanges>> shards,
                                     Timestamp covered_after) {
  std::map<uint32_t, Numbered> by_number;
  for (size_t shard = 0; shard < shards.size(); ++shard) {
    uint32_t number = 0;  // A new merger may start with an earlier one.
    for (const SharedRowChanges& changes : shards[shard]) {
      number = std::max(number, changes->number);
      auto& [all, windows, as_of, is_ahead] = by_number[number];
      all = {number, std::max(all.last, changes->last), std::max(all.through, changes->through)};
      as_of[shard] = changes->as_of;
      is_ahead |= changes->is_ahead();
      for (const WindowChange& change : changes->windows)
        windows.try_emplace(change.window.end, shards.size()).first->second[shard].push_back(change);
    }
  }
  std::vector<SharedRowChanges> all;
  for (Numbered& numbered : std::views::values(by_number)) {
    RowChanges& changes = numbered.all;
    for (const auto& [end, listings] : numbered.windows) add_joined(listings, changes.windows);
    if (!numbered.is_consistent(shards.size()))
      changes.as_of = {.last_move = std::max(changes.last, changes.number + 1), .is_torn = true};
    for (WindowChange& change : changes.windows) {
      if (changes.as_of.is_torn || change.window.end <= covered_after) change = {change.window};
    }
    all.push_back(std::make_shared<RowChanges>(std::move(changes)));
  }
  return all;
}

SharedRowChanges decoded(const View& view, const RowChanges& changes) {
  auto with_rows = std::make_shared<RowChanges>(changes);
  for (WindowChange& change : with_rows->windows) {
    if (!change.must_be_read())
      change = {change.window, decoded(view, *change.before), decoded(view, *change.after)};
  }
  return with_rows;
}

}  // namespace millrace::window
