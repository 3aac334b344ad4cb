#include "kafka/flat_records.h"

#include <gtest/gtest.h>

#include <random>

#include "kafka/decode.h"

namespace millrace::kafka {
namespace {

using namespace std::string_literals;

constexpr Type kTypes[] = {{TypeId::kBoolean}, {TypeId::kSmallint},      {TypeId::kInteger},
                           {TypeId::kBigint},  {TypeId::kNumeric, 9, 3}, {TypeId::kNumeric, 30, 2},
                           {TypeId::kNumeric}, {TypeId::kReal},          {TypeId::kDouble},
                           {TypeId::kText},    {TypeId::kTimestamp},     {TypeId::kJsonb},
                           {TypeId::kDate}};

std::string varint(uint64_t value) {
  return value < 128 ? std::string(1, static_cast<char>(value))
                     : static_cast<char>(value | 128) + varint(value >> 7);
}
std::string zigzag(int64_t value) { return varint(static_cast<uint64_t>(value) << 1 ^ (value >> 63)); }
std::string bytes_of(auto value) { return {reinterpret_cast<const char*>(&value), sizeof value}; }

// Values near the limits of the columns' types.
class Values {
 public:
  explicit Values(uint64_t seed = 1) : random_(seed) {}

  int64_t integer() { return static_cast<int64_t>(random_()) >> below(64); }
  double number() {
    constexpr double kSpecial[] = {0.0, -0.0, NAN, INFINITY, 0.0005, 999999.9995, 1e300, 5e-324};
    return below(8) == 0 ? kSpecial[below(std::size(kSpecial))]
                         : static_cast<double>(integer()) / std::array{1, 1000, 10000, 3}[below(4)];
  }
  std::string text() {
    return std::array{""s, "ok"s, "12"s, "a\"\\\n"s, "größer"s, "\xff"s, "a\0"s, "abcd "s}[below(8)];
  }
  std::string time() {
    constexpr std::array kOffsets{"Z", "", "+02", "+05:30", "-05:00", "-10:15", "-13:00", " "};
    return fmt::format("2027-03-28{}10:00:00{}{}", "T "[below(2)], below(2) == 0 ? "" : ".25",
                       kOffsets[below(kOffsets.size())]);
  }
  // Most are left whole.
  std::string damaged(std::string body) {
    if (below(8) == 0 && !body.empty()) body[below(body.size())] = static_cast<char>(random_());
    if (below(32) == 0) body.resize(below(body.size() + 2));
    return body;
  }
  size_t below(size_t end) { return random_() % end; }

 private:
  std::mt19937_64 random_;
};

// Tries messages on tables that have a column of each type for their field `v`. Returns how many were flat.
size_t expect_as_json(const MessageSchema& schema, Values& values, const std::function<std::string()>& body) {
  size_t flat = 0;
  for (const Type type : kTypes) {
    format::ReadOptions options{.schema = {{"v", type, values.below(4) == 0}, {"other", {TypeId::kInteger}}}};
    if (type.id == TypeId::kText) options.rules[0].length_max = 4;
    ColumnBuilder seven({TypeId::kInteger});
    seven.add(7);
    options.rules[1].default_value = seven.view();
    FlatRecords records(schema, options);
    for (int i = 0; i < 60; ++i) {
      const std::string bytes = values.damaged(body());
      if (!records.read(bytes)) continue;
      ++flat;
      BatchBuilder direct(types_of(options.schema));
      records.append(direct);
      Buffer json;
      schema.print_json(bytes, json, {[](std::string_view field) { return field == "v"; }});
      MessageList messages;
      messages.add({.value = json.view()});
      Contents contents;
      const Batch expected = decode(messages, contents, options).records;
      EXPECT_EQ(expected.rows, 1) << json.view() << " as " << type.name();
      for (size_t column = 0; column < 2 && expected.rows == 1; ++column) {
        EXPECT_TRUE(Cell::of(direct.borrow().columns[column], 0) == Cell::of(expected.columns[column], 0))
            << json.view() << " as " << type.name();
      }
    }
  }
  return flat;
}

TEST(FlatRecords, AvroGivesWhatItsJsonWould) {
  Values values;
  const auto integer = [&] { return zigzag(values.integer()); };
  const auto counted = [](const std::string& text) { return zigzag(std::ssize(text)) + text; };
  const std::vector<std::pair<std::string, std::function<std::string()>>> fields{
      {R"("boolean")", [&] { return std::string(1, static_cast<char>(values.below(3))); }},
      {R"("int")", integer},
      {R"("long")", integer},
      {R"("float")", [&] { return bytes_of(static_cast<float>(std::min(values.number(), 1e30))); }},
      {R"("double")", [&] { return bytes_of(values.number()); }},
      {R"("string")", [&] { return counted(values.text()); }},
      {R"("string")", [&] { return counted(values.time()); }},
      {R"({"type": "enum", "name": "e", "symbols": ["a", "b"]})", [&] { return zigzag(values.below(3)); }},
      {R"({"type": "int", "logicalType": "date"})", integer},
      {R"({"type": "long", "logicalType": "timestamp-millis"})", integer},
      {R"({"type": "long", "logicalType": "timestamp-nanos"})", integer},
      {R"({"type": "bytes", "logicalType": "decimal", "precision": 20, "scale": 4})",
       [&] { return counted(bytes_of(values.integer()).substr(values.below(8))); }}};
  for (const auto& [type, value] : fields) {
    const SchemaText text{"own", fmt::format(R"({{"type": "record", "name": "r", "fields": [
        {{"name": "v", "type": ["null", {}]}}, {{"name": "spare", "type": ["null", "boolean"]}}]}})",
                                             type)};
    const auto body = [&] {
      return (values.below(60) == 0 ? "\0"s : "\2" + value()) + (values.below(20) == 0 ? "\2\1" : "\0"s);
    };
    EXPECT_GT(expect_as_json(*parse_avro_schema({&text, 1}), values, body), 15) << type;
  }
}

