// Any bytes, in any syntax, must give records or an Error; and the same ones wherever the input is cut.

#include "column/builder.h"
#include "format/readers/record_reader.h"
#include "format/writer.h"

namespace millrace::format {
namespace {

const Schema kSchema = {{"a", {TypeId::kBigint}},        {"b", {TypeId::kText}},
                        {"c", {TypeId::kNumeric, 9, 3}}, {"d", {TypeId::kTimestamp}},
                        {"e", {TypeId::kDouble}},        {"f", {TypeId::kBoolean}},
                        {"g", {TypeId::kUuid}},          {"x", {TypeId::kJsonb}}};

// The valid rows, then the numbers of the invalid ones. Nothing after an Error.
std::optional<std::string> read(const ReadOptions& options, std::string_view input, size_t piece_bytes) try {
  constexpr size_t kOutputBytesMax = size_t{1} << 18;  // Compressed input can be vast.
  RecordReader reader(options);
  Buffer rows;
  std::string invalid;
  for (bool ended = false; !ended; input.remove_prefix(std::min(piece_bytes, input.size()))) {
    ended = input.empty();
    ended ? reader.finish() : reader.push(Bytes::copy_of(input.substr(0, piece_bytes)));
    for (size_t steps = 0; const std::optional<Records> records = reader.next(); ++steps) {
      RowWriter::csv(options.schema).write_rows(rows, records->batch);
      for (const InvalidRecord& record : records->invalid) invalid += fmt::format("{} ", record.row);
      if (steps > 3 || rows.size() + invalid.size() > kOutputBytesMax) return "too much";
    }
  }
  return std::string(rows.view()) + invalid;
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size < 2) return 0;
  ReadOptions options{
      .syntax = static_cast<Syntax>(data[0] % 8), .schema = kSchema, .keep_invalid = (data[1] & 1) != 0};
  if ((data[1] & 2) != 0) options.open_column = kSchema.size() - 1;
  if ((data[1] & 4) != 0) options.values.epoch = EpochUnit::kMillis;
  if (options.syntax < Syntax::kCopyCsv && (data[0] & 0x80) != 0) {
    options.conventions = {.spelling = Conventions::Spelling::kFlag,
                           .skip_lines = 1,
                           .sources = {{kSchema[1].name, "x"}, {kSchema[1].name, "y"}},
                           .null_words = {"?"},
                           .decimal_comma = (data[0] & 0x40) != 0};
  }
  if ((data[0] & 0x20) != 0) {
    ColumnBuilder absent(kSchema[1].type);
    absent.add_string("?");
    options.rules[1] = {.length_max = 3, .default_value = absent.view()};
  }
  const std::string_view input(reinterpret_cast<const char*>(data) + 2, size - 2);
  const auto whole = read(options, input, size);
  const auto cut = read(options, input, 1 + data[1] / 8);
  invariant(whole == cut || whole == "too much" || cut == "too much", "cutting the input changes nothing");
  return 0;
}

}  // namespace millrace::format
