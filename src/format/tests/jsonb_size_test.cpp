#include "format/jsonb_size.h"

#include <gtest/gtest.h>

#include <random>

#include "base/error.h"
#include "format/parse.h"

namespace millrace::format {
namespace {

TEST(JsonbSize, OnlyExponentsOutsideStringsCount) {
  EXPECT_GT(bytes_to_normalize_jsonb(R"(["\\", 1e100000])"), 100'000);
  EXPECT_LT(bytes_to_normalize_jsonb(R"(["\", 1e100000"])"), 1000);
}

TEST(JsonbSize, CoversTheResultOfRandomTexts) {
  constexpr std::array kPieces = {"[",  "]",     "{", "}",    ",",     ":",   "\"",
                                  "\\", "\"a\"", "1", "e999", "E-999", "true"};
  int valid = 0;
  for (uint64_t seed = 0; seed < 50'000; ++seed) {
    std::mt19937_64 random(seed);
    std::string text;
    for (size_t left = random() % 8; left > 0; --left) text += kPieces.at(random() % kPieces.size());
    const size_t bytes = bytes_to_normalize_jsonb(text);
    try {
      ASSERT_GE(bytes, 2 * normalize_jsonb(text).size()) << text;
      ++valid;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): most are no JSON.
    }
  }
  EXPECT_GT(valid, 1000);
}

}  // namespace
}  // namespace millrace::format
