// A night in which Berlin's clocks go back, exported whole or with flaws.
#include <gmock/gmock.h>

#include <random>

#include "format/readers/record_reader.h"
#include "format/scan.h"

namespace millrace::format {
namespace {

constexpr int64_t kChange = 1'761'440'400;  // 2025-10-26T01:00:00Z
constexpr int64_t kHour = 3600;

struct Reading {
  int meter;
  int64_t second;  // Since the change.
};
using Night = std::vector<Reading>;

struct Export {
  int64_t step;
  int meters;
  bool by_time;
  bool has_interval_ends;

  Night night() const {
    Night rows;
    for (int meter = 0; meter < meters; ++meter) {
      for (int64_t second = -3 * kHour; second <= 3 * kHour; second += step) rows.push_back({meter, second});
    }
    if (by_time)
      std::ranges::sort(rows, {}, [](const Reading& row) { return std::pair(row.second, row.meter); });
    return rows;
  }

  std::string text(const Night& rows) const {
    std::string csv = "meter,ts,truth\n";
    for (const auto [meter, second] : rows) {
      const int64_t offset = second < 0 || (second == 0 && has_interval_ends) ? 2 * kHour : kHour;
      const absl::CivilSecond wall = absl::CivilSecond(1970) + kChange + second + offset;
      csv += fmt::format("{},{},{}\n", meter, absl::FormatCivilTime(wall), kChange + second);
    }
    return csv;
  }
};

std::vector<Export> exports() {
  std::vector<Export> all;
  for (const int64_t step : {600, 900, 1800, 3600}) {
    for (const bool ends : {false, true}) {
      for (const auto [meters, by_time] : {std::pair(1, false), {3, false}, {3, true}})
        all.push_back({step, meters, by_time, ends});
    }
  }
  return all;
}

class FileInMemory final : public SpoolFile {
 public:
  uint64_t append(std::string_view bytes) override {
    bytes_.append(bytes);
    return bytes_.size() - bytes.size();
  }
  Bytes read(uint64_t offset, size_t size) const override {
    return Bytes::copy_of(std::string_view(bytes_).substr(offset, size));
  }

