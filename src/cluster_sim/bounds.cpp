#include "cluster_sim/bounds.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <span>

namespace millrace::simulation {
namespace {

// It is exhaustive. Where that would be long, only the limits are checked.
class Search {
 public:
  Search(const Totals& row, bool has_top) : row_(row), has_top_(has_top) {}

  bool finds(const Totals& required, std::span<const Choice> choices) {
    Totals most = required;
    for (const Choice& choice : choices) most = most.with(std::ranges::max(choice.values));
    steps_left_ = 4000;
    return row_.total <= most.total && row_.top <= (has_top_ ? most.top : 0) && reaches(required, choices);
  }

 private:
  bool reaches(Totals counted, std::span<const Choice> choices) {
    if (!has_top_) counted.top = 0;
    if (choices.empty()) return counted == row_;
    if (counted.count > row_.count || counted.count + std::ssize(choices) < row_.count ||
        counted.total > row_.total || counted.top > row_.top)
      return false;
    if (counted.count == row_.count)
      return counted == row_ && std::ranges::all_of(choices, &Choice::may_lack);
    if (--steps_left_ < 0) return true;
    const auto reaches_with = [&](int32_t load) { return reaches(counted.with(load), choices.subspan(1)); };
    return std::ranges::any_of(choices.front().values, reaches_with) ||
           (choices.front().may_lack && reaches(counted, choices.subspan(1)));
  }

  Totals row_;
  bool has_top_;
  int steps_left_ = 0;
};

}  // namespace

std::string Totals::show() const { return fmt::format("{}/{}/{}", count, total, top); }

void Choice::add(int32_t value) {
  if (std::ranges::count(values, value) == 0) values.push_back(value);
}

bool Bounds::admits(const Totals& row, bool has_top) const {
  Search search(row, has_top);
  Totals kept = required;
  for (const int32_t load : std::views::reverse(expiring)) {
    if (search.finds(kept, doubtful)) return true;
    kept = kept.with(load);
  }
  return search.finds(kept, doubtful);
}

bool Bounds::admits_no_row(int64_t count_min, int64_t total_divisor) const {
  if (required.count + std::ranges::count(doubtful, false, &Choice::may_lack) < count_min) return true;
  int64_t total = required.total;
  for (const Choice& choice : doubtful) {
    std::set<int64_t> remainders;
    if (choice.may_lack) remainders.insert(0);
    for (const int32_t load : choice.values) remainders.insert(load % total_divisor);
    if (remainders.size() > 1) return true;
    total += *remainders.begin();
  }
  return total % total_divisor != 0;
}

std::string Bounds::show() const {
  std::string text = required.show();
  for (const Choice& choice : doubtful | std::views::take(20))
    text += fmt::format(", and {}{}", choice.may_lack ? "perhaps " : "", fmt::join(choice.values, " or "));
  return text;
}

}  // namespace millrace::simulation
