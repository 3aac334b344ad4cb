#include "expr/states/carried_strings.h"

#include <gtest/gtest.h>

#include <random>

#include "column/builder.h"
#include "expr/accumulator.h"

namespace millrace::expr {
namespace {

using Texts = std::vector<std::optional<std::string>>;

Texts texts_of(const Column& column) {
  Texts texts(column.size());
  for (size_t row = 0; row < texts.size(); ++row) {
    if (!column.is_null(row)) texts[row] = column.string(row);
  }
  return texts;
}

TEST(CarriedStrings, AreAMaximumAndSaveNoStringThatNoGroupHas) {
  constexpr size_t kGroups = 40;
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed): the test must repeat.
  Accumulator all(carrying(column(0, kText)));
  all.grow(kGroups);
  Texts expected(kGroups);
  for (int round = 0; round < 30; ++round) {
    ColumnBuilder values(kText);
    Rows groups(1 + random() % 8);
    for (uint32_t& group : groups) {
      group = random() % kGroups;
      const std::string value = random() % 8 == 0 ? "" : fmt::format("<{}>", random() % 50);
      const bool is_null = random() % 5 == 0;
      is_null ? values.add_null() : values.add_string(value);
      if (!is_null) expected[group] = std::max(expected[group], std::optional(value));
    }
    Accumulator part(all.state());
    part.grow(kGroups);
    part.update({{values.view()}, groups.size()}, groups);
    all.merge(part);

    Buffer out;
    all.save(out);
    Reader in(out.share());
    part.load(in);
    const Column loaded = part.finish();
    ASSERT_EQ(texts_of(loaded), expected);
    const Strings kept = all.finish().strings;
    for (size_t code = 0; code < kept.size(); ++code)
      EXPECT_TRUE(kept[code].empty() || std::ranges::count(expected, std::string(kept[code])) > 0);
  }
}

}  // namespace
}  // namespace millrace::expr