 private:
  std::string bytes_;
};

struct Loaded {
  size_t right = 0;
  size_t wrong = 0;
  size_t refused = 0;
  size_t before_the_end = 0;
  size_t memory_bytes = 0;
};

Loaded load(std::string_view text, size_t piece_bytes = 200, bool truth_is_of_other = false,
            HourPass pass = HourPass::kInOrder) {
  static const absl::TimeZone kBerlin = find_zone("Europe/Berlin");
  RecordReader reader({.schema = {{"meter", {TypeId::kBigint}},
                                  {"ts", {TypeId::kTimestamp}},
                                  {"truth", {TypeId::kBigint}},
                                  {"other", {TypeId::kTimestamp}},
                                  {"reading", {TypeId::kBigint}}},
                       .key = {0, 1},
                       .event_time = 1,
                       .values = {kBerlin},
                       .conventions = {.repeated_hour = pass},
                       .keep_invalid = true,
                       .make_spool_file = [] { return std::make_unique<FileInMemory>(); }});
  Loaded loaded;
  const auto drain = [&] {
    while (const std::optional<Records> records = reader.next()) {
      loaded.memory_bytes = std::max(loaded.memory_bytes, reader.window_bytes());
      if (records->size() == 0) continue;
      EXPECT_EQ(records->first_row, loaded.right + loaded.wrong + loaded.refused + 1);
      loaded.refused += records->invalid.size();
      const std::vector<Column>& columns = records->batch.columns;
      for (size_t row = 0; row < records->batch.rows; ++row) {
        const int64_t truth = columns[2].as<int64_t>()[row] * kMicrosPerSecond;
        ++(columns[truth_is_of_other ? 3 : 1].as<int64_t>()[row] == truth ? loaded.right : loaded.wrong);
      }
    }
  };
  for (size_t at = 0; at < text.size(); at += piece_bytes) {
    reader.push(Bytes::copy_of(text.substr(at, piece_bytes)));
    drain();
  }
  loaded.before_the_end = loaded.right;
  reader.finish();
  drain();
  return loaded;
}

void expect_right_or_refused(const Export& form, const Night& rows) {
  const std::string text = form.text(rows);
  const Loaded loaded = load(text);
  ASSERT_EQ(loaded.wrong, 0) << text;
  ASSERT_EQ(loaded.right + loaded.refused, rows.size()) << text;
}

// With no other row of its series in the hour, the end of an interval at the change is just 03:00.
bool has_lone_end(const Export& form, const Night& rows) {
  return form.has_interval_ends && std::ranges::any_of(rows, [&](const Reading& end) {
           return end.second == 0 && std::ranges::none_of(rows, [&](const Reading& other) {
                    return other.meter == end.meter && other.second != 0 && std::abs(other.second) <= kHour;
                  });
         });
}

// Loads a night with a second timestamp in each row, which is `distance` seconds after the first.
Loaded load_with_another_time(const Export& form, const std::function<int64_t()>& distance) {
  const auto wall = [&](int64_t second) {
    const int64_t offset = second < 0 || (second == 0 && form.has_interval_ends) ? 2 * kHour : kHour;
    return absl::FormatCivilTime(absl::CivilSecond(1970) + kChange + second + offset);
  };
  std::string csv = "meter,ts,truth,other,reading\n";
  for (const auto [meter, second] : form.night()) {
    const int64_t other = second + distance();
    csv += fmt::format("{},{},{},{},{}\n", meter, wall(second), kChange + other, wall(other), second);
  }
  return load(csv, 200, true);
}

TEST(RepeatedHour, WithoutAStatedPassEveryTimeInItIsRefusedAndNothingWaits) {
  const Export form{900, 3, true, false};
  const Loaded loaded = load(form.text(form.night()), 200, false, HourPass::kUnstated);
  EXPECT_EQ(std::tuple(loaded.refused, loaded.wrong), std::tuple(3 * 9, 0));
  EXPECT_EQ(loaded.before_the_end, form.night().size() - loaded.refused);
  const Loaded other =
      load("meter,ts,truth,other\n1,2025-10-26 01:45,0,2025-10-26 02:00\n", 200, true, HourPass::kUnstated);
  EXPECT_EQ(other.refused, 1);
}

TEST(RepeatedHour, ItsEndIsNeverTakenForTheSecondPassUnasked) {
  for (const Export& form : exports()) {
    const Night night = form.night();
    EXPECT_EQ(load(form.text(night), 200, false, HourPass::kUnstated).wrong, 0);
    // A live meter sends each reading by itself.
    for (const HourPass pass : {HourPass::kUnstated, HourPass::kInOrder})
      EXPECT_EQ(load(form.text({{0, 0}}), 200, false, pass).refused, 1);
    Night first;
    Night second;
    for (const Reading& row : night)
      (row.second < (form.has_interval_ends ? 1 : 0) ? first : second).push_back(row);
    const HourPass pass = form.has_interval_ends ? HourPass::kFirstEnds : HourPass::kFirst;
    EXPECT_EQ(load(form.text(first), 200, false, pass).right, first.size());
    EXPECT_EQ(load(form.text(second), 200, false, HourPass::kSecond).right, second.size());
  }
  const std::string clear = fmt::format(
      "meter,ts,truth\n1,2025-10-26 03:00+02,{}\n1,2025-10-26 03:00 CET,{}\n1,2025-10-26 03:00:01,{}\n"
      "1,2025-10-27 03:00,{}\n",
      kChange, kChange + kHour, kChange + kHour + 1, kChange + 25 * kHour);
  EXPECT_EQ(load(clear, 200, false, HourPass::kUnstated).right, 4);
}

TEST(RepeatedHour, AStatedPassPlacesEveryLocalTimeInItAndNoOther) {
  for (const auto [pass, start] :
       {std::pair(HourPass::kFirst, kChange - kHour), {HourPass::kSecond, kChange}}) {
    std::string rows;
    for (const auto& [text, truth] : {std::pair("2025-10-26 01:59:59", kChange - kHour - 1),
                                      {"2025-10-26 02:00", start},
                                      {"2025-10-26 02:59:59", start + kHour - 1},
                                      {"2025-10-26 02:00 Europe/Berlin", start},
                                      {"2025-10-26 01:00 Europe/London", start},
                                      {"2025-10-26 02:00 CEST", kChange - kHour},
                                      {"2025-10-26 02:00+01", kChange},
                                      {"2025-10-26 03:00", kChange + kHour}})
      rows += fmt::format("1,{0},{1},{0}\n", text, truth);
    for (const bool of_other : {false, true})
      EXPECT_EQ(load("meter,ts,truth,other\n" + rows, 200, of_other, pass).right, 8);
    EXPECT_EQ(
        load("meter,ts,truth\n1,2025-03-30 02:30,0\n1,2025-03-30 01:30 Europe/London,0\n", 200, false, pass)
            .refused,
        2);
  }
}

TEST(RepeatedHour, AnotherTimeThatBoundsAnIntervalIsPlaced) {
  for (const Export& form : exports()) {
    for (const int64_t distance : {-form.step, 1 - form.step, int64_t{0}, form.step - 1, form.step})
      EXPECT_EQ(load_with_another_time(form, [&] { return distance; }).right, form.night().size())
          << distance;
  }
}

TEST(RepeatedHour, AnInclusiveBoundOfAShortIntervalIsPlaced) {
  for (const int64_t step : {4, 10, 30}) {
    const Export form{step, 1, false, false};
    for (const int64_t distance : {-step, 1 - step, step - 1, step})
      EXPECT_EQ(load_with_another_time(form, [&] { return distance; }).right, form.night().size())
          << distance;
  }
  // Half of a step may as well be a delay.
  EXPECT_EQ(load_with_another_time({2, 1, false, false}, [] { return 1; }).refused, kHour);
}

TEST(RepeatedHour, AnotherTimeIsNotPlacedByTheDelayOfOtherRows) {
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed): repeatable.
  for (const Export& form : exports()) {
    const Night night = form.night();
    for (size_t slow = 0; slow < night.size(); ++slow) {
      for (const int64_t spread : {1, 200}) {
        size_t row = 0;
        size_t in_the_hour = 0;
        const Loaded loaded = load_with_another_time(form, [&] {
          const int64_t delay = 60 + static_cast<int64_t>(random()) % spread + (row == slow ? kHour : 0);
          in_the_hour += std::abs(night[row++].second + delay) < kHour;
          return delay;
        });
        ASSERT_EQ(std::tuple(loaded.right, loaded.wrong, loaded.refused),
                  std::tuple(night.size() - in_the_hour, 0, in_the_hour))
            << form.step << ' ' << slow;
      }
    }
  }
}

TEST(RepeatedHour, AnIntervalThatIsCutShortLeavesTheOthersPlaced) {
  const Export form{900, 50, true, false};
  size_t row = 0;
  const Loaded loaded = load_with_another_time(form, [&] {
    ++row;
    return row % 100 == 1 && row < 300 ? row : 900;
  });
  EXPECT_EQ(loaded.right, form.night().size());
}

TEST(RepeatedHour, AnotherTimeThatSpringSkipsIsRefusedUnlessItIsTheChange) {
  const Loaded loaded = load(
      "meter,ts,truth,other\n1,2025-03-30 01:45,1743296400,2025-03-30 02:00:00\n"
      "2,2025-03-30 01:45,0,2025-03-30 02:30:00\n",
      200, true);
  EXPECT_EQ(std::tuple(loaded.right, loaded.refused), std::tuple(1, 1));
}

TEST(RepeatedHour, ADayThatEndsWithTheHourHasTwentyFiveHours) {
  const Loaded loaded = load(fmt::format("meter,ts,truth,other\n1,2025-10-24 03:00,{},2025-10-25 03:00\n"
                                         "1,2025-10-25 03:00,{},2025-10-26 03:00\n",
                                         kChange - 24 * kHour, kChange + kHour),
                             200, true);
  EXPECT_EQ(loaded.right, 2);
}

TEST(RepeatedHour, AnotherTimeThatKeepsNoDistanceIsRefused) {
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed): repeatable.
  const Export form{600, 50, true, false};
  const Loaded loaded = load_with_another_time(form, [&] { return 1 + random() % (2 * kHour); });
  EXPECT_EQ(loaded.wrong, 0);
  EXPECT_GT(loaded.refused, 0);
  EXPECT_EQ(loaded.right + loaded.refused, form.night().size());
}

