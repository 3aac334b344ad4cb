#include "server/parse_sql.h"

#include <gtest/gtest.h>

namespace millrace::server {
namespace {

TEST(EstimateTokens, CountsAQuotedStringOnce) {
  EXPECT_EQ(estimate_tokens("SELECT 123, 'a, b, c' FROM \"my table\""), 6);
  EXPECT_EQ(estimate_tokens("SELECT 'never closed, "), 2);
}

TEST(EstimateTokens, IsNotMisledByAQuoteThatOpensNothing) {
  for (const std::string start : {"/* ' */", "-- '\n", "$$'$$", "E'\\''", "\"'\""}) {
    EXPECT_GE(estimate_tokens(start + ",1,1,1,1,1,1,1,1,1,1"), 20) << start;
  }
}

}  // namespace
}  // namespace millrace::server
