// Files of other writers, and other readers of these, are in tests/ingest/test_parquet.py.
#include <absl/strings/str_split.h>
#include <gmock/gmock.h>
#include <lz4.h>

#include "column/tests/random_column.h"
#include "format/parquet/arrow_schema.h"
#include "format/parquet/compression.h"
#include "format/parquet/file_reader.h"
#include "format/parquet/file_writer.h"
#include "format/parquet/thrift.h"
#include "format/parse.h"
#include "format/pg_binary.h"
#include "format/readers/record_reader.h"
#include "format/writer.h"

namespace millrace::format::parquet {
namespace {

using testing::HasSubstr;
using enum TypeId;

class MemorySpool final : public SpoolFile {
 public:
  uint64_t append(std::string_view more) override { return bytes_.append(more).size() - more.size(); }
  Bytes read(uint64_t offset, size_t size) const override {
    return Bytes::copy_of(bytes_.substr(offset, size));
  }

 private:
  std::string bytes_;
};

std::unique_ptr<SpoolFile> make_spool() { return std::make_unique<MemorySpool>(); }

std::string file_of(const Schema& schema, const Batch& rows, size_t group_rows = SIZE_MAX) {
  FileWriter writer(schema, 1, make_spool);
  std::string file;
  const auto drain = [&] {
    while (const std::optional<Bytes> bytes = writer.next()) file += bytes->view();
  };
  for (size_t first = 0, count = 0; first < rows.rows; first += count) {
    count = std::min(group_rows, rows.rows - first);
    writer.add(rows.slice(first, first + count));
    drain();
  }
  writer.finish();
  drain();
  return file;
}

InputFile input_of(std::string_view file) {
  return {file.size(),
          [file](uint64_t offset, size_t size) { return Bytes::copy_of(file.substr(offset, size)); }};
}

std::string csv_of(const Schema& schema, const Batch& rows, const Options& options = {}) {
  Buffer text;
  RowWriter::csv(schema, options).write_rows(text, rows);
  return std::string(text.view());
}

Column column_of(Type type, const std::vector<std::string>& texts) {
  ColumnBuilder values(type);
  for (const std::string& text : texts) ValueParser(type).append(Bytes::copy_of(text).view(), values);
  values.add_null();
  return values.view();
}

struct WholeFile {
  std::string csv;
  size_t batches = 0;
  size_t batch_bytes_max = 0;
  size_t memory_bytes_max = 0;
};

WholeFile read_all(std::string_view file, ReadLimits limits, size_t rows_max, size_t bytes_max) {
  FileReader reader(input_of(file), limits, make_spool);
  Schema schema;
  std::vector<size_t> all;
  for (const FileField& field : reader.fields()) {
    all.push_back(schema.size());
    schema.push_back({field.name, field.type});
  }
  reader.select(all);
  WholeFile whole;
  while (const std::optional<Batch> batch = reader.read(rows_max, bytes_max)) {
    whole.csv += csv_of(schema, *batch);
    whole.batches += batch->rows > 0 ? 1 : 0;
    whole.batch_bytes_max = std::max(whole.batch_bytes_max, batch->memory_bytes());
    whole.memory_bytes_max = std::max(whole.memory_bytes_max, reader.memory_bytes());
  }
  return whole;
}

// Each record as CSV or as its cause, and then any error.
std::string load(const ReadOptions& options, std::string_view input, size_t piece_bytes = SIZE_MAX) {
  std::string all;
  try {
    RecordReader reader(options);
    for (bool ended = false; !ended; input.remove_prefix(std::min(piece_bytes, input.size()))) {
      ended = input.empty();
      ended ? reader.finish() : reader.push(Bytes::copy_of(input.substr(0, piece_bytes)));
      while (const std::optional<Records> records = reader.next(4000)) {
        all += csv_of(options.schema, records->batch);
        for (const InvalidRecord& invalid : records->invalid)
          all += fmt::format("{}: {}\n", invalid.row, invalid.cause.code());
      }
    }
  } catch (const Error& error) {
    all += error.message();
  }
  return all;
}

TEST(Parquet, EveryTypeComesBackWhateverTheSizesOfGroupsBatchesAndMemory) {
  std::mt19937_64 random(1);  // NOLINT(bugprone-random-generator-seed)
  for (int round = 0; round < 30; ++round) {
    Schema schema;
    Batch rows{.rows = round == 0 ? 40'000 : 1 + random() % 1500};
    for (const Type type : kAllTypes) {
      if (type.id == kInterval || (round == 0 && type.id > kBigint && type.id != kText)) continue;
      schema.push_back({type.name(), type});
      rows.columns.push_back(random_column(random, type, rows.rows));
    }
    const std::string file = file_of(schema, rows, round % 2 == 0 ? SIZE_MAX : 20 + random() % 500);
    const ReadLimits limits{.other_fields_bytes = size_t{1} << random() % 20};
    ASSERT_TRUE(read_all(file, limits, 1 + random() % 3000, 100 + random() % 50'000).csv ==
                csv_of(schema, rows))
        << round;
  }
}

TEST(Parquet, MemoryDoesNotFollowTheFieldsOrTheirStrings) {
  Schema schema;
  Batch rows{.rows = 400};
  for (int field = 0; field < 20; ++field) {
    schema.push_back({std::to_string(field), {kText}});
    ColumnBuilder texts({kText});
    // Short ones come first, so that they mislead.
    for (size_t row = 0; row < rows.rows; ++row)
      texts.add_string(std::to_string(row) + std::string(row < 200 ? 0 : 1000, 'x'));
    rows.columns.push_back(texts.view());
  }
  const std::string file = file_of(schema, rows);
  EXPECT_GT(read_all(file, {}, 100, 50'000).memory_bytes_max, 4'000'000);
  const WholeFile whole = read_all(file, {.other_fields_bytes = 300'000}, 100, 50'000);
  EXPECT_TRUE(whole.csv == csv_of(schema, rows));
  EXPECT_LT(whole.memory_bytes_max, 1'000'000);
  EXPECT_LT(whole.batch_bytes_max, 200'000);
  EXPECT_THAT([&] { read_all(file, {.field_bytes = 100'000}, 100, 50'000); },
              testing::ThrowsMessage<Error>(HasSubstr("write smaller pages")));
}

TEST(Parquet, SmallRowGroupsAreJoinedAndTheirFooterIsSpooled) {
  std::mt19937_64 random(2);  // NOLINT(bugprone-random-generator-seed)
  const Schema schema = {{"a", {kBigint}}};
  const Batch rows{{random_column(random, {kBigint}, 3000)}, 3000};
  const WholeFile whole = read_all(file_of(schema, rows, 2), {}, 1000, 1 << 20);
  EXPECT_EQ(whole.csv, csv_of(schema, rows));
  EXPECT_LE(whole.batches, 6);
}

TEST(Parquet, AFooterThatIsTooLongToKeepIsReadAgain) {
  std::mt19937_64 random(3);  // NOLINT(bugprone-random-generator-seed)
  Schema schema;
  Batch rows{.rows = 700};
  for (int field = 0; field < 100; ++field) {
    schema.push_back({std::to_string(field), {kBoolean}});
    rows.columns.push_back(random_column(random, {kBoolean}, rows.rows));
  }
  EXPECT_TRUE(read_all(file_of(schema, rows, 1), {}, 1000, 1 << 20).csv == csv_of(schema, rows));
}

TEST(Parquet, AnExportHasNoStringOfRowsThatWereLeftOut) {
  const Schema schema = {{"a", {kText}}};
  const Column names = column_of({kText}, {"public", "secret"}).take(Rows(50, 0));
  const std::string file = file_of(schema, {{names}, 50});
  EXPECT_THAT(file, HasSubstr("public"));
  EXPECT_THAT(file, testing::Not(HasSubstr("secret")));
}

// The same values are loaded from Parquet and from their texts, into a column of each type.
TEST(Parquet, AValueMeansWhatItsTextMeans) {
  const std::vector<std::string> integers = {"0",       "-7",       "32768",      "-32768",     "999999",
                                             "1000000", "16777217", "1770033600", "-2147483648"};
  const std::vector<std::string> fractions = {"0",     "1.1",      "-2.5", "0.0005",  "-1.0005",
                                              "2.675", "8191.999", "101",  "999999.9"};
  std::vector<std::string> times;
  for (const char* day : {"1850-03-01", "2026-03-29", "2026-07-01", "2026-10-25", "2250-07-01"}) {
    for (const char* clock : {"00:30", "01:59:59.999999", "02:00", "02:30", "03:00", "03:00:01", "04:30"})
      times.push_back(fmt::format("{} {}", day, clock));
  }
  const std::vector<Type> exact = {{kSmallint},      {kInteger},       {kBigint},
                                   {kNumeric, 9, 3}, {kNumeric, 3, 0}, {kNumeric, 30, 2},
                                   {kNumeric},       {kText},          {kJsonb}};
  const std::vector<Type> floats = {{kReal}, {kDouble}};
  const std::vector<Type> numerics = {exact.begin() + 3, exact.end()};
  struct Case {
    Type from;
    std::vector<std::string> texts;
    std::vector<Type> to;
  };
  const std::vector<Case> cases = {
      {{kInteger}, integers, exact},
      {{kInteger}, integers, floats},
      {{kBigint}, {"9223372036854775807", "-9223372036854775808", "9007199254740993"}, exact},
      {{kBigint}, {"9223372036854775807", "9007199254740993"}, floats},
      {{kBigint}, {"1770033600", "1770033600000", "5", "-1"}, {{kTimestamp}}},
      {{kNumeric, 12, 4}, fractions, numerics},
      {{kNumeric, 30, 4}, fractions, numerics},
      {{kNumeric, 12, 4}, fractions, floats},
      {{kDouble}, fractions, exact},
      {{kReal}, fractions, exact},
      {{kDouble},
       {"NaN", "Infinity", "1e300", "1e-300", "0.1"},
       {{kReal}, {kDouble}, {kNumeric, 9, 3}, {kBigint}}},
      {{kLocalTimestamp}, times, {{kTimestamp}, {kLocalTimestamp}, {kDate}}},
      {{kTimestamp}, times, {{kTimestamp}, {kLocalTimestamp}, {kDate}}},
      {{kDate}, {"2026-03-29"}, {{kTimestamp}, {kDate}, {kText}}},
      {{kText}, {"", " ", "12", "n/a", "toolong", "true"}, {{kText}, {kInteger}, {kBoolean}, {kJsonb}}},
  };
  for (const auto& [from, texts, targets] : cases) {
    const Schema fields = {{"k", {kInteger}}, {"v", from}};
    const Column values = column_of(from, texts);
    const Batch rows{
        {column_of({kInteger}, std::vector<std::string>(values.size(), "1")).slice(0, values.size()), values},
        values.size()};
    for (const Type to : targets) {
      for (const bool is_strict : {false, true}) {
        ReadOptions options{.schema = {{"k", {kInteger}}, {"v", to, is_strict}},
                            .key = {0},
                            .values = {.zone = find_zone("Europe/Berlin"), .epoch = EpochUnit::kMillis},
                            .keep_invalid = true};
        if (is_strict) options.conventions.null_words = {"n/a", "-7"};
        if (is_strict && to.id == kText) options.rules[1].length_max = 4;
        EXPECT_EQ(load(options, file_of(fields, rows)),
                  load(options, "k,v\n" + csv_of(fields, rows, options.values)))
            << from.name() << " to " << to.name();
      }
    }
  }
}

// Each is loaded alone, and in a batch with a null word that is spelled otherwise than Millrace prints it.
TEST(Parquet, ANullWordIsAValueAndChangesNoOther) {
  std::mt19937_64 random(2);  // NOLINT(bugprone-random-generator-seed)
  const std::vector<Type> numbers = {{kInteger},        {kBigint},  {kNumeric, 9, 3}, {kNumeric, 30, 20},
                                     {kNumeric, 38, 2}, {kNumeric}, {kReal},          {kDouble}};
  for (const Type from : numbers) {
    std::vector<std::string> texts;
    while (texts.size() < 30) {
      texts.push_back(fmt::to_string(random() % 900));
      if (from.id > kBigint && random() % 2 == 0) texts.back() += fmt::format(".{}", random() % 100);
    }
    const auto file = [&] {
      return file_of({{"v", from}}, {{column_of(from, texts).slice(0, texts.size())}, texts.size()});
    };
    const std::string without_word = file();
    texts.emplace_back("-999");
    const std::string with_word = file();
    for (const Type to : numbers) {
      for (const char* word : {"-999", "-999.0", "-9.99e2"}) {
        ReadOptions options{.schema = {{"v", to}}, .keep_invalid = true};
        const std::string alone = load(options, without_word);
        options.conventions.null_words = {word, "-999.0001", "n/a"};
        if (from.id == kNumeric && from.precision == 0)
          options.conventions.null_words = {"-999"};  // It is text.
        std::vector<std::string> wanted = absl::StrSplit(alone + "\n", '\n');
        std::vector<std::string> got = absl::StrSplit(load(options, with_word), '\n');
        EXPECT_THAT(got, testing::UnorderedElementsAreArray(wanted))
            << from.name() << " to " << to.name() << ", " << word;
      }
    }
  }
}

TEST(Parquet, AWholeDecimalFillsAnIntegerWhateverItsScale) {
  for (const Type from : {Type{kNumeric, 9, 2}, {kNumeric, 30, 20}}) {
    const std::string file = file_of({{"v", from}}, {{column_of(from, {"100", "1.5"})}, 3});
    EXPECT_EQ(load({.schema = {{"v", {kInteger}}}, .keep_invalid = true}, file), "100\n\n2: 22P02\n");
  }
}

TEST(Parquet, AnInstantNeedsAZoneToBecomeADate) {
  const Column times = column_of({kTimestamp}, {"2026-01-31 23:00Z"});
  const std::string file = file_of({{"ts", {kTimestamp}}, {"day", {kTimestamp}}}, {{times, times}, 2});
  const ReadOptions options{
      .schema = {{"ts", {kTimestamp}}, {"day", {kDate}}}, .key = {0}, .event_time = 0, .lacks_zone = true};
  EXPECT_THAT(load(options, file), HasSubstr("the zone must be given"));
}

// Of a local time, an instant in Berlin and a list, as pyarrow writes it.
TEST(Parquet, AnArrowSchemaTellsLocalTimesAndDamageToItIsAnError) {
  const std::string note =
      "/////ygBAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAMAAADIAAAAbAAAAAQAAABU////AAAB"
      "DBQAAAAcAAAABAAAAAEAAAAUAAAAAQAAAGMAAAAEAAQABAAAAID///8AAAECEAAAACAAAAAEAAAAAAAAAAQAAABpdGVtAAAAAAgA"
      "DAAIAAcACAAAAAAAAAFAAAAAuP///wAAAQoQAAAAHAAAAAQAAAAAAAAAAQAAAGIAAAAIAAwABgAIAAgAAAAAAAMABAAAAA0AAABF"
      "dXJvcGUvQmVybGluAAAAEAAUAAgABgAHAAwAAAAQABAAAAAAAAEKEAAAABgAAAAEAAAAAAAAAAEAAABhAAYACAAGAAYAAAAAAAMA"
      "AAAAAA==";
  EXPECT_THAT(local_times_in_arrow_schema(note), testing::ElementsAre(true, false, false));
  std::mt19937_64 random(3);  // NOLINT(bugprone-random-generator-seed)
  for (int round = 0; round < 20'000; ++round) {
    std::string broken = note;
    for (int change = 0; change <= round % 4; ++change)
      broken[random() % note.size()] = note[random() % note.size()];
    try {
      ASSERT_LE(local_times_in_arrow_schema(broken).size(), note.size());
    } catch (const Error& error) {
      ASSERT_TRUE(error.is(kBadFile));
    }
  }
}

TEST(Parquet, FieldsMustFitTheTable) {
  const Schema fields = {{"Meter ID", {kBigint}}, {"day", {kDate}}, {"clock", {kText}}};
  const std::string file = file_of(
      fields,
      {{column_of({kBigint}, {"7"}), column_of({kDate}, {"2026-02-02"}), column_of({kText}, {"09:00Z"})}, 2});
  ReadOptions options{.schema = {{"meter_id", {kBigint}}, {"ts", {kTimestamp}, true}, {"unit", {kText}}},
                      .conventions = {.spelling = Conventions::Spelling::kFlag},
                      .keep_invalid = true,
                      .make_spool_file = make_spool};
  options.rules[2].default_value = column_of({kText}, {"kW"}).slice(0, 1);
  EXPECT_THAT(load(options, file), HasSubstr("the file lacks column \"ts\""));
  options.conventions.sources = {{"ts", "day"}, {"ts", "clock"}};
  for (const size_t piece_bytes : {1, 3, 1000})
    EXPECT_EQ(load(options, file, piece_bytes), "7,2026-02-02 09:00:00+00,kW\n2: 23502\n");
  options.schema[0].type = {kInterval};
  EXPECT_THAT(load(options, file), HasSubstr("a number without a unit"));
  options.schema[0] = {"other", {kBigint}};
  options.keep_invalid = false;
  EXPECT_THAT(load(options, file), HasSubstr("give --ignore 'Meter ID'"));
  options.syntax = Syntax::kCsv;
  EXPECT_THAT(load(options, file), HasSubstr("is a Parquet file"));
  EXPECT_EQ(load({.schema = {{"par1", {kBigint}}}}, "PAR1\n5\n"), "5\n");
}

TEST(Parquet, DamageGivesAnErrorAndNoWrongValueOfAPage) {
  const Schema schema = {{"a", {kBigint}}, {"b", {kText}}};
  const Batch rows{{column_of({kBigint}, {"1", "20", "300"}), column_of({kText}, {"xy", "xy", "xy"})}, 4};
  const std::string file = file_of(schema, rows);
  const ReadOptions options{.syntax = Syntax::kParquet, .schema = schema};
  for (size_t size = kMagic.size(); size < file.size(); ++size)
    ASSERT_THAT(load(options, file.substr(0, size)), HasSubstr("cut short"));
  const size_t footer_at = file.size() - 8 - static_cast<uint8_t>(file[file.size() - 8]) -
                           256 * static_cast<uint8_t>(file[file.size() - 7]);
  for (size_t at = kMagic.size(); at < file.size(); ++at) {
    for (const int bit : {0, 3, 7}) {
      std::string broken = file;
      broken[at] = static_cast<char>(broken[at] ^ 1 << bit);
      const std::string loaded = load(options, broken);
      if (at >= footer_at) continue;  // Which has no checksum, and may now have another valid type.
      ASSERT_TRUE(loaded == csv_of(schema, rows) || loaded.contains("Parquet")) << at << ": " << loaded;
    }
  }
}

TEST(Parquet, AbsurdClaimsAreRefusedBeforeMemoryIsTaken) {
  const ReadOptions options{.schema = {{"a", {kBigint}}}, .memory_bytes = size_t{1} << 30};
  const auto with_footer = [](std::string_view footer, uint32_t length) {
    return fmt::format("PAR1{}{}PAR1", footer, std::string_view(reinterpret_cast<const char*>(&length), 4));
  };
  EXPECT_THAT(load(options, with_footer("\x15", INT32_MAX)), HasSubstr("its footer claims 2147483647 bytes"));
  EXPECT_THAT(load(options, with_footer("\x15\x02\x19\xFC\xFF\xFF\xFF\x07", 8)),
              HasSubstr("longer than the footer"));
  EXPECT_THAT(load(options, with_footer("\x15\x02\x58\xFF\xFF\xFF\xFF\x07", 8)), HasSubstr("cannot be read"));
  EXPECT_THAT(load(options, with_footer(std::string(1000, '\x1C'), 1000)), HasSubstr("cannot be read"));
  EXPECT_THAT(load(options, "PARE\x15.......PARE"), HasSubstr("encrypted"));

  // A header without a checksum has room for a larger size.
  std::string file = file_of(options.schema, {{column_of({kBigint}, {"1"})}, 2});
  const InputFile input = input_of(file);
  ThriftReader in(input, 100, "");
  in.seek(kMagic.size(), file.size());
  auto header = in.read<meta::PageHeader>();
  header.__isset.crc = false;
  header.uncompressed_page_size = INT32_MAX;
  ThriftWriter out;
  const std::string_view claim = out.bytes_of(header);
  file.replace(kMagic.size(), claim.size(), claim);
  EXPECT_THAT(load(options, file), HasSubstr("claim 2049 MiB of memory, and at most 128 MiB"));
}

// Spark's LZ4, which none of the tests' other writers has.
TEST(Parquet, HadoopsFramesOfLz4AreRead) {
  const std::string text(100, 'x');
  std::string block(LZ4_compressBound(100), '\0');
  block.resize(LZ4_compress_default(text.data(), block.data(), 100, static_cast<int>(block.size())));
  Buffer framed;
  for (const uint32_t blocks : {2, 1}) {
    put_big_endian<uint32_t>(framed, blocks * text.size());
    for (uint32_t left = blocks; left > 0; --left) {
      put_big_endian<uint32_t>(framed, block.size());
      framed.append(block);
    }
  }
  EXPECT_EQ(decompress(Codec::kHadoopLz4, framed.share(), 300).view(), text + text + text);
  EXPECT_EQ(decompress(Codec::kHadoopLz4, Bytes::copy_of(block), 100).view(), text);
  EXPECT_THROW(decompress(Codec::kHadoopLz4, framed.share(), 301), Error);
}

}  // namespace
}  // namespace millrace::format::parquet
