#include "kafka/schemas/schema.h"

#include <gmock/gmock.h>
#include <simdjson.h>

namespace millrace::kafka {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

// The JSON, or else the error.
std::string read(const std::string& schema, const std::string& body) {
  const SchemaText text{"own", schema};
  Buffer json;
  try {
    (schema.starts_with("syntax") ? parse_protobuf_schema : parse_avro_schema)({&text, 1})
        ->print_json(body, json, {});
  } catch (const Error& error) {
    return error.message();
  }
  return std::string(json.view());
}

std::string logical(std::string_view type, std::string_view name, std::string_view more = "") {
  return fmt::format(R"({{"type": "{}", "logicalType": "{}"{}}})", type, name, more);
}

std::string repeated(std::string_view text, size_t times) {
  std::string all;
  while (times-- > 0) all += text;
  return all;
}

TEST(Avro, ReadsTheSpecificationsExamples) {
  EXPECT_EQ(read(R"("long")", "\x7f"), "-64");
  EXPECT_EQ(read(R"("long")", "\x80\x01"), "64");
  EXPECT_EQ(read(R"({"type": "record", "name": "test", "fields": [
                     {"name": "a", "type": "long"}, {"name": "b", "type": "string"}]})",
                 "\x36\6foo"),
            R"({"a":27,"b":"foo"})");
  EXPECT_EQ(read(R"({"type": "array", "items": "long"})", "\4\6\x36\0"s), "[3,27]");
  EXPECT_EQ(read(R"({"type": "array", "items": "long"})", "\1\2\6\2\x36\0"s), "[3,27]");
  EXPECT_EQ(read(R"(["null", "string"])", "\2\2a"), R"("a")");
}

TEST(Avro, HasLogicalTypes) {
  EXPECT_EQ(read(logical("long", "local-timestamp-micros"), "\2"), R"("1970-01-01T00:00:00.000001")");
  EXPECT_EQ(read(logical("long", "timestamp-nanos"), "\1"), R"("1969-12-31T23:59:59.999999Z")");
  EXPECT_EQ(read(logical("fixed", "uuid", R"(, "name": "f", "size": 16)"), "0123456789abcdef"),
            R"("30313233-3435-3637-3839-616263646566")");
  EXPECT_EQ(read(logical("fixed", "duration", R"(, "name": "f", "size": 12)"), "\1\0\0\0\2\0\0\0\3\0\0\0"s),
            R"("P1M2DT0.003S")");
  EXPECT_EQ(read(logical("fixed", "decimal", R"(, "name": "f", "size": 17, "precision": 5, "scale": 2)"),
                 repeated("\xff", 17)),
            "-0.01");
  EXPECT_EQ(read(logical("int", "timestamp-millis"), "\2"), "1");
}

TEST(Avro, BelievesNoLength) {
  EXPECT_THAT(read(R"("string")", "\1"), HasSubstr("ends too soon"));
  EXPECT_THAT(read(R"(["null", "bytes"])", "\2\xfe\xff\xff\xff\xff\x7f"), HasSubstr("ends too soon"));
  EXPECT_THAT(read(R"("int")", "\x80\x80\x80\x80\x10"), HasSubstr("too long"));
  EXPECT_THAT(read(R"({"type": "array", "items": "null"})", "\xfe\xff\xff\xff\xff\x7f"),
              HasSubstr("over 8 MiB"));
  EXPECT_THAT(read(R"({"type": "record", "name": "r", "fields": [{"name": "r", "type": "r"}]})", ""),
              HasSubstr("nested"));
}

// Debezium writes such a default for a numeric column.
TEST(Avro, IgnoresDefaultsAndAliases) {
  EXPECT_EQ(
      read(
          R"({"type": "record", "name": "r", "aliases": ["q"], "fields": [{"name": "zähler", "aliases": ["z"],
                     "type": {"type": "bytes", "logicalType": "decimal", "precision": 4, "scale": 2},
                     "default": "\u0000"}]})",
          "\2\7"),
      R"({"zähler":0.07})");
}

