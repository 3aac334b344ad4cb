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

  Rows rows_{table()};
};

TEST_F(RowsTest, RefusesATimeThatItsZoneHasTwiceOrSkips) {
  EXPECT_THROW(add(int64_t{1}, "2026-10-25 02:00 Europe/Berlin"), Error);
  EXPECT_THROW(add(int64_t{1}, "2026-03-29 02:30 Europe/Berlin"), Error);
  EXPECT_THROW(add(int64_t{1}, "2026-10-25 02:00Z", std::string_view("2026-10-25 02:00 Europe/Berlin")),
               Error);
  add(int64_t{1}, "2026-10-25 03:00 Europe/Berlin");
  EXPECT_EQ(rows_.take().rows, 1);
}

TEST_F(RowsTest, RefusesAKeyWithoutAZoneThatComesTwiceInAnAutumnNight) {
  add(int64_t{1}, "2026-10-25 02:00");
  EXPECT_EQ(rows_.take().rows, 1);
  add(int64_t{2}, "2026-10-25 02:00");
  EXPECT_THROW(add(std::string_view("1"), "2026-10-25 02:00:00"), Error);
  for (int pass = 0; pass < 2; ++pass) {
    add(int64_t{1}, "2026-10-25 02:00Z");
    add(int64_t{1}, "2026-07-25 02:00");
  }
  rows_.end_load();
  add(int64_t{1}, "2026-10-25 02:00");
  EXPECT_EQ(rows_.take().rows, 6);
}

}  // namespace
}  // namespace millrace::client
