#include "format/readers/record_reader.h"

#include <gmock/gmock.h>
#include <zlib.h>
#include <zstd.h>

#include <filesystem>
#include <random>
#include <regex>
#include <set>

#include "format/parse.h"
#include "format/pg_binary.h"
#include "format/print.h"
#include "format/readers/field_reading.h"
#include "format/writer.h"

namespace millrace::format {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

ReadOptions options_for(Syntax syntax) {
  return {.syntax = syntax,
          .schema = {{"meter_id", {TypeId::kBigint}, true},
                     {"load", {TypeId::kNumeric, 9, 3}},
                     {"note", {TypeId::kText}}}};
}

ReadOptions open_options(Syntax syntax) {
  ReadOptions options = options_for(syntax);
  options.schema.push_back({"extra", {TypeId::kJsonb}});
  options.open_column = 3;
  return options;
}

ReadOptions keeping(ReadOptions options) {
  options.keep_invalid = true;
  return options;
}

// Each record in order, as "number:JSON array" or "number!raw text"; or only the error.
std::string read_in_pieces(const ReadOptions& options, std::string_view input, size_t piece_bytes) try {
  RecordReader reader(options);
  std::map<uint64_t, std::string> lines;
  const auto drain = [&] {
    while (const std::optional<Records> records = reader.next()) {
      for (size_t row = 0; row < records->batch.rows; ++row) {
        Buffer line;
        RowWriter::json_arrays(options.schema).write_row(line, records->batch, row);
        lines[records->row_number(row)] += ":" + std::string(line.view());
      }
      for (const InvalidRecord& invalid : records->invalid)
        lines[invalid.row] += "!" + invalid.raw.substr(0, 30);
    }
  };
  for (size_t at = 0; at < input.size(); at += piece_bytes) {
    reader.push(Bytes::copy_of(input.substr(at, piece_bytes)));
    drain();
  }
  reader.finish();
  drain();
  std::string all;
  for (const auto& [number, line] : lines) all += fmt::format("{}{}{}", all.empty() ? "" : " ", number, line);
  return all;
} catch (const Error& error) {
  return error.message();
}

// Also checks that it makes no difference where the input is cut.
std::string read(const ReadOptions& options, std::string_view input) {
  const std::string whole = read_in_pieces(options, input, input.size());
  for (const size_t piece_bytes :
       input.size() < 2000 ? std::vector<size_t>{1, 2, 7} : std::vector<size_t>{70'001}) {
    EXPECT_EQ(read_in_pieces(options, input, piece_bytes), whole) << "in pieces of " << piece_bytes;
  }
  return whole;
}

std::string read(Syntax syntax, std::string_view input) { return read(options_for(syntax), input); }

std::string zstd(std::string_view text) {
  std::string packed(ZSTD_compressBound(text.size()), '\0');
  packed.resize(ZSTD_compress(packed.data(), packed.size(), text.data(), text.size(), 3));
  return packed;
}

std::string gzip(std::string text) {
  std::string packed(text.size() + 100, '\0');
  z_stream stream{.next_in = reinterpret_cast<Bytef*>(text.data()),
                  .avail_in = static_cast<uInt>(text.size()),
                  .next_out = reinterpret_cast<Bytef*>(packed.data()),
                  .avail_out = static_cast<uInt>(packed.size())};
  deflateInit2(&stream, 6, Z_DEFLATED, 16 + MAX_WBITS, 8, Z_DEFAULT_STRATEGY);
  deflate(&stream, Z_FINISH);
  deflateEnd(&stream);
  return packed.substr(0, stream.total_out);
}

constexpr std::string_view kClean = "meter_id,load,note\n1,2.5,a b\n2,,\n";
constexpr std::string_view kCleanResult = R"(1:[1,2.500,"a b"] 2:[2,null,null])";

TEST(RecordReader, FilesAsPeopleSaveThemGiveTheCleanResult) {
  for (const std::string& input : {
           std::string(kClean),
           "meter_id, load, note\n1.0, 2.5, a b\n2.0, , \n"s,
           "\xEF\xBB\xBFmeter_id,load,note\r\n1,2.5,a b\r\n2,,"s,
           "meter_id,load,note\r1,2.5,a b\r2,,\r"s,
           "meter_id;load;note\n1;2.5;a b\n2;;\n"s,
           "sep=;\nmeter_id;load;note\n1;2.5;a b\n2;;\n"s,
           "meter_id\tload\tnote\n1\t2.5\ta b\n2\t\t\n"s,
           "\n,,\nNote, Meter ID ,LOAD\n\na b,1,2.5\n , ,\n,2,\n\n\n"s,
           "\"meter_id\",\"load\",\"note\"\n\"1\", \"2.5\" ,\"a b\"\n\"2\",\"\",\n"s,
           "meter_id,load,note,,\n1,2.5,a b,,\n2,,,,\n"s,
           "{\"meter_id\":1,\"load\":2.5,\"note\":\"a b\"}\r\n\n{\"note\" : null , \"Meter_Id\": \"2\"}"s,
           R"([{"meter_id":1,"load":25e-1,"note":"a\u0020b"}, {"meter_id":2}])"s,
           "{\n \"meter_id\":1,\"load\":2.5,\"note\":\"a b\"\n}\n{\n\"meter_id\":2\n}\n"s,
           gzip(std::string(kClean)),
           gzip(std::string(kClean.substr(0, 22))) + gzip(std::string(kClean.substr(22))),
           gzip(std::string(kClean)) + std::string(512, '\0'),
           zstd(kClean),
           "\x50\x2A\x4D\x18\3\0\0\0abc"s + zstd(kClean),
           "meter_id,load,note\n1,2.5,a b,\n2,,,\n"s,
           "meter_id,load,note,\n1,2.5,a b\n2,,\n"s,
           "\xEF\xBB\xBF\xEF\xBB\xBF\"meter_id\",load\u00a0,\u200bnote\n1,2.5,a b\n2,,\n"s,
       }) {
    EXPECT_EQ(read(Syntax::kDetect, input), kCleanResult) << input;
  }
}

TEST(RecordReader, NothingIsNoRecords) {
  for (const std::string_view input : {"", "\n\n", "[]", " [ ] ", "meter_id\n"})
    EXPECT_EQ(read(Syntax::kDetect, input), "");
}

TEST(RecordReader, QuotesHoldDelimitersAndLineBreaks) {
  EXPECT_EQ(read(Syntax::kCsv, "meter_id,note\n1,\"a,\"\"b\"\"\nc\"\n2,\"\"\n3,5\" disk\n"),
            R"(1:[1,null,"a,\"b\"\nc"] 2:[2,null,""] 3:[3,null,"5\" disk"])");
}

TEST(RecordReader, OnlyTheHeaderChoosesTheDelimiter) {
  EXPECT_EQ(read(open_options(Syntax::kCsv), "meter_id;5\" disk\n1;a\",b,c\n"),
            R"(1:[1,null,null,{"5\" disk": "a\",b,c"}])");
}

