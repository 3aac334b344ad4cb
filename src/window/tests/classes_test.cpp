#include <gtest/gtest.h>

#include "expr/rewrite.h"
#include "window/sharing/classifier.h"
#include "window/tests/model.h"

namespace millrace::window {
namespace {

expr::Expr random_bound(sim::Random& random, std::string_view column) {
  constexpr std::string_view kRelations[] = {"=", "<", "<=", ">", ">=", "<>"};
  constexpr std::string_view kTariffs[] = {"a", "day", "flat", "g", "night"};
  const std::string value =
      column == "tariff" ? std::string(kTariffs[random.below(5)]) : std::to_string(random.below(100));
  if (column == "meter") {
    const expr::Expr operand = expr::call("%", {col("meter"), expr::number("7")});
    return expr::call(kRelations[random.below(6)], {operand, expr::number(std::to_string(random.below(7)))});
  }
  return compare(column, kRelations[random.below(random.below(8) == 0 ? 6 : 5)], value);
}

TEST(Classes, SelectExactlyWhatEachFilterDoes) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    sim::Random random(seed);
    constexpr std::string_view kColumns[] = {"load", "voltage", "tariff", "meter", "district"};
    const std::string_view columns[] = {kColumns[random.below(5)], kColumns[random.below(5)]};
    std::vector<Terms> filters(1 + random.below(seed % 2 == 0 ? 6 : 60));
    for (Terms& filter : filters) {
      for (uint64_t left = 1 + random.below(2); left > 0; --left)
        filter.push_back(random_bound(random, columns[random.below(2)]));
    }
    std::vector<Record> records;
    while (records.size() < 500) records.push_back(random_record(random, {}));
    const Batch batch = batch_of(records);

    const Classes classes = classes_for(filters);
    expr::Worksheet sheet;
    sheet.turn_to(batch);
    std::optional<Rows> rows;
    const Column found = Classifier(classes).classify(sheet, rows);
    for (const Terms& filter : filters) {
      const ClassMask accepted = accepted_classes(classes, filter).value();
      Rows selected;
      for (uint32_t i = 0; i < (rows ? rows->size() : batch.rows); ++i) {
        if (accepted.at(classes.count > 1 ? found.as<int32_t>()[i] : 0) != 0)
          selected.push_back(rows ? (*rows)[i] : i);
      }
      ASSERT_EQ(selected, expr::Evaluator(expr::conjunction(filter)).filter(batch)) << "seed " << seed;
    }
  }
}

TEST(Classes, RefuseAFilterThatWouldSplitOne) {
  const Classes classes =
      classes_for(std::vector<Terms>{{compare("load", ">", "10")}, {compare("load", ">", "20")}});
  EXPECT_EQ(classes.count, 2);
  EXPECT_EQ(accepted_classes(classes, {compare("load", ">", "10"), compare("load", "<=", "20")}),
            (ClassMask{1, 0}));
  EXPECT_FALSE(accepted_classes(classes, {compare("load", ">", "15")}));
  EXPECT_FALSE(accepted_classes(classes, {compare("load", ">=", "20")}));
  EXPECT_FALSE(accepted_classes(classes, {}));
}

}  // namespace
}  // namespace millrace::window
