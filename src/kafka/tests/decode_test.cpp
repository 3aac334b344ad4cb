#include "kafka/decode.h"

#include <absl/strings/str_join.h>
#include <gmock/gmock.h>

#include "format/readers/local_times.h"
#include "format/scan.h"

namespace millrace::kafka {
namespace {

using testing::ElementsAre;

Decoded decode(const std::vector<std::string>& payloads, const format::ReadOptions& options) {
  MessageList messages;
  for (int64_t offset = 10; const std::string& payload : payloads)
    messages.add({.offset = offset++, .value = payload});
  Contents contents;
  return kafka::decode(messages, contents, options);
}

Decoded decode_numbers(const std::vector<std::string>& payloads) {
  return decode(payloads, {.schema = {{"n", {TypeId::kBigint}}}});
}

std::vector<int64_t> numbers_of(const Decoded& decoded) {
  const auto numbers = decoded.records.columns[0].as<int64_t>();
  return {numbers.begin(), numbers.end()};
}

TEST(Decode, EveryShapeOfMessageKeepsItsPlace) {
  const Decoded decoded =
      decode_numbers({R"({"n": 1})", "{\n  \"n\": 2\n}", R"([{"n": 3}, {"n": 4}])", " \n",
                      "{\"n\": 5}\n{\"n\": 6}\n", "{\"n\": 7}\r\n", R"({"n": 8}{"n": 9})"});
  EXPECT_THAT(numbers_of(decoded), ElementsAre(1, 2, 3, 4, 5, 6, 7, 8, 9));
  EXPECT_THAT(decoded.invalid, ElementsAre());
}

TEST(Decode, ATimeThatLacksItsZoneIsNotSetAside) {
  const format::ReadOptions options{
      .schema = {{"ts", {TypeId::kTimestamp}}}, .key = {0}, .event_time = 0, .lacks_zone = true};
  for (const std::string message : {R"({"ts": "2025-07-01 12:00:00"})", R"([{"ts": "2025-07-01"}])"})
    EXPECT_THROW(decode(std::vector{message}, options), format::MissingZone);
}

TEST(Decode, TheRepeatedHourIsInvalidEvenWithBothPassesInOneMessage) {
  const format::ReadOptions options{.schema = {{"ts", {TypeId::kTimestamp}}},
                                    .key = {0},
                                    .event_time = 0,
                                    .values = {.zone = format::find_zone("Europe/Berlin")}};
  std::vector<std::string> records;
  for (const char* time : {"01:30", "02:00", "02:30", "02:00", "02:30", "03:30"})
    records.push_back(fmt::format(R"({{"ts": "2025-10-26 {}"}})", time));
  EXPECT_EQ(decode(std::vector{absl::StrJoin(records, "\n")}, options).records.rows, 2);
  const Decoded apart = decode(records, options);
  EXPECT_EQ(apart.records.rows, 2);
  EXPECT_EQ(apart.invalid.size(), 4);
}

TEST(Decode, ABadMessageSpoilsNoOther) {
  const std::vector<std::string> bad_messages = {R"({"n": )",    R"({"n": "x"})",
                                                 "[{\"n\": 9},", "{\n\"n\": \"",
                                                 "\x1f\x8b\x08", "{" + std::string(3 << 20, 'x')};
  for (const std::string& bad : bad_messages) {
    const Decoded decoded = decode_numbers({R"({"n": 1})", bad, R"({"n": 2})"});
    EXPECT_THAT(numbers_of(decoded), ElementsAre(1, 2));
    EXPECT_EQ(decoded.invalid.size(), 1 + bad.size() / format::kRecordBytesMax);
    EXPECT_TRUE(format::trim(absl::StrJoin(decoded.invalid, "")) == format::trim(bad));
    EXPECT_THAT(decoded.causes, testing::Each(testing::StartsWith("offset 11: ")));
    EXPECT_THAT(decoded.invalid_offsets, ElementsAre(11));
  }
}

TEST(Decode, ARecordThatIsTooLongIsSetAsideWhole) {
  for (const std::string_view letter : {"x", "€"}) {
    std::string message = R"({"s": ")";
    while (message.size() < 1'500'000) message += letter;
    message += R"("})";
    EXPECT_TRUE(absl::StrJoin(decode_numbers({message}).invalid, "") == message) << letter;
  }
}

TEST(Decode, NoRecordOfALongMessageIsLost) {
  for (const std::string_view between : {"", "\n"}) {
    std::string message;
    for (int n = 0; n < 200'000; ++n) message += fmt::format(R"({{"n": {}}}{})", n, between);
    EXPECT_EQ(decode_numbers({message}).records.rows, 200'000);
    message += R"({"n": )";
    EXPECT_TRUE(absl::StrJoin(decode_numbers({message}).invalid, "") == message);
  }
}

}  // namespace
}  // namespace millrace::kafka
