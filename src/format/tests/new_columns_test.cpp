#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "format/readers/record_reader.h"
#include "format/writer.h"
#include "format/zone.h"

namespace millrace::format {
namespace {

// Each record as "generation:JSON array". The table has gained `volts` by the time that the reader asks.
std::vector<std::string> read_across_new_column(std::string_view input, size_t piece_bytes) {
  const Schema before = {{"meter", {TypeId::kBigint}}, {"ts", {TypeId::kTimestamp}}};
  Schema after = before;
  after.push_back({"volts", {TypeId::kInteger}});
  RecordReader reader({.schema = before,
                       .key = {0, 1},
                       .event_time = 1,
                       .values = {.zone = find_zone("Europe/Berlin")},
                       .conventions = {.repeated_hour = HourPass::kInOrder},
                       .may_gain_columns = true});
  std::vector<std::string> rows;
  const auto drain = [&] {
    while (const std::optional<Records> records = reader.next()) {
      for (size_t row = 0; row < records->batch.rows; ++row) {
        Buffer line;
        RowWriter::json_arrays(records->generation == 0 ? before : after)
            .write_row(line, records->batch, row);
        rows.push_back(fmt::format("{}:{}", records->generation, line.view()));
      }
    }
  };
  for (size_t at = 0; at < input.size() + piece_bytes; at += piece_bytes) {
    at < input.size() ? reader.push(Bytes::copy_of(input.substr(at, piece_bytes))) : reader.finish();
    for (drain(); reader.awaits_columns(); drain()) {
      reader.set_columns(after, {}, std::nullopt);
      reader.resume();
    }
  }
  return rows;
}

TEST(NewColumns, AreTakenUpWithinTheRepeatedHourWhereverTheInputIsCut) {
  const std::vector<std::string> records = {
      R"({"meter":1,"ts":"2026-10-25 02:00"})", R"({"meter":1,"ts":"2026-10-25 02:30"})",
      R"({"meter":1,"volts":230,"ts":"2026-10-25 02:00"})", R"({"meter":1,"ts":"2026-10-25 02:30"})"};
  for (const std::string& input :
       {fmt::format("{}\n", fmt::join(records, "\n")), fmt::format("[{}]", fmt::join(records, ","))}) {
    for (size_t piece_bytes = 1; piece_bytes <= input.size(); ++piece_bytes) {
      EXPECT_THAT(
          read_across_new_column(input, piece_bytes),
          testing::ElementsAre(R"(0:[1,"2026-10-25T00:00:00Z"])", R"(0:[1,"2026-10-25T00:30:00Z"])",
                               R"(1:[1,"2026-10-25T01:00:00Z",230])", R"(1:[1,"2026-10-25T01:30:00Z",null])"))
          << piece_bytes;
    }
  }
}

}  // namespace
}  // namespace millrace::format