TEST(RepeatedHour, AnOrderedExportLoadsWholeAndNeedNotEndForThat) {
  for (const Export& form : exports()) {
    const Loaded loaded = load(form.text(form.night()));
    EXPECT_EQ(loaded.before_the_end, form.night().size()) << form.text(form.night());
  }
}

TEST(RepeatedHour, NoRepeatedLineMovesAReading) {
  for (const Export& form : exports()) {
    const Night night = form.night();
    for (size_t row = 0; row < night.size(); ++row) {
      for (size_t at = row; at <= std::min(row + 5, night.size()); ++at) {
        Night rows = night;
        rows.insert(rows.begin() + static_cast<ptrdiff_t>(at), night[row]);
        ASSERT_NO_FATAL_FAILURE(expect_right_or_refused(form, rows));
      }
    }
  }
}

TEST(RepeatedHour, NoSwapMovesAReading) {
  for (const Export& form : exports()) {
    const Night night = form.night();
    for (size_t row = 0; row < night.size(); ++row) {
      for (size_t other = row + 1; other < std::min(row + 3, night.size()); ++other) {
        Night rows = night;
        std::swap(rows[row], rows[other]);
        // Two readings of a meter that show the same time can only be taken in the order that they come.
        const auto of_meter = [&](const Reading& a, const Reading& b) {
          return a.meter == b.meter && a.second - b.second == kHour;
        };
        const auto changed = std::span(rows).subspan(row, other - row + 1);
        if (of_meter(changed[0], changed[1]) || of_meter(changed[0], changed.back()) ||
            of_meter(changed[1], changed.back()))
          continue;
        ASSERT_NO_FATAL_FAILURE(expect_right_or_refused(form, rows));
      }
    }
  }
}

