#include "grid/check/checker.h"

#include <gmock/gmock.h>

#include <cmath>

namespace millrace::grid {
namespace {

using partition::Outcome;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr int64_t kBegin = 500'000 * kHour;

// Plays a server that sums the load per district, in the plainest way.
class CheckerTest : public testing::Test {
 protected:
  void deliver(std::optional<size_t> refused = {}) {
    std::vector<Delivery> deliveries;
    for (int feed = 0; feed < workload_.options().feeds; ++feed) {
      for (FeedQueue queue(workload_, feed, kSecond); !queue.done();) queue.take_tick(deliveries);
    }
    std::vector<Outcome> outcomes;
    std::map<int64_t, std::map<int64_t, int64_t>> watts;
    for (const auto& [id, resent, corrects] : deliveries) {
      outcomes.push_back(refused == outcomes.size() ? Outcome::kLate : ledger_.expected(id));
      const Record record = workload_.record(id);
      if (resent || outcomes.back() != Outcome::kSaved || record[kLoad] == kNull) continue;
      if (record[kTs] < kBegin - kHour) continue;  // The subscriber began long after its windows.
      const int64_t first_end = (record[kTs] / kSlide + 1) * kSlide;
      for (int64_t end = first_end; end <= std::min(first_end + 2 * kSlide, workload_.options().end);
           end += kSlide) {
        watts[end][record[kDistrict]] += record[kLoad];
      }
    }
    ledger_.report(deliveries, outcomes);
    for (const auto& [end, districts] : watts) {
      for (const auto& [district, sum] : districts) {
        finals_.by_end[end].keys.push_back(extend_key(0, district));
        finals_.by_end[end].values.push_back(static_cast<double>(sum) / 1000);
      }
    }
  }

  std::vector<std::string> check() {
    Findings wrong;
    verdict_ =
        check_answers(workload_, ledger_, std::array{&std::as_const(finals_)}, consultations_, wrong, wrong);
    return wrong.first();
  }