TEST(Avro, ResolvesNames) {
  EXPECT_EQ(read(R"({"type": "record", "name": "r", "fields": [
                     {"name": "a", "type": {"type": "enum", "name": "e", "symbols": ["BARE"]}},
                     {"name": "b", "type": {"type": "record", "name": "x.r", "namespace": "ignored", "fields": [
                       {"name": "c", "type": "e"},
                       {"name": "d", "type": {"type": "enum", "name": "e", "symbols": ["INNER"]}},
                       {"name": "f", "type": {"type": "e"}}, {"name": "g", "type": ".e"}]}},
                     {"name": "h", "type": "x.e"}]})",
                 std::string(6, '\0')),
            R"({"a":"BARE","b":{"c":"BARE","d":"INNER","f":"INNER","g":"BARE"},"h":"INNER"})");
  EXPECT_THAT(read(R"(["null", "record"])", ""), HasSubstr("no type"));
}

TEST(Avro, TakesBareBytesAsConfluentWritesThem) { EXPECT_EQ(read(R"("bytes")", "\2\3"), R"("\\x0203")"); }

TEST(Avro, GivesJsonOrAnErrorForAnyDamagedSchema) {
  const std::vector<std::string> words = {
      R"("record")", R"("enum")", R"("fixed")",  R"("array")", R"("map")", R"("r")", R"("type")", R"(".")",
      R"("")",       "-1",        "99999999999", "null",       "[]",       "{}",     R"([["r"]])"};
  const std::string sound = R"({"type": "record", "name": "r", "namespace": "n", "fields": [
      {"name": "a", "type": ["r", {"type": "fixed", "name": "f", "size": 1, "logicalType": "uuid"}]},
      {"name": "b", "type": {"type": "map", "values": {"type": "enum", "name": "e", "symbols": ["A"]}}}]})";
  for (size_t begin = sound.find('"'); begin != std::string::npos;) {
    const size_t end = sound.find('"', begin + 1) + 1;
    for (const std::string& word : words) {
      const std::string schema = sound.substr(0, begin) + word + sound.substr(end);
      const std::string result = read(schema, "\2x\2\2k\0\0"s);
      simdjson::dom::parser parser;
      EXPECT_TRUE(!result.starts_with('{') || parser.parse(result).error() == simdjson::SUCCESS) << schema;
    }
    begin = sound.find('"', end);
  }
}

TEST(Avro, RefusesADeepSchema) {
  EXPECT_THAT(
      read(repeated(R"({"type": "array", "items": )", 1000) + R"("int")" + repeated("}", 1000), "\0"s),
      HasSubstr("deep"));
}

TEST(Protobuf, HasDefaultsGroupsAndExtensions) {
  EXPECT_EQ(read(R"(syntax = "proto2"; extend R { optional bool x = 9; }
                    message R { optional double a = 1 [default = inf]; optional int32 b = 3; extensions 9;
                                optional group G = 2 { required string s = 1; } })",
                 "\0\x13\x0a\1x\x14\x48\1"s),
            R"({"a":"Infinity","g":{"s":"x"},"x":true})");
}

TEST(Protobuf, KnowsTheFilesThatARegistryDoes) {
  EXPECT_EQ(read(R"(syntax = "proto3"; import "confluent/meta.proto"; import "google/protobuf/duration.proto";
                    message R { google.protobuf.Duration d = 1 [(confluent.field_meta) = {
                      params: [{key: "a", value: "b"}]}]; })",
                 "\0\x0a\2\x08\3"s),
            R"({"d":"3.000000000s"})");
}

TEST(Protobuf, IgnoresOptionsThatItDoesNotKnow) {
  EXPECT_EQ(read(R"(syntax = "proto3"; option (of_file) = 1;
                    message R { enum E { option (a) = 1; option allow_alias = true; option b = 2; A = 0; B = 0; }
                                int32 n = 1 [(confluent.field_meta) = {rules: [{name: "r"}]}, debug_redact = true]; })",
                 "\0\x08\3"s),
            R"({"n":3})");
}

TEST(Protobuf, TakesNamesThatOnlyACompilerConfuses) {
  EXPECT_EQ(read(R"(syntax = "proto3"; message R {
                      enum Phase { NONE = 0; PHASE_A = 1; A = 2; } enum Tariff { NONE = 0; Phase = 1; }
                      int32 id = 1; int32 _id = 2; int32 Id = 3; Phase p = 4; Tariff t = 5;
                      map<string, Phase> line_1 = 6; int32 line1 = 7; })",
                 "\0\x08\1\x10\2\x18\3\x20\2\x32\5\x0a\1k\x10\1"s),
            R"({"id":1,"_id":2,"Id":3,"p":"A","t":"NONE","line_1":{"k":"PHASE_A"},"line1":0})");
}