TEST(RecordReader, ErrorsNameTheLineAndTheCause) {
  const std::pair<std::string, std::string_view> cases[] = {
      {"meter_id,note\n1,\"a\nb\"\n\nx,c\n",
       "line 5, column \"meter_id\": invalid input syntax for type bigint: \"x\""},
      {"meter_id,load\n1,x\ny,2\n", "line 2, column \"load\""},
      {"meter_id,load\n,1\n", "line 2, column \"meter_id\": the value is missing"},
      {"meter_id,load\n1\n", "line 2: the row has 1 fields, but the header has 2"},
      {"meter_id,load\n1,2,5\n", "line 2: the row has 3 fields"},
      {"meter_id,note\n1,\"a\n2,b\n", "line 2: field 2 opens a quote"},
      {"meter_id,note\n1,\"a\"b\n", "line 2: field 2 has text after"},
      {"meter_id,note\n1,caf\xE9\n", "line 2, column \"note\""},
      {"1,2,a\n", "line 1: the header lacks column \"meter_id\""},
      {"meter_id,colour\n", "line 1: field \"colour\" is not a column"},
      {"meter_id,Meter_id\n", "twice"},
      {"meter_id,load,note\n1,870,\n2,1,250,\n", "line 3: the row has 4 fields"},
      {"meter_id,load,note\n2,1,250,\n3,1,500,\n1,870,\n", "line 2: the row has 4 fields"},
      {"meter_id,load,note\n1,870,,\n2,1,250,,\n", "line 3: the row has 5 fields"},
      {"meter_id,load,note,\n1,870,a,\n2,5,\n", "line 3: the row has 3 fields"},
      {"\xFF\xFEm\0e\0"s, "UTF-16"},
      {"{\"meter_id\":1}\n{\"meter_id\":1,\"colour\":2}\n", "line 2: field \"colour\" is not a column"},
      {R"({"meter_id":1,"meter_id":2})", "twice"},
      {R"({"meter_id":1.5})", "column \"meter_id\""},
      {R"({"meter_id":1,"note":[1]})", "object or array"},
      {"[\n{\"meter_id\":1},\n7]", "line 3: a record must be a JSON object"},
      {R"([{"meter_id":1})", "never closed"},
      {R"([{"meter_id":1},])", "a comma after the last record"},
      {R"([{"meter_id":1}{"meter_id":2}])", "expected , or ]"},
      {zstd(kClean).substr(0, 20), "cut short"},
  };
  for (const auto& [input, expected] : cases) {
    EXPECT_THAT(read(Syntax::kDetect, input), HasSubstr(expected)) << input;
  }
}

TEST(RecordReader, MalformedJsonIsNeverTakenForARecord) {
  for (const std::string_view line :
       {R"({"meter_id":1)", R"({"meter_id":1}})", R"({"meter_id":1} {"meter_id":2})", R"({"meter_id":1x})",
        R"({"meter_id":1,"note":01})", R"({"meter_id":1,})", R"({"meter_id":1 "note":"a"})",
        R"({"meter_id":1,"note":tru})", R"({"meter_id":1,"note":"a":2})", R"({"meter_id":1,"note":})",
        R"({meter_id:1})", R"({"meter_id":1,"a":[1,}})", R"({"meter_id":1,"note":"\ud800"})",
        R"({"meter_id":1,"note":"\u0000"})", R"({"meter_id":1,"a":"\q"})", R"({"meter_id":1,"a":{"b" 1}})"}) {
    EXPECT_THAT(read(open_options(Syntax::kNdjson), line), testing::StartsWith("line 1")) << line;
  }
}

TEST(RecordReader, FloatsInJsonNeedNotBeFinite) {
  const ReadOptions options{.schema = {{"a", {TypeId::kDouble}}}};
  EXPECT_EQ(read(options, "{\"a\":NaN}\n{\"a\":-Infinity}"), R"(1:["NaN"] 2:["-Infinity"])");
}

TEST(RecordReader, UndeclaredFieldsGoToTheOpenColumn) {
  EXPECT_EQ(read(open_options(Syntax::kNdjson), R"({"b":[1,{"c":null}] ,"meter_id":1,"a":"x\n"}
{"meter_id":2,"extra":{"k":1.50},"z":true}
{"meter_id":3,"extra":"text"}
{"meter_id":4,"extra":null})"),
            R"(1:[1,null,null,{"a": "x\n", "b": [1, {"c": null}]}] 2:[2,null,null,{"k": 1.50, "z": true}] )"
            R"(3:[3,null,null,"text"] 4:[4,null,null,null])");
  EXPECT_EQ(read(open_options(Syntax::kCsv), "meter_id,colour\n1,red\n2,\n"),
            R"(1:[1,null,null,{"colour": "red"}] 2:[2,null,null,null])");
}

