#include "column/row_frame.h"

#include <gtest/gtest.h>

#include "column/frame_writer.h"
#include "column/kernels.h"
#include "column/tests/random_column.h"

namespace millrace {
namespace {

Batch random_batch(std::mt19937_64& random, size_t rows) {
  Batch batch{.rows = rows};
  for (const Type type : kAllTypes) batch.columns.push_back(random_column(random, type, rows));
  return batch;
}

void expect_row(const Batch& found, size_t found_row, const Batch& expected, size_t row) {
  for (size_t i = 0; i < expected.columns.size(); ++i) {
    ASSERT_TRUE(identical_values(found.columns[i], found_row, expected.columns[i], row)) << "column " << i;
    if (!found.columns[i].is_null(found_row)) continue;
    const size_t width = found.columns[i].type.width();
    EXPECT_EQ(found.columns[i].values.view().substr(found_row * width, width), std::string(width, '\0'));
  }
}

TEST(RowFrame, EveryValueSurvivesBothWaysOfReading) {
  for (uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const Batch batch = random_batch(random, 1 + random() % 300);
    FrameWriter writer(batch);
    Buffer bytes;
    Rows all;
    for (int frame = 0; frame < 4; ++frame) {
      Rows rows(1 + random() % (frame == 0 ? 3 : 150));
      for (uint32_t& row : rows) row = random() % batch.rows;
      writer.write(rows, bytes);
      all.insert(all.end(), rows.begin(), rows.end());
    }

    const std::vector<RowFrame> frames = RowFrame::all_in(bytes.view());
    const Batch unpacked = unpack_frames(frames, kAllTypes);
    ASSERT_EQ(unpacked.rows, all.size());
    std::vector<uint8_t> nulls(std::size(kAllTypes));
    BorrowedRow loaded;
    for (size_t done = 0; const RowFrame& frame : frames) {
      frame.check(kAllTypes, nulls);
      for (size_t row = 0; row < frame.rows(); ++row, ++done) {
        expect_row(unpacked, done, batch, all[done]);
        frame.load(row, kAllTypes, loaded);
        expect_row(loaded.as_batch(kAllTypes), 0, batch, all[done]);
        for (size_t i = 0; i < loaded.cells.size(); ++i)
          ASSERT_TRUE(loaded.cells[i] == Cell::of(batch.columns[i], all[done]));
      }
    }
    for (size_t i = 0; i < nulls.size(); ++i)
      EXPECT_EQ(nulls[i] != 0, unpacked.columns[i].nulls.view().contains('\1'));
  }
}

TEST(RowFrame, ColumnsThatWereAddedSinceAreNull) {
  std::mt19937_64 random(1);  // NOLINT(bugprone-random-generator-seed)
  Batch batch = random_batch(random, 2);
  batch.columns.resize(3);
  Buffer bytes;
  FrameWriter(batch).write(Rows{1}, bytes);
  const Batch unpacked = unpack_frames(RowFrame::all_in(bytes.view()), kAllTypes, Rows{2, 7});
  EXPECT_TRUE(identical_values(unpacked.columns[2], 0, batch.columns[2], 1));
  EXPECT_TRUE(unpacked.columns[7].is_null(0));
  EXPECT_EQ(unpacked.columns[7].string(0), "");
}

TEST(RowFrame, AChangedFrameIsRefusedOrReadAlikeBothWays) {
  size_t accepted = 0;
  for (uint64_t seed = 0; seed < 3000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    Buffer bytes;
    FrameWriter(random_batch(random, 5)).write(Rows{0, 1, 2, 3, 4}, bytes);
    bytes.data()[random() % bytes.size()] ^= static_cast<char>(1 << random() % 8);
    std::vector<RowFrame> frames;
    std::vector<uint8_t> nulls(std::size(kAllTypes));
    try {
      frames = RowFrame::all_in(bytes.view());
      for (const RowFrame& frame : frames) frame.check(kAllTypes, nulls);
    } catch (const Error&) {
      continue;
    }
    ++accepted;
    const Batch unpacked = unpack_frames(frames, kAllTypes);
    BorrowedRow loaded;
    for (size_t row = 0; row < std::min<size_t>(frames[0].rows(), 8); ++row) {
      frames[0].load(row, kAllTypes, loaded);
      expect_row(loaded.as_batch(kAllTypes), 0, unpacked, row);
    }
  }
  EXPECT_GT(accepted, 100);
}

}  // namespace
}  // namespace millrace
