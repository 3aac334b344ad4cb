// Runners-up tell the next extreme or none, however their rows were added, merged, saved and taken out.
#include "expr/runners_up.h"

#include <gtest/gtest.h>

#include <random>

#include "column/builder.h"
#include "expr/accumulator.h"
#include "expr/columns.h"
#include "expr/types.h"

namespace millrace::expr {
namespace {

constexpr uint32_t kGroups = 40;

struct Row {
  uint32_t group;
  std::optional<int64_t> value;
};

Accumulator runners_up_in(std::span<const Row> rows) {
  std::vector<State> states;
  plan_aggregate({"min", {column(0, kBigint)}}, states, 0);
  Accumulator cells(runners_up_of(states[0]).value());
  cells.grow(kGroups);
  ColumnBuilder values(kBigint);
  Rows groups;
  for (const auto [group, value] : rows) {
    value ? values.add(*value) : values.add_null();
    groups.push_back(group);
  }
  cells.update({{values.view()}, rows.size()}, groups);
  return cells;
}

Accumulator reloaded(Accumulator cells) {
  Buffer out;
  cells.save(out);
  Reader in(out.share());
  cells.load(in);
  return cells;
}

TEST(RunnersUp, TellTheNextExtremeOrNone) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    // The greatest integer is also the key of a place that is not in use.
    const int64_t greatest = seed % 3 == 0 ? INT64_MAX : 100;
    std::vector<Row> rows(1 + random() % 600);
    for (Row& row : rows) {
      row.group = random() % kGroups;
      if (random() % 8 != 0) row.value = greatest - static_cast<int64_t>(random() % (2 + seed % 20));
    }
    Accumulator sum = runners_up_in({});
    for (std::span<const Row> left = rows; !left.empty();) {
      const size_t count = 1 + random() % left.size();
      const Accumulator part = runners_up_in(left.first(count));
      random() % 2 == 0 ? sum.merge(part) : sum.merge(reloaded(part));
      left = left.subspan(count);
    }
    for (size_t removed = 0; !rows.empty(); ++removed) {
      std::vector<std::optional<int64_t>> least(kGroups);
      for (const auto [group, value] : rows) {
        if (value) least[group] = std::min(least[group].value_or(*value), *value);
      }
      const Column told = sum.finish();
      for (uint32_t group = 0; group < kGroups; ++group) {
        // It takes three to use up a cell's places.
        if (told.is_null(group) && removed >= 3) continue;
        ASSERT_EQ(told.is_null(group) ? std::nullopt : std::optional(told.as<int64_t>()[group]),
                  least[group]);
      }
      sum.subtract(runners_up_in({&rows.back(), 1}));
      rows.pop_back();
      if (random() % 4 == 0) sum = reloaded(sum);
    }
  }
}

}  // namespace
}  // namespace millrace::expr
