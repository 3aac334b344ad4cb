#include "client/rows.h"

#include <gtest/gtest.h>

namespace millrace::client {
namespace {

class RowsTest : public testing::Test {
 protected:
  static partition::TableDef table() {
    partition::TableDef table;
    table.schema = {
        {"meter", {TypeId::kBigint}}, {"ts", {TypeId::kTimestamp}}, {"seen", {TypeId::kTimestamp}}};
    table.key = {0, 1};
    table.event_time = 1;
    return table;
  }

  void add(const Value& meter, std::string_view time, const Value& seen = nullptr) {
    rows_.add(std::vector<Value>{meter, time, seen});
  }

  Rows rows_{table(), ""};
};

TEST_F(RowsTest, RefusesATimeThatItsZoneHasTwiceOrSkips) {
  EXPECT_THROW(add(int64_t{1}, "2026-10-25 02:00 Europe/Berlin"), Error);
  EXPECT_THROW(add(int64_t{1}, "2026-03-29 02:30 Europe/Berlin"), Error);
  EXPECT_THROW(add(int64_t{1}, "2026-10-25 02:00Z", std::string_view("2026-10-25 02:00 Europe/Berlin")),
               Error);
  EXPECT_THROW(add(int64_t{1}, "2026-10-25 03:00 Europe/Berlin"), Error);
  add(int64_t{1}, "2026-10-25 03:00:01 Europe/Berlin");
  EXPECT_EQ(rows_.take().rows, 1);
}

TEST_F(RowsTest, ATimeThatComesTwiceIsInTheStatedPass) {
  constexpr int64_t kFirst = 1'792'886'400'000'000;  // 2026-10-25T00:00:00Z
  for (const auto& [pass, later_by] : {std::pair("first", 0h), std::pair("second", 1h)}) {
    rows_ = Rows(table(), "Europe/Berlin", pass);
    add(int64_t{1}, "2026-10-25 02:00");
    EXPECT_THROW(add(int64_t{1}, "2026-03-29 02:30"), Error);
    EXPECT_EQ(Duration(rows_.take().columns[1].as<int64_t>()[0] - kFirst), later_by);
  }
  EXPECT_THROW(Rows(table(), "Europe/Berlin", "in_order"), Error);
}

TEST_F(RowsTest, AnEventTimeGoesByTheFeedsZoneAndThenByTheTables) {
  EXPECT_THROW(add(int64_t{1}, "1970-01-02 00:00"), Error);
  EXPECT_TRUE(rows_.empty());
  EXPECT_THROW(add(int64_t{1}, "1970-01-02 00:00Z", std::string_view("1970-01-02 00:00")), Error);
  add(int64_t{1}, "1970-01-02 00:00Z", std::string_view("1970-01-02 00:00Z"));

  partition::TableDef zoned = table();
  zoned.options.zone = "Europe/Berlin";
  for (const auto& [zone, since_epoch] : {std::pair("", 23h), std::pair("Asia/Tokyo", 15h)}) {
    rows_ = Rows(zoned, zone);
    add(int64_t{1}, "1970-01-02 00:00");
    EXPECT_EQ(Duration(rows_.take().columns[1].as<int64_t>()[0]), since_epoch);
  }
}

TEST_F(RowsTest, TakesTimesOfDayAndBytes) {
  rows_ = Rows({.schema = {{"due", {TypeId::kTimeOfDay}}, {"frame", {TypeId::kBytes}}}}, "");
  const auto add_both = [&](const Value& due, const Value& frame) { rows_.add(std::vector{due, frame}); };
  add_both(TimeOfDay{24h}, Binary{"\\x41"});
  add_both(std::string_view("6:30 pm"), std::string_view("\\x41"));
  for (const Value& due : std::vector<Value>{TimeOfDay{24h + 1us}, TimeOfDay{-1us}, int64_t{1200}, Time()})
    EXPECT_THROW(add_both(due, nullptr), Error);
  const Batch batch = rows_.take();
  ASSERT_EQ(batch.rows, 2);
  EXPECT_EQ(Duration(batch.columns[0].as<int64_t>()[0]), 24h);
  EXPECT_EQ(Duration(batch.columns[0].as<int64_t>()[1]), 18h + 30min);
  EXPECT_EQ(batch.columns[1].string(0), "\\x41");
  EXPECT_EQ(batch.columns[1].string(1), "A");
}

TEST_F(RowsTest, ARecordThatEndsEarlyGetsDefaultsAndNoTextIsTooLong) {
  partition::TableDef ruled = table();
  ruled.schema[2] = {"code", {TypeId::kText}};
  ColumnBuilder absent(ruled.schema[2].type);
  absent.add_string("ok");
  ruled.rules[2] = {.length_max = 2, .default_value = absent.view()};
  rows_ = Rows(ruled, "");
  rows_.add(std::vector<Value>{int64_t{1}, Time()});
  add(int64_t{2}, "2026-01-01Z", nullptr);
  add(int64_t{3}, "2026-01-01Z", std::string_view("no  "));
  EXPECT_THROW(add(int64_t{4}, "2026-01-01Z", std::string_view("yes")), Error);
  EXPECT_THROW(add(int64_t{4}, "2026-01-01Z", int64_t{100}), Error);
  const Column codes = rows_.take().columns[2];
  ASSERT_EQ(codes.size(), 3);
  EXPECT_EQ(codes.string(0), "ok");
  EXPECT_TRUE(codes.is_null(1));
  EXPECT_EQ(codes.string(2), "no");
}

}  // namespace
}  // namespace millrace::client