TEST(Protobuf, AnEnumThatIsNotSentHasItsFirstValue) {
  EXPECT_EQ(read(R"(syntax = "proto3"; enum E { A = 1; B = 0; } enum F { C = 1; }
                    message R { E unsent = 1; E zero = 2; F unknown = 3; optional E absent = 4; })",
                 "\0\x10\0\x18\0"s),
            R"({"unsent":"A","zero":"B","unknown":0})");
  EXPECT_EQ(read(R"(syntax = "proto2"; message R { enum E { A = 1; B = 2; }
                      optional R.E e = 1 [default = B]; optional string s = 2 [default = "a\\\"é"]; })",
                 "\0"s),
            R"({"e":"B","s":"a\\\"é"})");
}

TEST(Protobuf, CutsADurationToMicroseconds) {
  EXPECT_EQ(read(R"(syntax = "proto3"; import "google/protobuf/duration.proto";
                    message R { google.protobuf.Duration d = 1; })",
                 "\0\x0a\3\x10\xcf\x0f"s),
            R"({"d":"0.000001000s"})");
}

TEST(Protobuf, KnowsGooglesCommonTypes) {
  std::string imports;
  for (const char* name :
       {"calendar_period", "color", "date", "datetime", "dayofweek", "decimal", "expr", "fraction",
        "interval", "latlng", "money", "month", "phone_number", "postal_address", "quaternion", "timeofday"})
    imports += fmt::format(R"(import "google/type/{}.proto";)", name);
  EXPECT_EQ(
      read(R"(syntax = "proto3";)" + imports +
               "message R { google.type.Date a = 1; google.type.Decimal b = 2; google.type.Month c = 3; }",
           "\0\x0a\7\x08\xeb\x0f\x10\1\x18\5\x12\5\x0a\0031.5\x18\x0c"s),
      R"({"a":"2027-01-05","b":"1.5","c":"DECEMBER"})");
}

TEST(Protobuf, PrintsAStructAsItsJson) {
  EXPECT_EQ(read(R"(syntax = "proto3"; import "google/protobuf/struct.proto";
                    message R { google.protobuf.Struct s = 1; })",
                 "\0\x0a\x11\x0a\x0f\x0a\1k\x12\x0a\x32\x08\x0a\2\x20\1\x0a\2\x08\0"s),
            R"({"s":{"k":[true,null]}})");
}

TEST(Protobuf, CountsOnlyTheMessagesInTheText) {
  const std::string nested = "message A { int32 a = 1; } message B { int32 b = 1; } }";
  EXPECT_EQ(read(R"(syntax = "proto3"; message R { map<int32, int32> m = 1;)" + nested, "\4\0\2\x08\7"s),
            R"({"b":7})");
  EXPECT_EQ(read(R"(syntax = "proto3"; message R { repeated MEntry m = 1;
                    message MEntry { option map_entry = true; int32 key = 1; int32 value = 2; })" +
                     nested,
                 "\4\0\2\x08\7"s),
            R"({"a":7})");
}

TEST(Protobuf, RefusesWhatDoesNotFit) {
  const std::string schema = R"(syntax = "proto3"; message R { R r = 1; })";
  EXPECT_THAT(read(schema, "\0\x10\1"s), HasSubstr("a field that the schema lacks"));
  EXPECT_THAT(read(schema, "\2\2"), HasSubstr("a type that the schema lacks"));
  std::string deep;
  for (size_t level = 0; level < 40; ++level) deep.insert(0, {'\x0a', static_cast<char>(deep.size())});
  EXPECT_THAT(read(schema, '\0' + deep), HasSubstr("it is not a R"));
  EXPECT_THAT(read(schema + repeated("message M {", 50'000), ""), HasSubstr("nested"));
  EXPECT_THAT(read(R"(syntax = "proto3"; import "CMakeLists.txt";)", ""), HasSubstr("not found"));
}

}  // namespace
}  // namespace millrace::kafka
