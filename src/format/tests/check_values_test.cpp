#include "format/check_values.h"

#include <gtest/gtest.h>

#include "format/parse.h"

namespace millrace::format {
namespace {

using enum TypeId;

template <class T>
bool passes(Type type, T value) try {
  ColumnBuilder column(type);
  if constexpr (std::is_convertible_v<T, std::string_view>) {
    column.add_string(value);
  } else {
    column.add(value);
  }
  if (needs_check(type)) check_values(column.view());
  return true;
} catch (const Error&) {
  return false;
}

TEST(CheckValues, RefusesWhatNoParserGives) {
  EXPECT_FALSE(passes({kSmallint}, int32_t{32768}));
  EXPECT_FALSE(passes({kDate}, INT32_MIN));
  EXPECT_FALSE(passes({kTimestamp}, INT64_MAX));
  EXPECT_FALSE(passes({kLocalTimestamp}, INT64_MIN));
  EXPECT_FALSE(passes({kNumeric, 3, 1}, int64_t{-1000}));
  EXPECT_FALSE(passes({kNumeric, 19, 0}, Int128{1} << 64));
  EXPECT_FALSE(passes({kReal}, 0.1));
  EXPECT_FALSE(passes({kReal}, 1e300));
  for (const char* text : {"", "x", "1e3", "01"}) EXPECT_FALSE(passes({kNumeric}, text)) << text;
  for (const char* text : {"", "{", R"({"b": 1, "a": 2})", "\"\xff\""})
    EXPECT_FALSE(passes({kJsonb}, text)) << text;
  EXPECT_FALSE(passes({kText}, "\xc3"));
  EXPECT_FALSE(passes({kText}, std::string_view("\0", 1)));
}

TEST(CheckValues, TakesWhatParsersGiveAndNulls) {
  const std::vector<std::pair<Type, std::vector<std::string>>> cases = {
      {{kSmallint}, {"-32768", "32767"}},
      {{kDate}, {"4713-01-01 BC", "99999-12-31"}},
      {{kTimestamp}, {"4713-01-01 00:00+15 BC", "99999-12-31 23:59-15"}},
      {{kNumeric, 18, 0}, {std::string(18, '9')}},
      {{kNumeric, 38, 0}, {"-" + std::string(38, '9')}},
      {{kNumeric}, {"1.50e1", "-0.0", "1e-1000", "1e1000"}},
      {{kReal}, {"0.1", "NaN", "-Infinity", "1e-45"}},
      {{kText}, {"", "\u00e9"}},
      {{kJsonb},
       {R"({"b":1e400,"a":[-0.0,"\u00e9\n\u001f\ud83d\ude00"],"b":1.50e-3})", "null",
        std::string(kJsonDepthMax - 1, '[') + std::string(kJsonDepthMax - 1, ']')}}};
  for (const auto& [type, texts] : cases) {
    ColumnBuilder column(type);
    column.add_null();
    for (const std::string& text : texts) ValueParser(type).append(text, column);
    EXPECT_NO_THROW(check_values(column.view())) << type.name();
  }
}

}  // namespace
}  // namespace millrace::format