TEST(RepeatedHour, NoSplitMovesAReading) {
  for (const Export& form : exports()) {
    const Night night = form.night();
    for (auto cut = night.begin(); cut != night.end(); ++cut) {
      for (const Night& part : {Night(night.begin(), cut), Night(cut, night.end())}) {
        if (!has_lone_end(form, part)) ASSERT_NO_FATAL_FAILURE(expect_right_or_refused(form, part));
      }
    }
  }
}

TEST(RepeatedHour, NoSubsetMovesAReading) {
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed)
  for (const Export& form : exports()) {
    for (unsigned round = 0; round < 300; ++round) {
      Night rows = form.night();
      std::erase_if(rows, [&](const Reading&) { return random() % 10 <= round % 9; });
      if (!has_lone_end(form, rows)) ASSERT_NO_FATAL_FAILURE(expect_right_or_refused(form, rows));
    }
  }
}

TEST(RepeatedHour, APartWithARepeatedLineMovesNoQuarterHourlyReading) {
  const Export form{900, 1, false, false};
  const Night night = form.night();
  for (size_t begin = 0; begin < night.size(); ++begin) {
    for (size_t end = begin + 1; end <= night.size(); ++end) {
      for (size_t row = 0; row < end - begin; ++row) {
        Night rows(&night[begin], night.data() + end);
        rows.insert(rows.begin() + static_cast<ptrdiff_t>(row), night[begin + row]);
        ASSERT_NO_FATAL_FAILURE(expect_right_or_refused(form, rows));
      }
    }
  }
}