  static constexpr int64_t kSlide = 10 * kSecond;
  const Workload workload_{{.meters = 20'000, .begin = kBegin, .end = kBegin + 90 * kSecond}};
  Findings surprises_;
  Ledger ledger_{workload_, surprises_};
  Finals finals_{"v",
                 {.filters = {{.term = {kLoad}, .least = 0}},
                  .keys = {{kDistrict}},
                  .aggregates = {{Aggregate::kSum, kLoad}},
                  .slide = kSlide,
                  .size = 3 * kSlide}};
  std::vector<Consultation> consultations_;
  Verdict verdict_;
};

TEST_F(CheckerTest, AcceptsRightAnswers) {
  deliver();
  EXPECT_THAT(check(), ElementsAre());
  EXPECT_EQ(verdict_.windows_checked, 10);
  EXPECT_EQ(surprises_.count(), 0);
}

TEST_F(CheckerTest, SkipsOnlyAWindowBeforeRestateWithinThatWasSaidToHaveChanged) {
  deliver();
  finals_.by_end[kBegin + kMinute].values[7] += 1;
  finals_.changed = {kBegin + kMinute};
  finals_.restate_within_slides = 4;
  EXPECT_EQ(check().size(), 1);
  finals_.restate_within_slides = 2;
  finals_.changed = {kBegin + kMinute + kSlide};
  EXPECT_EQ(check().size(), 1);
  finals_.changed = {kBegin + kMinute};
  EXPECT_THAT(check(), ElementsAre());
  EXPECT_EQ(verdict_.windows_checked, 9);
}

TEST(LateReadings, ComeInTheirShareAndWithinTheirBound) {
  const Workload workload(
      {.meters = 100'000, .feeds = 1, .late_percent = 2, .late_seconds = 600, .end = kHour});
  std::vector<int64_t> delays;
  for (const ReadingId id : workload.due_between(0, 0, kReportPeriod)) {
    const int64_t behind = workload.sendings(id).first - id.due - workload.options().lateness;
    if (behind >= 0) delays.push_back(behind / kSecond);
  }
  EXPECT_NEAR(delays.size(), 2'000, 200);
  EXPECT_THAT(std::ranges::max(delays), testing::AllOf(testing::Gt(590), testing::Lt(600)));
}

TEST_F(CheckerTest, FindsOneWattTooMany) {
  deliver();
  finals_.by_end[kBegin + kMinute].values[7] += 0.001;
  EXPECT_THAT(check(), ElementsAre(HasSubstr("should be")));
}

TEST_F(CheckerTest, FindsAMissingRowAMissingFinalAndAStray) {
  deliver();
  finals_.by_end[kBegin + kSlide].keys.pop_back();
  finals_.by_end.erase(kBegin + kMinute);
  finals_.by_end[kBegin + kHour] = {};
  EXPECT_THAT(check(), ElementsAre(HasSubstr("are missing"), HasSubstr("no final came"),
                                   HasSubstr("should have none")));
}

TEST_F(CheckerTest, FindsAMissingFinalOutsideTheSample) {
  deliver();
  finals_.sample_every = 1'000'003;
  finals_.by_end.erase(kBegin + kMinute);
  EXPECT_THAT(check(), ElementsAre(HasSubstr("no final came")));
}

TEST_F(CheckerTest, ShowsAWrongRowAfterManyMissingFinalsAndSaysWhichWindowLackedAFeed) {
  deliver();
  const Finals silent{"silent", finals_.query};
  finals_.by_end[kBegin + 8 * kSlide].values[7] -= 1;
  finals_.missing_feeds[kBegin + 8 * kSlide] = R"(["head_end_0"])";
  finals_.by_end[kBegin + 9 * kSlide].values[7] += 1;
  Findings wrong;
  check_answers(workload_, ledger_, std::array{&silent, &silent, &silent}, {}, wrong, wrong);
  check_answers(workload_, ledger_, std::array{&std::as_const(finals_)}, {}, wrong, wrong);

  EXPECT_EQ(wrong.count(), 32);
  const std::vector<std::string> kept = wrong.first();
  ASSERT_EQ(kept.size(), 12);
  EXPECT_THAT(kept[10], HasSubstr(R"(: it closed without the feeds ["head_end_0"], so group)"));
  EXPECT_THAT(kept[11], HasSubstr("Z: group"));
}

TEST_F(CheckerTest, HoldsAnAnalystsAnswerBetweenWhatWasAcknowledgedAndWhatWasSent) {
  deliver();
  const auto told = [&](double records) {
    consultations_ = {{{"count", {.aggregates = {{Aggregate::kRows}}}},
                       {{0}, {records}},
                       kBegin + 40 * kSecond,
                       kBegin + 50 * kSecond}};
    return check();
  };
  EXPECT_THAT(told(45'000), ElementsAre());
  EXPECT_THAT(told(35'000), ElementsAre(HasSubstr("should be between")));
  EXPECT_THAT(told(55'000), ElementsAre(HasSubstr("should be between")));
}

TEST(Totals, FilterAndDistinctApplyToOneAggregateEach) {
  std::vector<Chunk> chunks(1);
  for (const Record& record : {Record{1, 1, 0, 7, 0, 0, 0, 2000, 2300, 0},
                               {2, 11, 0, 7, 0, 0, 0, 3000, kNull, 0},
                               {3, 12, 0, 8, 0, 0, 0, 4000, 2100, 0},
                               {4, 13, 0, 8, 0, 0, 1, 5000, 2300, 0}}) {
    for (size_t column = 0; column < record.size(); ++column) chunks[0][0][column].push_back(record[column]);
  }
  const Filter unusual{.term = {kVoltage}, .least = 2250, .greatest = 2350, .is_negated = true};
  const Query query{
      .keys = {{.column = kTariff}},
      .aggregates = {{Aggregate::kRows}, {Aggregate::kDistinct, kFeeder}, {Aggregate::kSum, kLoad, unusual}},
      .having = Having{true, 1},
      .slide = 10,
      .size = 20};
  Totals totals(query);
  totals.add(chunks);
  EXPECT_THAT(totals.answer(query, 0, 20).values, ElementsAre(3, 2, 4));
}

TEST_F(CheckerTest, FollowsAnUnexpectedOutcomeAndReportsIt) {
  deliver(0);
  EXPECT_THAT(check(), ElementsAre());
  EXPECT_THAT(surprises_.first(), ElementsAre(HasSubstr("is late and should be saved")));
}

}  // namespace
}  // namespace millrace::grid