TEST(RecordReader, NoUndeclaredValueIsDropped) {
  const ReadOptions options = open_options(Syntax::kDetect);
  for (const std::string_view input :
       {"meter_id,volts,volts\n1,229,231\n", R"({"meter_id":1,"volts":229,"volts":231})",
        R"({"meter_id":1,"volts":[229],"vol\u0074s":231})",
        R"({"meter_id":1,"volts":229,"extra":{"volts":231}})",
        "meter_id,volts,extra\n1,229,\"{\"\"volts\"\":231}\"\n"}) {
    EXPECT_THAT(read(options, input), testing::ContainsRegex("\"volts\".* twice")) << input;
  }
  EXPECT_EQ(read(options, R"({"meter_id":1,"a":1,"a":1})"), R"(1:[1,null,null,{"a": 1}])");
  EXPECT_EQ(read(options, "meter_id,a,b\n1,\"\",\n"), R"(1:[1,null,null,{"a": ""}])");
}

TEST(RecordReader, AFieldFindsItsColumnHoweverItIsSpelt) {
  const std::pair<std::string, std::string> spellings[] = {
      {"zählerstand", "ZÄHLERSTAND"},
      {"zählerstand", "Za\u0308hlerstand"},
      {"größe", "GRÖSSE"},
      {"расход_воды", "\ufeffРасход\u00a0воды\u202f"},
      {std::string(63, 'a'), std::string(70, 'A')},
      {std::string(62, 'a'), std::string(62, 'A') + "Ä"}};
  for (const auto& [column, field] : spellings) {
    const ReadOptions options{.schema = {{"extra", {TypeId::kJsonb}}, {column, {TypeId::kInteger}}},
                              .open_column = 0};
    EXPECT_EQ(read(options, "extra," + field + "\n,7\n"), "1:[null,7]") << field;
    EXPECT_EQ(read(options, "{\"" + field + "\":7}"), "1:[null,7]") << field;
  }
}

TEST(RecordReader, RowsThatRanIntoTheHeaderAreAnError) {
  for (const std::string& input : {"meter_id,a1,x2,y"s, "meter_id,a 1,2026-02-02 2,2026-02-03\n"s,
                                   "meter_id," + std::string(2 << 20, 'a')}) {
    EXPECT_THAT(read(keeping(open_options(Syntax::kDetect)), input), HasSubstr("line ends"));
  }
  ReadOptions copy = options_for(Syntax::kCopyCsv);
  copy.dialect.header = true;
  EXPECT_THAT(read(copy, "meter_id,load,note1,2.5,a"), HasSubstr("line ends"));
  EXPECT_THAT(read(copy, "meter_id,load,\"note\n1,2.5,a\n"), HasSubstr("never closed"));
}

TEST(RecordReader, RecordsThatRanTogetherAreNotSetAsideAsOne) {
  for (const Syntax syntax : {Syntax::kCsv, Syntax::kCopyCsv}) {
    ReadOptions options = keeping(options_for(syntax));
    options.dialect.header = true;
    const auto rows = [&](const std::string& text) { return read(options, "meter_id,load,note\n" + text); };
    for (const char* text : {"1,1,\"a\n2,2,b\n", "1,1,\"a\r2,2,b\r", "1,1,\"a\n2,2,b\n3,\"3\",c\n",
                             "1,\"1,a\n2,2,b\n3,3\",c\n", "1,\"1,a\n2,2,b\"\n"}) {
      EXPECT_THAT(rows(text), testing::MatchesRegex("line 2.*cannot be set aside.*")) << text;
    }
    EXPECT_THAT(rows("1,1,\"" + std::string(2 * kRecordTextBytesMax, '\r')), HasSubstr("closing quote"));
    EXPECT_EQ(rows("1,x,\"a\nb\"\n2,2,b\n3,3,\"c\n"), "1!1,x,\"a\nb\" 2:[2,2.000,\"b\"] 3!3,3,\"c\n");
  }
  for (const std::string_view input :
       {R"({"meter_id":1}{"meter_id":2})", "{\"meter_id\":1}\r{\"meter_id\":2}\r",
        R"([{"note":"a},{"meter_id":2},{"note":"b},{"meter_id":4}])"}) {
    EXPECT_THAT(read(keeping(options_for(Syntax::kDetect)), input), HasSubstr("cannot be set aside"))
        << input;
  }
}

TEST(RecordReader, AnEpochInACoarserUnitThanWasSaidIsRefused) {
  ReadOptions options{.schema = {{"ts", {TypeId::kTimestamp}}}};
  options.values.epoch = EpochUnit::kMillis;
  EXPECT_THAT(read(options, "ts\n1770022800\n"), HasSubstr("epoch unit"));
  EXPECT_EQ(read(options, "ts\n0\n1770022800000\n"),
            R"(1:["1970-01-01T00:00:00Z"] 2:["2026-02-02T09:00:00Z"])");
  options.values.epoch = EpochUnit::kMicros;
  EXPECT_THAT(read(options, "ts\n1770022800\n"), HasSubstr("epoch unit"));
  EXPECT_THAT(read(options, "ts\n1770022800000\n"), HasSubstr("epoch unit"));
}

using Given = std::vector<std::pair<std::string_view, std::string_view>>;

// For a stream table of (meter, ts, kw), as `millrace feed` reads it.
ReadOptions told(const Given& given) {
  ReadOptions options{.schema = {{"meter", {TypeId::kText}, true},
                                 {"ts", {TypeId::kTimestamp}, true},
                                 {"kw", {TypeId::kNumeric}}},
                      .key = {0, 1},
                      .event_time = 1,
                      .conventions = {.spelling = Conventions::Spelling::kFlag}};
  for (const auto& [name, value] : given)
    std::ranges::find(input_options(), name, &InputOption::name)
        ->set(value, options.values, options.conventions);
  return options;
}

