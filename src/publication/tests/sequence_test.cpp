#include "publication/sequence.h"

#include <gtest/gtest.h>

namespace millrace::publication {
namespace {

constexpr Timestamp kCreated = timestamp(1'800'000'000'000'000);

Position advanced(Position position, uint64_t incarnations, Timestamp now) {
  advance_sequence(position, kCreated, incarnations, now);
  return position;
}

TEST(Sequences, RiseAfterARecoveryIfEitherThePositionOrTheClockIsOfUse) {
  const Position old = advanced({}, 0, kCreated);
  const Position lost = advanced(old, 0, kCreated + 240h);
  EXPECT_GT(advanced(old, 1, Timestamp()).batch, lost.batch);
  EXPECT_GT(advanced(old, 1, kBeginningOfTime).batch, lost.batch);
  EXPECT_GT(advanced({}, 1, kCreated - 240h).batch, lost.batch);
}

TEST(Sequences, OfALaterPublicationInANewClusterAreHigher) {
  const Timestamp now = kCreated + 24h;
  Position restored;
  advance_sequence(restored, now, 0, now);
  EXPECT_GT(restored.batch, advanced({}, 3, now).batch);
  EXPECT_LT(restored.batch, uint64_t{1} << 53);
}

}  // namespace
}  // namespace millrace::publication
