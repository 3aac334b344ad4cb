#include "backup/node/later_erasures.h"

#include <gmock/gmock.h>

#include "column/builder.h"
#include "column/encoding.h"
#include "lsm/rows/keys.h"
#include "window/read/old_pages.h"

namespace millrace::backup {
namespace {

using partition::DoubtfulRows;
using testing::ElementsAre;

Batch meters(std::initializer_list<int64_t> numbers) {
  BatchBuilder keys(std::array{expr::kBigint});
  for (const int64_t number : numbers) keys[0].add(number);
  return keys.view();
}

Batch receipt_for(int64_t meter, Timestamp before, const lsm::ErasedKeys& hasher) {
  BatchBuilder receipt(lsm::receipt_shape().types);
  receipt[0].add(hasher.digest_of(meters({meter}), 0));
  lsm::RuleTerms{.times = {.end = before}, .made_at = before}.add_to(receipt, 1);
  return receipt.view();
}

// Of a key's windows that end at minutes 1, 2 and 3, those that a restore blanks.
Rows blanked_windows(Timestamp before, bool backup_has_receipt, Timestamp backup_began_at = {},
                     DoubtfulRows doubtful = DoubtfulRows::kAsk) {
  const LaterErasures erasures{.secret = 7,
                               .window = window::WindowSpec{.size = 1min, .slide = 1min},
                               .began_at = backup_began_at,
                               .doubtful = doubtful};
  BatchBuilder windows(std::array{Type{TypeId::kBigint}, Type{TypeId::kTimestamp}});
  for (const Duration end : {1min, 2min, 3min}) {
    windows[0].add(int64_t{4711});
    windows[1].add(end.count());
  }
  const Batch keys = lsm::project(windows.view(), Rows{0});

  ErasedWindows erased(erasures);
  const std::array files{to_stored(receipt_for(4711, before, lsm::ErasedKeys(erasures.secret)))};
  erased.add(receipts_to_apply(std::span(files).first(backup_has_receipt ? 1 : 0), files, erasures));
  return erased.among(keys, windows[1].view());
}

TEST(LaterErasures, SpareAWindowThatAlsoCountsLaterRecords) {
  EXPECT_THAT(blanked_windows(Timestamp(90s), false, Timestamp(5min)), ElementsAre(0));
  EXPECT_THAT(blanked_windows(Timestamp(2min), false, Timestamp(5min)), ElementsAre(0, 1));
}

TEST(LaterErasures, LeaveACutWindowThatWasBackedUpBeforeThemToTheOperator) {
  EXPECT_THROW(blanked_windows(Timestamp(90s), false), Error);
  EXPECT_THAT(blanked_windows(Timestamp(90s), false, {}, DoubtfulRows::kErase), ElementsAre(0, 1));
  EXPECT_THAT(blanked_windows(Timestamp(90s), false, {}, DoubtfulRows::kKeep), ElementsAre(0));
  EXPECT_THAT(blanked_windows(Timestamp(2min), false), ElementsAre(0, 1));
}

TEST(LaterErasures, FinishOneThatWasUnderWayDuringTheBackup) {
  EXPECT_THAT(blanked_windows(Timestamp(90s), true), ElementsAre(0));
  EXPECT_THAT(blanked_windows(Timestamp(2min), true), ElementsAre(0, 1));
}

TEST(LaterErasures, TakeOnlyTheInvalidRowsOfTheirKeys) {
  ErasedKeyList list;
  for (int64_t meter = 0; meter < 1000; meter += 2)
    list.add(receipt_for(meter, Timestamp(), lsm::ErasedKeys(7)));
  const ErasedInvalidRows erased({.secret = 7, .erased_keys = list.packed()});
  for (int64_t meter = 0; meter < 1000; ++meter)
    EXPECT_EQ(erased.covers(meters({meter})), meter % 2 == 0) << meter;
  EXPECT_THROW(erased.covers(std::nullopt), Error);
  // The command of an earlier release sends no keys.
  EXPECT_THROW(ErasedInvalidRows({.secret = 7}).covers(meters({1})), Error);
}

// As 0.4.0 packed the rows of a view that shows one count, and not its key.
Bytes packed(const Batch& keys) {
  std::vector<std::pair<Type, Bytes>> columns;
  for (const Column& column : {Column::all_null(expr::kBigint, keys.rows), keys.columns[0]}) {
    Buffer values;
    encode_values(column, Effort::kQuick, values);
    columns.emplace_back(column.type, values.share());
  }
  return to_bytes(std::pair(static_cast<uint32_t>(keys.rows), columns));
}

TEST(LaterErasures, ReachWindowsThatAreNotConvertedYet) {
  using window::SavedColumn;
  const window::ViewPlan plan{.keys = {expr::column(0, expr::kBigint)},
                              .outputs = {expr::column(window::ViewPlan::kFirstKey + 1, expr::kBigint)}};
  const window::SavedLayout layout(plan);
  const Rows key{SavedColumn::kFirstOfRow + layout.column_of_key(0)};

  BatchBuilder saved(
      std::array{expr::kInteger, expr::kBigint, expr::kTimestamp, expr::kBigint, expr::kBytes});
  const auto save = [&](int32_t page, Duration end, const Bytes& contents) {
    saved[SavedColumn::kPage].add(page);
    saved[SavedColumn::kNumber].add(int64_t{1});
    saved[SavedColumn::kWindowEnd].add(end.count());
    saved[SavedColumn::kWeight].add(int64_t{0});
    saved[SavedColumn::kHead].add_string(contents.view());
  };
  save(0, 1min, to_stored(window::OldHead{.rows = packed(meters({1, 2, 3}))}));
  save(1, 2min, packed(meters({2, 4})));
  save(1, 3min, packed(meters({2})));
  save(1, 5min, packed(meters({2, 5})));
  Batch records = saved.view();
  for (const Type type : layout.types()) records.columns.push_back(Column::all_null(type, records.rows));

  ErasedWindows erased({.secret = 7});
  erased.add(receipt_for(2, Timestamp(4min), lsm::ErasedKeys(7)));
  const Batch left =
      blanked(records, erased, {.columns = key, .old_columns = window::old_columns_of(plan, key)});

  const auto contents = [&](size_t row) {
    return Bytes::copy_of(left.columns[SavedColumn::kHead].string(row));
  };
  const auto meters_in = [&](const Bytes& rows) {
    const Batch keys = window::with_old_rows(plan, {}, rows).keys;
    std::vector<int64_t> numbers(keys.rows);
    for (size_t row = 0; row < keys.rows; ++row) numbers[row] = keys.columns[0].as<int64_t>()[row];
    return numbers;
  };
  EXPECT_THAT(meters_in(from_stored<window::OldHead>(contents(0)).rows), ElementsAre(1, 3));
  EXPECT_THAT(meters_in(contents(1)), ElementsAre(4));
  EXPECT_THAT(meters_in(contents(2)), ElementsAre());
  EXPECT_THAT(meters_in(contents(3)), ElementsAre(2, 5));
}

}  // namespace
}  // namespace millrace::backup