TEST(Conventions, AFileIsReadAsToldAndOtherwiseTheErrorNamesTheOption) {
  const Given joined = {{"column", "ts=Date"}, {"column", "ts=Time"}};
  const std::tuple<std::string_view, Given, std::string_view> cases[] = {
      {"meter;ts;kw\na;2026-02-03 09:00;1.234,5\n", {{"decimal", "comma"}}, "--decimal comma"},
      {"\"Export\r\n\r\nmeter,ts,kw\r\na,2026-02-03 09:00,1234.5", {{"skip_lines", "2"}}, ""},
      {"# 1 row\n{\"meter\":\"a\",\"ts\":\"2026-02-03 09:00\",\"kw\":1234.5}",
       {{"skip_lines", "1"}},
       "--skip-lines"},
      {"a;2026-02-03 09:00;1234.5\n", {{"header", "meter,ts,kw"}}, "--header"},
      {"a 2026-02-03T09:00 1234.5", {{"header", "meter,ts,kw"}, {"delimiter", " "}}, ""},
      {"ID,ts,kw\na,2026-02-03 09:00,1234.5\n", {{"column", "meter=id"}}, "--column meter=FIELD"},
      {"meter,ts,kw,KWH/hh \na,2026-02-03 09:00,7,1234.5\n",
       {{"column", "kw=KWH/hh"}, {"ignore", "kw"}},
       "--ignore 'KWH/hh'"},
      {"Time,meter,Date,kw\n09:00,a,2026-02-03,1234.5\n", joined, "--column ts=FIELD"},
      {R"({"Time":"09:00","meter":"a","Date":"2026-02-03","kw":1234.5})", joined, "--column"},
      {R"({"Time":"09:00","meter":"a","Date":"2026\/02\/03","kw":1234.5})", joined, "--column"},
  };
  for (const auto& [input, given, advice] : cases) {
    EXPECT_EQ(read(told(given), input), R"(1:["a","2026-02-03T09:00:00Z",1234.5])") << input;
    EXPECT_THAT(read(told({}), input), AllOf(testing::StartsWith("line "), HasSubstr(advice)));
  }
  EXPECT_THAT(read(told({}), "meter,ts,kw\na,2026-02-03,?\n"), HasSubstr("--null '?'"));
  EXPECT_EQ(
      read(told({{"null", "?"}, {"null", "-999"}}), "meter,ts,kw\na,2026-02-03, ?\nb,2026-02-03,-999\n"),
      R"(1:["a","2026-02-03T00:00:00Z",null] 2:["b","2026-02-03T00:00:00Z",null])");
}

TEST(Conventions, WhatDoesNotFitThemIsRefused) {
  const std::tuple<std::string_view, Given, std::string_view> cases[] = {
      {"meter,Date,Time\na,2026-02-03,\n",
       {{"column", "ts=Date"}, {"column", "ts=Time"}},
       "\"Time\" is missing"},
      {"meter,ts\n", {{"column", "kw=Load"}}, "lacks field \"Load\""},
      {"meter,ts\n", {{"column", "load=kw"}}, "no column \"load\""},
      {"x\nmeter,ts\na,soon\n", {{"skip_lines", "1"}}, "line 3"},
      {"xmeter,tsa,2026-02-03", {{"skip_lines", "1"}}, "line ends"},
      {R"({"kw":1.234})", {{"decimal", "comma"}}, "only to CSV"},
  };
  for (const auto& [input, given, words] : cases) EXPECT_THAT(read(told(given), input), HasSubstr(words));
  for (const std::string number : {"1.5", "0.125", "1234.567", "1.23,4", "1,234.5", ".125", "1.234.56"})
    EXPECT_THAT(read(told({{"decimal", "comma"}}), "meter;ts;kw\na;2026-02-03;" + number),
                HasSubstr("point"));
  for (const std::string_view zone : {"UTC+2", " 02:00", "+25:00", "Mars"})
    EXPECT_THROW(told({{"zone", zone}}), Error);
}

// Rows are given as "a0130": a meter, and its local time on that day. Gives the same in UTC, or the error.
// Each row has a value of its own, but for those of meters that are capitals.
std::string in_utc(std::string_view zone, std::string_view day, std::string_view rows) {
  std::string input = "meter,ts,kw\n";
  for (size_t at = 0; at < rows.size(); at += 6) {
    input += fmt::format("{},{} {}:{},{}\n", rows[at], day, rows.substr(at + 1, 2), rows.substr(at + 3, 2),
                         rows[at] < 'a' ? 0 : at);
  }
  const std::string result = read(told({{"zone", zone}, {"repeated_hour", "in_order"}}), input);
  return std::regex_replace(result, std::regex(R"re(\d+:\["(.)","[\d-]+T(..):(..):00Z",\d+\])re"), "$1$2$3");
}

TEST(LocalTimes, ALineThatIsRepeatedIsNoSecondPass) {
  const auto berlin = [](std::string_view rows) { return in_utc("Europe/Berlin", "2026-10-25", rows); };
  for (const std::string_view repeated :
       {"A0100 A0200 A0200 A0300", "A0100 A0200 A0300 A0300",
        "a0100 a0200 a0200 a0300 B0100 B0200 B0200 B0300", "A0100 B0100 A0200 B0200 A0200 B0200 A0300 B0300"})
    EXPECT_THAT(berlin(repeated), HasSubstr("comes twice")) << repeated;
  EXPECT_EQ(berlin("a0100 B0100 a0200 B0200 a0200 B0200"), "a2300 B2300 a0000 B0000 a0100 B0100");
  EXPECT_EQ(berlin("A0130 A0200 A0230 A0200 A0230 A0300"), "A2330 A0000 A0030 A0100 A0130 A0200");
}

