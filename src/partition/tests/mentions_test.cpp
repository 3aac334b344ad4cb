#include "partition/replica/mentions.h"

#include <gtest/gtest.h>

#include <random>

#include "format/parse.h"
#include "format/readers/invalid_key.h"
#include "format/record_size.h"
#include "lsm/rows/keys.h"

namespace millrace::partition {
namespace {

using Values = std::initializer_list<std::pair<TypeId, std::string_view>>;

// The columns are called a, b and so on.
std::pair<TableDef, Batch> table_and_key(Values values) {
  TableDef table;
  Batch key{.rows = 1};
  for (const auto& [id, text] : values) {
    table.hash_key.push_back(table.schema.size());
    table.schema.push_back({std::string(1, static_cast<char>('a' + table.schema.size())), {id}});
    ColumnBuilder value({id});
    format::ValueParser({id}).append(text, value);
    key.columns.push_back(value.view());
  }
  return {table, key};
}

Mentions of_key(Values values) { return std::make_from_tuple<Mentions>(table_and_key(values)); }

TEST(Mentions, ANumberIsAFieldOfItsOwn) {
  const Mentions seven = of_key({{TypeId::kBigint, "7"}});
  for (const char* raw :
       {"7,x", "x;\"007\"", "x\t+7.0", R"({"a":7,"b":1})", R"({"a": 7,)", R"({"after": {"a": 7}})"})
    EXPECT_TRUE(seven.key_in(raw, "")) << raw;
  for (const char* raw : {"", "17,70,7.5,-7", "8,2027-07-07 07:07:07", R"({"a": 8, "b": 7})"})
    EXPECT_FALSE(seven.key_in(raw, "offset 7: line 7")) << raw;
}

TEST(Mentions, OnlyAnObjectThatGivesTheWholeKeyLeavesNoDoubt) {
  const Mentions site = of_key({{TypeId::kText, "north"}, {TypeId::kInteger, "3"}});
  for (const char* raw : {R"({"a": "north", "b": 3})", R"({"b": "03", "c": 1, "a": "north"})"})
    EXPECT_FALSE(site.key_in(raw, "").value().is_doubtful) << raw;
  for (const char* raw : {"north,3", R"({"a": "north east", "b": 3})", R"({"a": "north", "c": 3})",
                          R"({"a": "north", "b": 4, "b": 3})", R"({"a": "north", "b": 3,)"})
    EXPECT_TRUE(site.key_in(raw, "").value().is_doubtful) << raw;
}

TEST(Mentions, QuotesAndEscapesHideNoText) {
  const Mentions name = of_key({{TypeId::kText, "Müller \"A-1\""}});
  EXPECT_TRUE(name.key_in(R"(1,"Müller ""A-1""")", ""));
  EXPECT_TRUE(name.key_in("{\"x\": \"M\\u00fcller \\\"A-1\\\"\"}", ""));
  EXPECT_TRUE(name.key_in("x", R"(invalid key: "Müller "A-1"")"));
  EXPECT_FALSE(name.key_in(R"(Müller "A-1-B")", ""));
}

TEST(Mentions, EscapesHideNoKeyWhereverALineBreaksOff) {
  const std::string key = R"("J\u00FCrgen\/\ud83d\ude00\tx)";
  const Mentions name = of_key({{TypeId::kText, "Jürgen/😀\tx"}});
  for (const std::string& raw : {R"({"a": )" + key, R"({"a": )" + key + '"', R"({"a": )" + key + R"(", "b)",
                                 R"({"b": \u12 \ud83d \, "a": )" + key + R"(\)", "[" + key + R"("])",
                                 R"({"a": )" + key + R"(", "b": 1})"})
    EXPECT_TRUE(name.key_in(raw, "")) << raw;
  EXPECT_FALSE(name.key_in(R"({"a": "J\u00F6rgen\/\ud83d\ude00\tx)", ""));
}

TEST(Mentions, BinaryMessagesAreSearchedToo) {
  const Mentions number = of_key({{TypeId::kInteger, "4711"}});
  EXPECT_TRUE(number.key_in("\\x0000000001ce49", ""));
  EXPECT_TRUE(number.key_in("08e724", "offset 1: too long"));
  EXPECT_FALSE(number.key_in("\\x0000000001d049", ""));
  EXPECT_TRUE(of_key({{TypeId::kText, "ab"}}).key_in("\\x046162", ""));
}

TEST(Mentions, AllOfAKeysValuesAreNeeded) {
  const Mentions site = of_key({{TypeId::kText, "north"}, {TypeId::kInteger, "3"}});
  EXPECT_TRUE(site.key_in("3,x,north", ""));
  EXPECT_FALSE(site.key_in("3,x,south", ""));
}

TEST(Mentions, WhatIsCutOffMayBeAnyKey) {
  const auto cut = [](std::string start) {
    return start.append(format::kRecordBytesMax - start.size(), 'x');
  };
  const Mentions site = of_key({{TypeId::kText, "north"}, {TypeId::kInteger, "3"}});
  for (const char* start :
       {"south,4,", R"({"note": ")", R"({"a": "north", "b": 3, "note": ")", R"({"a": "north", "n": ")",
        R"({"n": {"b": 4, "c": ")", R"({"n": "\", \"b\": 4, )", R"([{"b": 4}, ")"})
    EXPECT_TRUE(site.key_in(cut(start), "")) << start;
  for (const char* start : {R"({"b": 4, "note": ")", R"({"n": ["\\", {}], "a": "south", "b": 3, "note": ")"})
    EXPECT_FALSE(site.key_in(cut(start), "")) << start;
  EXPECT_TRUE(site.key_in("xxx", format::cause_of_part("offset 1: too long", 2, 2)));
}

TEST(Mentions, NoTextAroundAFieldHidesIt) {
  constexpr std::string_view kAlphabet = "{}[]\":,.+\\x0b9 \xff";
  const Mentions key = of_key({{TypeId::kText, "key"}});
  std::minstd_rand random(testing::UnitTest::GetInstance()->random_seed());
  for (int round = 0; round < 20'000; ++round) {
    std::string noise(random() % 12, ' ');
    for (char& letter : noise) letter = kAlphabet[random() % kAlphabet.size()];
    ASSERT_FALSE(key.key_in(noise, noise)) << noise;
    ASSERT_TRUE(key.key_in(fmt::format("{0},key,{0}", noise), noise)) << noise;
  }
}

}  // namespace
}  // namespace millrace::partition
