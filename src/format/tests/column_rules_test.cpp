// DEFAULT and varchar(n), as the readers of text apply them.
#include <gmock/gmock.h>

#include "column/builder.h"
#include "format/parse.h"
#include "format/readers/record_reader.h"
#include "format/writer.h"

namespace millrace::format {
namespace {

using testing::Each;
using testing::ElementsAre;

void add_column(ReadOptions& options, Field field, std::string_view absent) {
  ColumnBuilder value(field.type);
  ValueParser(field.type).append(Bytes::copy_of(absent).view(), value);
  options.rules[options.schema.size()].default_value = value.view();
  options.schema.push_back(std::move(field));
}

ReadOptions ruled() {
  ReadOptions options{.schema = {{"id", {TypeId::kInteger}}}, .keep_invalid = true};
  add_column(options, {"kw", {TypeId::kNumeric, 4, 1}, true}, "1.5");
  add_column(options, {"code", {TypeId::kText}}, "ok");
  options.rules[2].length_max = 2;
  return options;
}

// The valid records as JSON arrays, and after each run of them the codes of its invalid ones.
std::vector<std::string> read(const ReadOptions& options, std::string_view input) {
  RecordReader reader(options);
  reader.push(Bytes::copy_of(input));
  reader.finish();
  std::vector<std::string> lines;
  while (const std::optional<Records> records = reader.next()) {
    for (size_t row = 0; row < records->batch.rows; ++row) {
      Buffer line;
      RowWriter::json_arrays(options.schema).write_row(line, records->batch, row);
      lines.emplace_back(line.view());
    }
    for (const InvalidRecord& invalid : records->invalid) lines.emplace_back(invalid.cause.code());
  }
  return lines;
}

std::string repeated(std::string_view line, size_t times) {
  std::string lines;
  while (times-- > 0) lines.append(line).push_back('\n');
  return lines;
}

TEST(ColumnRules, AnAbsentFieldGetsTheDefaultAndANullDoesNot) {
  EXPECT_THAT(read(ruled(), R"([{"id": 1}, {"id": 2, "code": null}, {"id": 3, "kw": null}, {"kw": 2}])"),
              ElementsAre(R"([1,1.5,"ok"])", "[2,1.5,null]", R"([null,2.0,"ok"])", "23502"));
  EXPECT_THAT(read(ruled(), "code,id\n,1\nno,2\n"), ElementsAre("[1,1.5,null]", R"([2,1.5,"no"])"));
  EXPECT_THAT(read(ruled(), "id,kw\n1,2\n2,\n3, \n4,\"\"\n"),
              ElementsAre(R"([1,2.0,"ok"])", "23502", "23502", "23502"));
}

// Lines that are alike have readers of their own.
TEST(ColumnRules, HoldForManyLinesThatAreAlike) {
  const auto are_all = [](std::string line) { return testing::AllOf(testing::SizeIs(500), Each(line)); };
  EXPECT_THAT(read(ruled(), repeated(R"({"id":1,"code":"é€ "})", 500)), are_all(R"([1,1.5,"é€"])"));
  EXPECT_THAT(read(ruled(), repeated(R"({"id":1,"code":null})", 500)), are_all("[1,1.5,null]"));
  EXPECT_THAT(read(ruled(), "id,kw\n" + repeated("1,2", 500)), are_all(R"([1,2.0,"ok"])"));
  EXPECT_THAT(read(ruled(), "id,code\n" + repeated("1,a b", 500)), are_all("22001"));
}

TEST(ColumnRules, AColumnThatIsJoinedFromFieldsIsAbsentOnlyIfTheyAre) {
  ReadOptions options = ruled();
  options.rules[2].length_max = 3;
  options.conventions.sources = {{"code", "a"}, {"code", "b"}};
  EXPECT_THAT(read(options, R"([{"a": "x", "b": "y"}, {"a": null, "b": null}, {"id": 1}])"),
              ElementsAre(R"([null,1.5,"x y"])", "[null,1.5,null]", R"([1,1.5,"ok"])"));
}

TEST(ColumnRules, NoOptionOfALoadChangesADefault) {
  ReadOptions options{.schema = {{"ts", {TypeId::kTimestamp}}}, .key = {0}, .event_time = 0};
  options.values = {find_zone("Europe/Berlin"), EpochUnit::kSeconds, DateOrder::kDmy};
  options.conventions = {.null_words = {"0"}, .decimal_comma = true};
  add_column(options, {"a", {TypeId::kDouble}}, "1.125");
  add_column(options, {"b", {TypeId::kInteger}}, "0");
  add_column(options, {"c", {TypeId::kText}}, "");
  add_column(options, {"d", {TypeId::kDate}}, "2026-02-03");
  add_column(options, {"e", {TypeId::kTimestamp}}, "2026-03-29 02:30Z");
  EXPECT_THAT(read(options, "ts\n2026-01-01 01:00\n"),
              ElementsAre(R"(["2026-01-01T00:00:00Z",1.125,0,"","2026-02-03","2026-03-29T02:30:00Z"])"));
}

}  // namespace
}  // namespace millrace::format