TEST(RepeatedHour, NoOtherOrderMovesAReading) {
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed)
  for (Export form : exports()) {
    form.meters = 200;
    form.has_interval_ends = false;
    Night rows = form.night();
    std::ranges::reverse(rows);
    ASSERT_NO_FATAL_FAILURE(expect_right_or_refused(form, rows));
    std::ranges::shuffle(rows, random);
    ASSERT_NO_FATAL_FAILURE(expect_right_or_refused(form, rows));
  }
}

TEST(RepeatedHour, NoPartWithTheNewestRowFirstMovesAReading) {
  for (const Export& form : exports()) {
    for (const int64_t phase : {int64_t{0}, form.step / 2}) {
      for (int64_t from = -2 * kHour; from <= kHour; from += form.step) {
        for (int64_t through = from; through <= 3 * kHour; through += form.step) {
          Night rows = form.night();
          std::erase_if(rows, [&](const Reading& row) { return row.second < from || row.second > through; });
          for (Reading& row : rows) row.second += phase;
          std::ranges::reverse(rows);
          // Rows that are all within the hour need not show which way they run.
          if ((from + phase >= -kHour && through + phase <= kHour) || has_lone_end(form, rows)) continue;
          ASSERT_NO_FATAL_FAILURE(expect_right_or_refused(form, rows));
        }
      }
    }
  }
}

TEST(RepeatedHour, AnExportThatComesTwiceLoadsWhole) {
  for (const Export& form : exports()) {
    const std::string text = form.text(form.night());
    EXPECT_EQ(load(text + text.substr(text.find('\n') + 1)).right, 2 * form.night().size()) << text;
  }
}

TEST(RepeatedHour, InTheOrderOfTimeOtherSeriesPlaceOneWithGaps) {
  for (const int64_t step : {900, 3600}) {
    const Export form{step, 6, true, false};
    Night rows = form.night();
    std::erase_if(rows, [](const Reading& row) {
      return (row.meter == 2 && row.second < 0) || (row.meter == 3 && row.second >= 0);
    });
    const Loaded loaded = load(form.text(rows));
    EXPECT_EQ(loaded.before_the_end, rows.size());
  }
  Night events;
  for (int event = -100; event < 100; ++event) events.push_back({event, event * 61});
  EXPECT_EQ(load(Export{}.text(events)).right, events.size());
}

TEST(RepeatedHour, ASeriesWithAGapOrAnUnevenClockProvesItself) {
  const Export form{900, 2, false, false};
  for (size_t gap = 0; gap < form.night().size(); ++gap) {
    Night rows = form.night();
    rows.erase(rows.begin() + static_cast<ptrdiff_t>(gap));
    EXPECT_EQ(load(form.text(rows)).right, rows.size()) << gap;
  }
  Night rows = form.night();
  for (size_t row = 0; row < rows.size(); ++row) rows[row].second += static_cast<int64_t>(row * 7 % 11);
  EXPECT_EQ(load(form.text(rows)).right, rows.size());
}

TEST(RepeatedHour, ManyMetersWaitInAFile) {
  const Export form{1800, 30'000, true, false};
  const Night rows = form.night();
  const Loaded loaded = load(form.text(rows), 1 << 20);
  EXPECT_EQ(loaded.right, rows.size());
  EXPECT_LT(loaded.memory_bytes, 5 << 20);
}

TEST(RepeatedHour, AnIdleMeterHasTheSameLinesInBothPasses) {
  std::string csv = "meter,ts,truth\n";
  for (const char* time :
       {"01:45", "02:00", "02:15", "02:30", "02:45", "02:00", "02:15", "02:30", "02:45", "03:00"})
    csv += fmt::format("1,2025-10-26 {},0\n", time);
  EXPECT_EQ(load(csv).refused, 0);
}

TEST(RepeatedHour, ItsEndIsClearIfTheClocksHaveGoneBackBeforeIt) {
  const Export file{900, 1, true, false};
  Night rows = file.night();
  rows.insert(std::ranges::find(rows, -1800, &Reading::second), {0, -1800});
  const Loaded loaded = load(file.text(rows));
  EXPECT_EQ(loaded.wrong, 0);
  EXPECT_EQ(loaded.refused, 9);
}

}  // namespace
}  // namespace millrace::format