TEST(LocalTimes, AnHourThatComesTwiceIsTwoHours) {
  const auto berlin = [](std::string_view rows) { return in_utc("Europe/Berlin", "2026-10-25", rows); };
  EXPECT_EQ(berlin("a0130 a0200 a0230 a0200 a0230 a0300"), "a2330 a0000 a0030 a0100 a0130 a0200");
  EXPECT_EQ(berlin("a0100 b0100 a0200 b0200 a0200 b0200"), "a2300 b2300 a0000 b0000 a0100 b0100");
  EXPECT_EQ(berlin("a0100 a0200 a0200 a0300 b0100 b0300"), "a2300 a0000 a0100 a0200 b2300 b0200");
  EXPECT_EQ(berlin("a0100 a0200 a0300 a0300"), "a2300 a0000 a0100 a0200");
  EXPECT_EQ(in_utc("Europe/London", "2026-10-25", "a0000 a0100 a0100"), "a2300 a0000 a0100");
  EXPECT_EQ(in_utc("Australia/Lord_Howe", "2026-04-05", "a0115 a0145 a0145"), "a1415 a1445 a1515");
  EXPECT_EQ(in_utc("+01:00", "2026-10-25", "a0200"), "a0100");
  for (const std::string_view unclear :
       {"a0200", "a0300 a0200", "a0100 a0200 a0200 a0200", "a0100 a0240 a0210 a0300", "a0100 a0200 a0300",
        "a0130 a0200 a0200", "a0100 a0245 a0300 a0215"}) {
    EXPECT_THAT(berlin(unclear), HasSubstr("comes twice")) << unclear;
  }
  EXPECT_THAT(in_utc("Europe/Berlin", "2026-03-29", "a0130 a0230"), HasSubstr("went forward"));
  EXPECT_EQ(read(told({{"zone", "Europe/Berlin"}}), "meter,ts\na,2026-10-25 02:00+01\n"),
            R"(1:["a","2026-10-25T01:00:00Z",null])");
}

TEST(LocalTimes, WithoutAZoneAnEventTimeNeedsItsOffset) {
  ReadOptions options = keeping(told({{"epoch", "s"}}));
  options.lacks_zone = true;
  const auto after_a_good_row = [&](std::string_view time) {
    return read(options, fmt::format("meter,ts\na,2026-07-01T02:15:00Z\nb,{}\n", time));
  };
  for (const std::string_view time :
       {"2026-07-01 02:15", "2026-07-01T02:15:00", "2026-07-01 02:15:00.5", "1 Jul 2026 04:00", "2026-07-01"})
    EXPECT_THAT(after_a_good_row(time), AllOf(HasSubstr("line 3"), HasSubstr("has no offset"))) << time;
  for (const std::string_view time :
       {"2026-07-01T02:15:00.5Z", "2026-07-01 02:15+01", "2026-07-01Z", "1782872100", "2026-07-01 02:15 CEST",
        "2026-07-01 02:15 Europe/Berlin"})
    EXPECT_THAT(after_a_good_row(time), HasSubstr("2:[")) << time;
  EXPECT_THAT(read(options, "meter,ts\na,2026-07-01 02:15:00\n"), HasSubstr("has no offset"));
}

TEST(Conventions, ASpanOfTimeIsNoOffset) {
  const auto at = [](std::string_view time) {
    return read(told({}), fmt::format("meter,ts\na,2026-02-03{}\n", time));
  };
  for (const char* span : {" 10:00 - 10:15", " 10:00-10:15", " 9:00-10:00", " 00:00-00:30",
                           " 10:00:00-10:15:00", "T04:00 - 05:00", " 23:45-00:00", " 08:00-10:00",
                           " 00:00-06:00", " 08:00:00-12:00:00", " 22:00-06:00", " 23:00-01:00", " 1000-1015",
                           " 1000 - 1015", " 2200-0600", "T1000-1015", " 05:30-03:30"})
    EXPECT_THAT(at(span), HasSubstr("span of time")) << span;
  for (const char* time :
       {"T04:00-05:00", " 04:00:00-05:00", " 04:00:00 -05:00", " 04:00-05", "T05:30-03:30", "T0400-0500",
        "T4:00-05:00", "t04:00-05:00", "T09:00-00:00", " 040000-0500", " 04:00 -0500"})
    EXPECT_EQ(at(time), R"(1:["a","2026-02-03T09:00:00Z",null])") << time;
  EXPECT_THAT(read(told({{"zone", "Europe/Berlin"}}), "meter,ts\na,2026-02-03 22:00-06:00\n"),
              HasSubstr("span of time"));
  EXPECT_EQ(read(told({{"zone", "America/St_Johns"}}), "meter,ts\na,2026-02-03 05:30-03:30\n"),
            R"(1:["a","2026-02-03T09:00:00Z",null])");
  EXPECT_EQ(read(told({{"zone", "America/New_York"}}), "meter,ts\na,2026-02-03 04:00-05:00\n"),
            R"(1:["a","2026-02-03T09:00:00Z",null])");
}

TEST(Conventions, MoreLinesCannotBeSkippedThanThereAre) {
  EXPECT_THAT(read(told({{"skip_lines", "3"}}), "meter,ts\na,2026-02-03\n"),
              HasSubstr("3 lines were to be skipped"));
  EXPECT_EQ(read(told({{"skip_lines", "1"}, {"header", "meter,ts"}}), "ID,Time\n"), "");
  EXPECT_EQ(read(told({{"skip_lines", "1"}}), ""), "");
}

