// values.txt holds lines of "type | input | what PostgreSQL 15 prints, or its SQLSTATE after a !".
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <fstream>
#include <map>
#include <random>

#include "format/parse.h"
#include "format/print.h"
#include "format/writer.h"

namespace millrace::format {
namespace {

const std::map<std::string, Type> kTypes = {
    {"boolean", {TypeId::kBoolean}},
    {"smallint", {TypeId::kSmallint}},
    {"integer", {TypeId::kInteger}},
    {"bigint", {TypeId::kBigint}},
    {"numeric", {TypeId::kNumeric}},
    {"numeric(9,3)", {TypeId::kNumeric, 9, 3}},
    {"numeric(38,2)", {TypeId::kNumeric, 38, 2}},
    {"real", {TypeId::kReal}},
    {"float8", {TypeId::kDouble}},
    {"uuid", {TypeId::kUuid}},
    {"timestamptz", {TypeId::kTimestamp}},
    {"date", {TypeId::kDate}},
    {"time", {TypeId::kTimeOfDay}},
    {"bytea", {TypeId::kBytes}},
    {"interval", {TypeId::kInterval}},
    {"jsonb", {TypeId::kJsonb}},
    {"text", {TypeId::kText}},
};

std::string read_and_print(const std::string& type, std::string_view text, const Options& options = {}) {
  ColumnBuilder builder(kTypes.at(type));
  try {
    ValueParser(builder.type(), options).append(text, builder);
  } catch (const Error& error) {
    EXPECT_EQ(builder.size(), 0);
    return "!" + error.code();
  }
  return to_text(builder.view(), 0, options);
}

TEST(Values, AreReadAndPrintedAsByPostgresInBerlin) {
  std::ifstream cases("tests/values.txt");
  ASSERT_TRUE(cases);
  for (std::string line; std::getline(cases, line);) {
    const std::vector<std::string> parts = absl::StrSplit(line, " | ");
    EXPECT_EQ(read_and_print(parts.at(0), parts.at(1), {.zone = find_zone("europe/berlin")}), parts.at(2))
        << line;
  }
}

TEST(Values, GuessesAndUnsupportedValuesAreRefused) {
  EXPECT_EQ(read_and_print("timestamptz", "03/04/2027 10:00"), "!22007");
  EXPECT_EQ(read_and_print("timestamptz", "1799150400"), "!22007");
  EXPECT_EQ(read_and_print("timestamptz", "infinity"), "!0A000");
  EXPECT_EQ(read_and_print("numeric", "NaN"), "!0A000");
  EXPECT_EQ(read_and_print("text", "caf\xe9"), "!22021");
  EXPECT_EQ(read_and_print("text", std::string_view("a\0b", 3)), "!22021");
  EXPECT_THROW(find_zone("../../../etc/passwd"), Error);
}

TEST(Values, DatesThatNeedAnOrderFollowIt) {
  EXPECT_EQ(read_and_print("date", "03/04/05", {.date_order = DateOrder::kMdy}), "2005-03-04");
  EXPECT_EQ(read_and_print("date", "03/04/05", {.date_order = DateOrder::kDmy}), "2005-04-03");
  EXPECT_EQ(read_and_print("date", "03/04/05", {.date_order = DateOrder::kYmd}), "2003-04-05");
  EXPECT_EQ(read_and_print("date", "2027-03-04", {.date_order = DateOrder::kDmy}), "2027-03-04");
  EXPECT_EQ(read_and_print("date", "12/25/2027", {.date_order = DateOrder::kDmy}), "!22008");
  for (const std::string_view text : {"25/12/2027", "1-Jul-10", "270105"})
    EXPECT_EQ(read_and_print("date", text), "!22007") << text;
}

TEST(Values, NumbersAreTimestampsOnceTheirUnitIsGiven) {
  EXPECT_EQ(parse_timestamp("1799150400.25", {.epoch = EpochUnit::kSeconds}), 1799150400250000);
  EXPECT_EQ(parse_timestamp("1799150400250", {.epoch = EpochUnit::kMillis}), 1799150400250000);
  EXPECT_EQ(parse_timestamp("-1", {.epoch = EpochUnit::kMicros}), -1);
  EXPECT_THROW(parse_timestamp("1799150400250", {.epoch = EpochUnit::kSeconds}), Error);
}

TEST(Values, JsonNestsSixtyFourLevels) {
  const auto nested = [](size_t depth) { return std::string(depth, '[') + std::string(depth, ']'); };
  EXPECT_EQ(read_and_print("jsonb", nested(64)), nested(64));
  EXPECT_EQ(read_and_print("jsonb", nested(65)), "!54000");
  EXPECT_EQ(read_and_print("jsonb", nested(100'000)), "!54000");
}

TEST(Values, MangledTextIsAnErrorOrPrintsAsSomethingThatReadsBack) {
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed)
  std::ifstream cases("tests/values.txt");
  for (std::string line; std::getline(cases, line);) {
    const std::vector<std::string> parts = absl::StrSplit(line, " | ");
    for (int round = 0; round < 100 && !parts[1].empty(); ++round) {
      std::string text = parts[1];
      text.replace(random() % text.size(), random() % 2, random() % 3, parts[1][random() % parts[1].size()]);
      const std::string printed = read_and_print(parts[0], text);
      if (!printed.starts_with('!')) EXPECT_EQ(read_and_print(parts[0], printed), printed) << text;
    }
  }
}

TEST(RowWriter, WritesEachStyle) {
  const Schema schema = {{"at", {TypeId::kTimestamp}}, {"a\"b", {TypeId::kText}}, {"x", {TypeId::kDouble}}};
  BatchBuilder builder(types_of(schema));
  for (const std::string_view text : {"a,\"b\"\n\\", ""}) {
    builder[0].add<int64_t>(1'500'000);
    builder[1].add_string(text);
  }
  builder[2].add(std::numeric_limits<double>::infinity());
  builder[2].add_null();
  const auto written = [&](const RowWriter& writer) {
    Buffer out;
    writer.write_rows(out, builder.view());
    return writer.header() + std::string(out.view());
  };
  EXPECT_EQ(written(RowWriter::json_objects(schema)),
            R"({"at":"1970-01-01T00:00:01.5Z","a\"b":"a,\"b\"\n\\","x":"Infinity"},)"
            R"({"at":"1970-01-01T00:00:01.5Z","a\"b":"","x":null})");
  EXPECT_EQ(written(RowWriter::json_arrays(schema)),
            R"(["1970-01-01T00:00:01.5Z","a,\"b\"\n\\","Infinity"],["1970-01-01T00:00:01.5Z","",null])");
  EXPECT_EQ(written(RowWriter::csv(schema)),
            "at,\"a\"\"b\",x\n1970-01-01 00:00:01.5+00,\"a,\"\"b\"\"\n\\\",Infinity\n1970-01-01 "
            "00:00:01.5+00,\"\",\n");
  EXPECT_EQ(
      written(RowWriter::copy_text(schema, {}, ' ')),
      "at a\"b x\n1970-01-01\\ 00:00:01.5+00 a,\"b\"\\n\\\\ Infinity\n1970-01-01\\ 00:00:01.5+00  \\N\n");
}

}  // namespace
}  // namespace millrace::format