TEST(FlatRecords, ProtobufGivesWhatItsJsonWould) {
  Values values;
  const auto integer = [&] { return "\x08" + varint(values.integer()); };
  const auto counted = [](const std::string& text) { return "\x0a" + varint(text.size()) + text; };
  const std::vector<std::pair<std::string, std::function<std::string()>>> fields{
      {"bool", [&] { return "\x08" + varint(values.below(3)); }},
      {"int32", integer},
      {"int64", integer},
      {"uint32", integer},
      {"uint64", integer},
      {"sint32", integer},
      {"sint64", integer},
      {"fixed32", [&] { return "\x0d" + bytes_of(static_cast<int32_t>(values.integer())); }},
      {"sfixed32", [&] { return "\x0d" + bytes_of(static_cast<int32_t>(values.integer())); }},
      {"fixed64", [&] { return "\x09" + bytes_of(values.integer()); }},
      {"float", [&] { return "\x0d" + bytes_of(static_cast<float>(std::min(values.number(), 1e30))); }},
      {"double", [&] { return "\x09" + bytes_of(values.number()); }},
      {"string", [&] { return counted(values.text()); }},
      {"E", [&] { return "\x08" + varint(values.below(4)); }},
      {"google.protobuf.Timestamp",
       [&] { return counted(integer() + "\x10" + varint(values.below(1'100'000'000))); }}};
  for (const auto& [type, value] : fields) {
    for (const std::string_view label : {"", "optional"}) {
      const SchemaText text{"own", fmt::format(R"(syntax = "proto3"; import "google/protobuf/timestamp.proto";
          message M {{ {} {} v = 1; optional int32 other = 2; }} enum E {{ A = 0; B = 2; }})",
                                               label, type)};
      const auto body = [&] {
        return '\0' + (values.below(60) == 0 ? "" : value()) + (values.below(2) == 0 ? "\x10\3" : "") +
               (values.below(20) == 0 ? value() : "");
      };
      EXPECT_GT(expect_as_json(*parse_protobuf_schema({&text, 1}), values, body), 10) << type;
    }
  }
}

TEST(FlatRecords, KeepTheirPlacesAmongOtherMessages) {
  const SchemaText text{
      "own", R"({"type": "record", "name": "r", "fields": [{"name": "n", "type": ["long", "string"]}]})"};
  Contents contents({.value = Format::kRegistered}, {{"t-value", {{1, parse_avro_schema({&text, 1})}}}}, "t");
  MessageList messages;
  std::vector<int64_t> expected;
  for (int64_t n = 0; n < 2000; ++n) {
    const std::string digits = n == 900 ? "x" : std::to_string(n);
    const std::string body = n % 450 == 0 ? "\2" + zigzag(std::ssize(digits)) + digits : '\0' + zigzag(n);
    messages.add({.offset = n, .value = "\0\0\0\0\1"s + body});
    if (n != 900) expected.push_back(n);
  }
  const Decoded decoded = decode(messages, contents, {.schema = {{"n", {TypeId::kBigint}}}});
  EXPECT_TRUE(std::ranges::equal(decoded.records.columns[0].as<int64_t>(), expected));
  EXPECT_EQ(decoded.invalid_offsets, std::set<int64_t>{900});
}

}  // namespace
}  // namespace millrace::kafka