TEST(RecordReader, TwoStrayQuotesDoNotSwallowRows) {
  for (const char* rows :
       {"2026-02-03,\"a,1\n2026-02-03,b,2\n2026-02-03,c\",3\n", "2026-02-03,\"a,1\r2026-02-03,b\",2\r"}) {
    EXPECT_THAT(read(keeping(told({})), "ts,meter,kw\n"s + rows),
                AllOf(HasSubstr("line 2"), HasSubstr("look like rows"), HasSubstr("cannot be set aside")));
  }
  EXPECT_EQ(read(told({}), "ts,meter,kw\n2026-02-03,\"a,b\nc,d,e\n2026-02-03\",1\n"),
            R"(1:["a,b\nc,d,e\n2026-02-03","2026-02-03T00:00:00Z",1])");
}

TEST(RecordReader, StrayQuotesAreToldFromProperOnes) {
  ReadOptions options = told({{"epoch", "s"}, {"ignore", "note"}});
  EXPECT_THAT(read(options, "meter,ts,note\n\"Smith, J\",2026-02-03,\"leak\nDoe,2026-02-03,pipe of 7\"\n"),
              HasSubstr("look like rows"));
  EXPECT_THAT(read(options, "meter,ts,note\na,1770076800,\"leak\nb,1770076800,pipe of 7\"\n"),
              HasSubstr("look like rows"));
  EXPECT_EQ(read(options, "meter,ts,note\na,1770076800,\"Acme\nMain Street, 12, Springfield\"\n"),
            R"(1:["a","2026-02-03T00:00:00Z",null])");
}

TEST(RecordReader, AValueThatIsCutShortIsNotSaved) {
  ReadOptions piped = options_for(Syntax::kDetect);
  piped.may_be_cut = true;
  // gzip ends its output properly when its own writer is killed.
  for (const std::string& cut : {"meter_id,load\n1,123"s, gzip("meter_id,load\n1,123")})
    EXPECT_THAT(read(piped, cut), HasSubstr("line 2: the pipe ends within"));
  for (const std::string& whole : {"meter_id,load\n1,123\n"s, "meter_id,load\n1,\"123\""s,
                                   gzip("meter_id,load\n1,123\n"), R"({"meter_id":1,"load":123})"s})
    EXPECT_EQ(read(piped, whole), "1:[1,123.000,null]");
  for (const std::string& zeroed :
       {"{\"meter_id\":12\0\0}\n"s, "{\"meter_id\":1,\"a\":12\0}\n"s, "meter_id\n12\0\n"s})
    EXPECT_THAT(read(open_options(Syntax::kDetect), zeroed), testing::StartsWith("line"));
}

// The rows that a reader gives before it ends, fails or runs out of input.
size_t rows_given(RecordReader& reader, std::string_view input) {
  size_t rows = 0;
  try {
    for (size_t at = 0; at < input.size(); at += 1000) {
      reader.push(Bytes::copy_of(input.substr(at, 1000)));
      while (const std::optional<Records> records = reader.next(4000)) rows += records->size();
    }
  } catch (const Error&) {
    return rows;
  }
  return rows;
}

