#include "lsm/memory/identity_set.h"

#include <gtest/gtest.h>

namespace millrace::lsm {
namespace {

// It takes hours if each version walks over the earlier ones.
TEST(IdentitySet, HoldsAMillionVersionsOfOneKey) {
  constexpr uint32_t kVersions = 1'000'000;
  IdentitySet set(kVersions, {});
  for (uint32_t row = 0; row < kVersions; ++row) set.add(0, 7, row);
  uint32_t expected = 0;
  EXPECT_FALSE(set.find(0, 7, [&](uint32_t row) { return row != expected++; }));
  EXPECT_EQ(expected, kVersions);
}

// A slice builds a crowded set again before each lookup.
TEST(IdentitySet, IsCrowdedOnlyIfAnotherMayDoBetter) {
  constexpr uint32_t kVersions = 2000;
  IdentitySet by_time(kVersions, {Timestamp(), Timestamp() + 1min});
  IdentitySet plain(kVersions, {});
  for (uint32_t row = 0; row < kVersions; ++row) {
    by_time.add(0, 7, row);
    plain.add(0, 7, row);
  }
  EXPECT_TRUE(by_time.is_crowded());
  EXPECT_FALSE(plain.is_crowded());
}

}  // namespace
}  // namespace millrace::lsm
