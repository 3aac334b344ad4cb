// Any file must give valid records or an Error; and the same ones however little memory there is for them.

#include "format/check_values.h"
#include "format/readers/record_reader.h"
#include "format/writer.h"

namespace millrace::format {
namespace {

// The seeds' fields have these names, with each of Parquet's types. The open column takes the others.
const Schema kSchema = {
    {"a", {TypeId::kBigint}},    {"b", {TypeId::kText}},   {"c", {TypeId::kNumeric, 9, 3}},
    {"d", {TypeId::kTimestamp}}, {"e", {TypeId::kDouble}}, {"f", {TypeId::kBoolean}},
    {"g", {TypeId::kUuid}},      {"h", {TypeId::kDate}},   {"i", {TypeId::kNumeric, 30, 2}},
    {"j", {TypeId::kSmallint}},  {"k", {TypeId::kReal}},   {"l", {TypeId::kTimeOfDay}},
    {"m", {TypeId::kBytes}},     {"x", {TypeId::kJsonb}}};

class MemorySpool final : public SpoolFile {
 public:
  uint64_t append(std::string_view more) override { return bytes_.append(more).size() - more.size(); }
  Bytes read(uint64_t offset, size_t size) const override {
    return Bytes::copy_of(bytes_.substr(offset, size));
  }

 private:
  std::string bytes_;
};

// The valid rows, then the numbers of the invalid ones. Nothing after an Error, or if there are very many.
std::optional<std::string> read(std::string_view file, size_t memory_bytes, size_t step_bytes) try {
  RecordReader reader({.syntax = Syntax::kParquet,
                       .schema = kSchema,
                       .open_column = kSchema.size() - 1,
                       .key = {0},
                       .values = {.zone = find_zone("Europe/Berlin"), .epoch = EpochUnit::kMillis},
                       .conventions = {.ignored_fields = {"nested"}},
                       .keep_invalid = true,
                       .memory_bytes = memory_bytes,
                       .make_spool_file = [] { return std::make_unique<MemorySpool>(); }});
  reader.push(Bytes::copy_of(file));
  reader.finish();
  Buffer rows;
  std::string invalid;
  for (size_t steps = 0; const std::optional<Records> records = reader.next(step_bytes); ++steps) {
    try {
      for (const Column& column : records->batch.columns) check_values(column);
    } catch (const Error& error) {
      panic(error.message());
    }
    RowWriter::csv(kSchema).write_rows(rows, records->batch);
    for (const InvalidRecord& record : records->invalid) invalid += fmt::format("{} ", record.row);
    if (steps > 200 || records->first_row > 5000) return std::nullopt;
  }
  return std::string(rows.view()) + invalid;
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view file(reinterpret_cast<const char*>(data), size);
  const auto ample = read(file, size_t{64} << 20, size_t{64} << 10);
  if (!ample) return 0;
  const auto scant = read(file, size_t{16} << 10, 300);
  invariant(!scant || scant == ample, "the limits of memory change no record");
  return 0;
}

}  // namespace millrace::format