TEST(RecordReader, NothingComesOfCompressedDataBeforeItsChecksum) {
  std::string text = "meter_id\n";
  for (int row = 0; row < 20'000; ++row) text += fmt::format("{}\n", row * 7919 % 100'003);
  std::string checked(ZSTD_compressBound(text.size()), '\0');
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> packer(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(packer.get(), ZSTD_c_checksumFlag, 1);
  ZSTD_CCtx_setParameter(packer.get(), ZSTD_c_windowLog, 12);
  checked.resize(ZSTD_compress2(packer.get(), checked.data(), checked.size(), text.data(), text.size()));
  for (const std::string& sound : {gzip(text), checked}) {
    for (const bool reads_again : {false, true}) {
      const auto rows_of = [&](const std::string& input) {
        ReadOptions options = keeping(options_for(Syntax::kCsv));
        if (reads_again)
          options.read_again = [&](uint64_t at, size_t size) {
            return Bytes::copy_of(input.substr(at, size));
          };
        RecordReader reader(options);
        return rows_given(reader, input);
      };
      EXPECT_EQ(rows_of(sound + sound), 40'001);
      for (size_t at = 100; at < sound.size(); at += 997) {
        std::string damaged = sound;
        damaged[at] ^= 4;
        EXPECT_LE(rows_of(sound + damaged), 20'000) << at;
        EXPECT_EQ(rows_of(damaged), 0) << at;
      }
    }
    RecordReader live(options_for(Syntax::kCsv));
    EXPECT_EQ(rows_given(live, sound.substr(0, sound.size() / 2)), 0);
    ASSERT_TRUE(live.awaits_checksum());
    EXPECT_EQ(rows_given(live, sound.substr(sound.size() / 2)), 20'000);
  }
}

TEST(RecordReader, InvalidRecordsAreKeptInTheirPlace) {
  EXPECT_EQ(read(keeping(options_for(Syntax::kCsv)), "meter_id,load\nx,1\n1,1\n2,\xFF\n3\n4,4\n"),
            R"(1!x,1 2:[1,1.000,null] 3!2,\xff 4!3 5:[4,4.000,null])");
  EXPECT_EQ(read(keeping(options_for(Syntax::kJson)), R"([1,"a,]",{"meter_id":3},[]])"),
            R"(1!1 2!"a,]" 3:[3,null,null] 4![])");
}

TEST(RecordReader, ARecordIsLimitedInLength) {
  const auto line = [](size_t bytes) {
    return R"({"meter_id":1,"note":")" + std::string(bytes, 'x') + "\"}\n";
  };
  EXPECT_THAT(read(Syntax::kNdjson, line(kRecordBytesMax)), testing::StartsWith("1:[1,"));
  EXPECT_EQ(read(Syntax::kNdjson, line(kRecordBytesMax + 1)), "line 1: the record is longer than 1 MiB");
  EXPECT_EQ(read(keeping(options_for(Syntax::kNdjson)), zstd(line(50 << 20) + "{\"meter_id\":2}\n")),
            R"(1!{"meter_id":1,"note":"xxxxxxxx 2:[2,null,null])");
  EXPECT_THAT(read(Syntax::kCsv, "meter_id,note\n1,\"" + std::string(2 * kRecordTextBytesMax, '\n')),
              HasSubstr("closing quote"));
}

TEST(RecordReader, OnlyTheValuesOfARecordCountTowardsItsSize) {
  std::string escaped;
  for (size_t bytes = 0; bytes < kRecordBytesMax; ++bytes) escaped += "\\u0001";
  const auto line = [&](std::string_view more) {
    return fmt::format(R"({{"meter_id":1,"note":"{}{}"}})", escaped, more);
  };
  EXPECT_THAT(read(Syntax::kNdjson, line("")), testing::StartsWith("1:[1,"));
  EXPECT_EQ(read(Syntax::kNdjson, line("x")), "line 1: the record is longer than 1 MiB");
}

TEST(RecordReader, ARecordIsLimitedInDepth) {
  for (const std::string_view key : {"a", "extra"}) {
    const auto nested = [&](size_t levels) {
      return fmt::format(R"({{"meter_id":1,"{}":{}{}}})", key, std::string(levels - 1, '['),
                         std::string(levels - 1, ']'));
    };
    EXPECT_THAT(read(open_options(Syntax::kNdjson), nested(64)), testing::StartsWith("1:[1,"));
    EXPECT_THAT(read(open_options(Syntax::kNdjson), nested(65)), HasSubstr("64 levels"));
    EXPECT_THAT(read(open_options(Syntax::kJson), nested(300'000)), HasSubstr("64 levels"));
  }
}

TEST(RecordReader, CopyTextHasBackslashEscapes) {
  ReadOptions options = options_for(Syntax::kCopyText);
  options.dialect = {.delimiter = '\t', .null_text = "\\N"};
  EXPECT_EQ(read(options, "1\t\\N\ta\\tb\\\\\\101\\x42\\q\n2\t3\t\n\\.\nignored"),
            R"(1:[1,null,"a\tb\\ABq"] 2:[2,3.000,""])");
  EXPECT_EQ(read(options, "1\t2\n"), "line 1: missing data for column \"note\"");
  EXPECT_EQ(read(options, "1\t2\t3\t4\n"), "line 1: extra data after last expected column");
}

TEST(RecordReader, CopyCsvFollowsItsDialect) {
  ReadOptions options = options_for(Syntax::kCopyCsv);
  options.dialect = {.header = true, .delimiter = '|', .quote = '\'', .escape = '\\', .null_text = "NA"};
  EXPECT_EQ(read(options, "any|thing\n1|NA|'NA'\n2|1|a'|\\'\n'b\n"),
            R"(1:[1,null,"NA"] 2:[2,1.000,"a|'\nb"])");
  EXPECT_EQ(read(options_for(Syntax::kCopyCsv), "1,,\"a\"\"b\"\r\n"), R"(1:[1,null,"a\"b"])");
}

TEST(RecordReader, CopyBinaryHasCountedFields) {
  const std::string data = std::string(kBinaryCopySignature) + std::string(8, '\0') +
                           "\0\3"
                           "\0\0\0\x08\0\0\0\0\0\0\1\0"
                           "\0\0\0\x0C\0\2\0\0\x40\0\0\1\0\2\x13\x88"
                           "\xFF\xFF\xFF\xFF"s;
  EXPECT_EQ(read(Syntax::kCopyBinary, data + "\xFF\xFF"), "1:[256,-2.500,null]");
  EXPECT_THAT(read(Syntax::kCopyBinary, data.substr(0, data.size() - 1)), HasSubstr("unexpected EOF"));
}

TEST(PgBinary, ValuesSurviveTheRoundTrip) {
  const std::pair<Type, std::vector<std::string_view>> cases[] = {
      {{TypeId::kNumeric}, {"0", "0.00", "10000", "-0.00001200", "123456789.0123", "99990000"}},
      {{TypeId::kNumeric, 30, 2}, {"-1234567890123456789012345678.90"}},
      {{TypeId::kSmallint}, {"-32768"}},
      {{TypeId::kReal}, {"0.1", "NaN"}},
      {{TypeId::kUuid}, {"00112233-4455-6677-8899-aabbccddeeff", "ff112233-4455-6677-0099-aabbccddeeff"}},
      {{TypeId::kTimestamp}, {"1969-12-31 23:59:59.999999+00"}},
      {{TypeId::kDate}, {"2027-01-05"}},
      {{TypeId::kInterval}, {"1 year 2 days -03:00:00"}},
      {{TypeId::kJsonb}, {"{\"a\": 1}"}},
  };
  for (const auto& [type, texts] : cases) {
    for (const std::string_view text : texts) {
      ColumnBuilder values(type);
      ValueParser(type).append(text, values);
      Buffer binary;
      print_binary(binary, values.view(), 0);
      parse_binary(binary.view(), values);
      EXPECT_EQ(to_text(values.view(), 1), text);
    }
  }
}

// Each is one of `samples`, often with a character changed, added or removed.
std::vector<std::string> near_misses(const std::vector<std::string>& samples, std::string_view alphabet) {
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed)
  std::vector<std::string> texts;
  while (texts.size() < 5000) {
    std::string& text = texts.emplace_back(samples[texts.size() / 100 % samples.size()]);
    while (random() % 2 == 0)
      text.replace(random() % (text.size() + 1), random() % 2, random() % 2,
                   alphabet[random() % alphabet.size()]);
  }
  return texts;
}

TEST(RecordReader, ReadsPlainValuesAsTheGeneralParserDoes) {
  const std::vector<std::string> numbers = {"0",
                                            "-0.0",
                                            "32767",
                                            "-2147483648",
                                            "999999.999",
                                            "123456789012345678",
                                            "0.12345678901234",
                                            "-1234567.1234567",
                                            "9007199254740993",
                                            "-123456789012345678",
                                            "9223372036854775807"};
  const std::vector<std::string> times = {"2024-03-31T01:59:58.123Z", "2024-03-31 02:00:00",
                                          "2024-03-31 23:59:59.123456+05:30", "1893-03-31 23:59:31-01"};
  const std::vector<std::string> clocks = {"00:00",    "23:59",           "24:00",
                                           "14:59:50", "23:59:59.123456", "09:05:01.5"};
  for (const Type type : std::vector<Type>{{TypeId::kSmallint},
                                           {TypeId::kInteger},
                                           {TypeId::kBigint},
                                           {TypeId::kNumeric, 9, 3},
                                           {TypeId::kNumeric, 18, 17},
                                           {TypeId::kDouble},
                                           {TypeId::kText},
                                           {TypeId::kTimeOfDay},
                                           {TypeId::kTimestamp}}) {
    const ReadOptions options{.syntax = Syntax::kCopyCsv,
                              .dialect = {.null_text = "null"},
                              .schema = {{"a", type}},
                              .values = {find_zone("Europe/Berlin")},
                              .keep_invalid = true};
    std::string input;
    std::string expected;
    const auto& usual = type.id == TypeId::kTimestamp   ? times
                        : type.id == TypeId::kTimeOfDay ? clocks
                                                        : numbers;
    for (int row = 0; const std::string& text : near_misses(usual, "0159-+.:/ eZ")) {
      input += text + '\n';
      Buffer value;
      try {
        ColumnBuilder column(type);
        ValueParser(type, options.values).append(text, column);
        value.put(':');
        RowWriter::json_arrays(options.schema).write_row(value, {{column.view()}, 1}, 0);
      } catch (const Error&) {
        value.append("!" + text.substr(0, 30));
      }
      expected += fmt::format(" {}{}", ++row, value.view());
    }
    EXPECT_EQ(" " + read(options, input), expected) << type.name();
    // How a value is read depends on the longest beside it.
    EXPECT_EQ(" " + read_in_pieces(options, input, 30), expected) << type.name();
  }
}

TEST(RecordReader, ReadsFlatObjectsAsItDoesAnyOther) {
  const ReadOptions options = keeping(open_options(Syntax::kNdjson));
  const auto outcome = [&](const std::string& line) {
    const std::string text = read_in_pieces(options, line + '\n', 100);
    return text.substr(0, text.find('!'));
  };
  for (const std::string& members :
       near_misses({R"("meter_id":1,"load":-2.5,"note":"a"})", R"("meter_id": "7", "x": true, "note": null})",
                    R"("meter_id":1,"extra":"a","note":10})"},
                   "\"\\{}[],: -.0en\x01\xff")) {
    EXPECT_EQ(outcome("{" + members), outcome("{\t" + members)) << members;
  }
}

TEST(RecordReader, ReadsRunsOfLikeObjectsAsItDoesAnyOther) {
  const ReadOptions options = keeping(open_options(Syntax::kNdjson));
  for (const std::string usual :
       {R"("meter_id":1,"load":-2.5,"note":"a"})", R"("note": null, "meter_id": 70})"}) {
    const auto outcome = [&](const std::string& start, const std::string& members) {
      std::string input = fmt::format("{0}{1}\n{0}{2}\n", start, usual, members);
      input.append(2048, ' ');  // Or it would be too short to learn from.
      const std::string text = read_in_pieces(options, input, input.size());
      return text.substr(0, text.find('!'));
    };
    for (const std::string& members : near_misses({usual}, "\"\\{}[],: -.0en\r\x01\xff"))
      EXPECT_EQ(outcome("{", members), outcome("{\t", members)) << members;
  }
}

// Lines that end with CR alone are never taken in runs.
TEST(RecordReader, ReadsRunsOfPlainLinesAsItDoesAnyOther) {
  for (const Syntax syntax : {Syntax::kCsv, Syntax::kCopyCsv, Syntax::kCopyText}) {
    ReadOptions options = keeping(options_for(syntax));
    options.dialect = {.header = true, .null_text = syntax == Syntax::kCopyText ? "\\N" : ""};
    for (const std::string header : {"meter_id,load,note", "note,meter_id,load", "meter_id,note"}) {
      for (const std::string& line : near_misses({"1,2.5,3", R"("1","",)", ",,", "1,\\N"}, "\",\\. \t0")) {
        if (std::ranges::count(line, '"') % 2 != 0 || line.ends_with('\\')) continue;
        const auto outcome = [&](std::string_view end) {
          const std::string text =
              read_in_pieces(options, fmt::format("{1}{0}{2}{0}{2}{0}", end, header, line), 100);
          return std::regex_replace(text, std::regex(R"(\r|\n|\\[rn])"), "");
        };
        ASSERT_EQ(outcome("\n"), outcome("\r")) << header << " " << line;
      }
    }
  }
}

TEST(FieldReading, KeepsItsZoneWhenPacked) {
  for (const char* name : {"UTC", "Etc/UTC", "Europe/Berlin", "CEST", "UTC+2", "<+05:30>-05:30"}) {
    const FieldReading reading{.values = {.zone = find_zone(name)}};
    EXPECT_EQ(FieldReading::unpack(reading.pack().view()).value().values.zone, reading.values.zone) << name;
  }
}

}  // namespace
}  // namespace millrace::format
