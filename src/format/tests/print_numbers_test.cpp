#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "format/print.h"

namespace millrace::format {
namespace {

template <class... Args>
std::string printed(void (*print)(Buffer&, Args...), std::type_identity_t<Args>... args) {
  Buffer out;
  print(out, args...);
  return std::string(out.view());
}

TEST(PrintedNumbers, HaveTheDigitsThatALibraryGives) {
  std::mt19937_64 random(1);  // NOLINT(bugprone-random-generator-seed)
  for (int i = 0; i < 100'000; ++i) {
    const Int128 wide =
        static_cast<Int128>(static_cast<unsigned __int128>(random()) << 64 | random()) >> random() % 128;
    const int scale = static_cast<int>(random() % 45);
    std::string text = fmt::format("{:0>{}}", wide < 0 ? -wide : wide, scale + 1);
    if (scale > 0) text.insert(text.size() - scale, ".");
    ASSERT_EQ(printed(print_numeric, wide, scale), (wide < 0 ? "-" : "") + text);
    const auto narrow = static_cast<int64_t>(wide);
    ASSERT_EQ(printed(print_integer, narrow), fmt::to_string(narrow));
    const double reading = static_cast<double>(narrow % 1'000'000'000'000'000) / (i % 2 == 0 ? 1000 : 10'000);
    ASSERT_EQ(printed(print_double, reading), fmt::format("{}", reading));
  }
  EXPECT_EQ(printed(print_integer, INT64_MIN), "-9223372036854775808");
}

}  // namespace
}  // namespace millrace::format
