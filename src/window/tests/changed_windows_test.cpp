// Which windows each kind of change reaches, for subscribers and for savers.
#include "window/definition/changed_windows.h"

#include <gmock/gmock.h>

#include "window/definition/view.h"
#include "window/export/source_hold.h"
#include "window/export/unheard_changes.h"
#include "window/tests/model.h"

namespace millrace::window {
namespace {

using partition::Change;
using testing::ElementsAre;
using testing::IsEmpty;
using enum ChangedWindows::Cause;

constexpr uint32_t kDimension = 77;

Timestamp at(int seconds) { return timestamp(0) + 1000h + std::chrono::seconds(seconds); }

// The windows last 10 s, and are closed through second 100.
class Changed : public testing::Test {
 protected:
  Changed() {
    catalog::put(state_.tables, table_);
    marks_.restatements.issued = marks_.restatements.done = 9;
  }

  // A stacked view that is by the key groups by its source's first column, which is the meter.
  SharedView add(std::vector<std::string> keys, const SharedView& source = nullptr,
                 std::vector<uint32_t> joins = {}) {
    const uint32_t id = 100 + state_.views.size();
    const auto def = std::make_shared<catalog::ViewDef>(
        ModelView{.window = {10s, 10s}, .keys = std::move(keys)}.def(std::to_string(id), table_.id));
    def->id = id;
    def->source = source ? source->def->id : 0;
    def->dimensions = std::move(joins);
    state_.views.put(def->name, def);
    partition::TableDef saved{.id = id + 100, .name = def->name + " saved"};
    saved.rollup = {.view = id};
    catalog::put(state_.tables, saved);
    return std::make_shared<View>(def, parse_plan(def->plan), table_);
  }

  static void note(partition::ChangeHistory& history, uint32_t number, Change change) {
    history.add(number, {&change, 1}, partition::RestatementLog::kLimits);
  }

  // In seconds, through second 120.
  std::vector<int> ends(const SharedView& view, ChangeSpan span, Copy copy, int causes = kAnyCause) const {
    const EndSet all = changed_windows(state_, *view, marks_, span, copy).ends(causes);
    std::vector<int> found;
    for (int end = 10; end <= 120; end += 10) {
      if (all.contains(at(end))) found.push_back(end);
    }
    return found;
  }

  partition::TableDef table_ = readings_table();
  catalog::State state_;
  partition::ClockState marks_{.watermark = at(100), .sealing = true};
  partition::RestatementLog& log_ = marks_.restatements;
};

TEST_F(Changed, ByTheRecordsOfTheSpanAndByThoseThatArePending) {
  const SharedView view = add({"district"});
  for (const int number : {1, 2, 3})
    note(log_.changes, number, {{at(10 * number), at(10 * number + 1)}, at(100)});
  const Change pending{{at(75), at(76)}, at(100)};
  EXPECT_THAT(ends(view, {1, 2}, Copy::kSent), ElementsAre(30));
  EXPECT_THAT(ends(view, {.after = 2, .pending = {&pending, 1}}, Copy::kSaved, kLogged), ElementsAre(40, 80));
}

TEST_F(Changed, ByADimensionOnlyIfTheViewJoinsIt) {
  note(log_.changes, 1, {.times = {at(5), at(25)}, .seal = at(100), .dimension = kDimension});
  EXPECT_THAT(ends(add({"district"}), {}, Copy::kSaved), IsEmpty());
  const SharedView joining = add({"district"}, nullptr, {kDimension});
  EXPECT_THAT(ends(joining, {}, Copy::kSaved), ElementsAre(10, 20, 30));
  EXPECT_TRUE(is_restated({at(0), at(10)}, marks_, Dependencies::of(*joining)));
  EXPECT_FALSE(is_restated({at(0), at(10)}, marks_, {}));
}

TEST_F(Changed, WhileOpenOnlyForTheSavedCopyOfAStackedView) {
  const SharedView source = add({"meter"});
  const SharedView total = add({}, source);
  note(log_.changes, 1, {{at(51), at(52)}, at(55)});
  EXPECT_THAT(ends(source, {}, Copy::kSaved), IsEmpty());
  EXPECT_THAT(ends(total, {}, Copy::kSent), IsEmpty());
  EXPECT_THAT(ends(total, {}, Copy::kSaved, kLogged), ElementsAre(60));
  marks_.cutoff = at(53);
  EXPECT_THAT(ends(total, {}, Copy::kSaved, kUnlogged), ElementsAre(60));
}

TEST_F(Changed, ByAnErasureOfSavedRowsInEveryViewThatShowsThem) {
  const SharedView by_key = add({"meter"});
  const SharedView total = add({}, by_key);
  marks_.cutoff = at(50);
  note(log_.erased_windows, 1, {{at(0), at(25)}, at(100)});
  note(log_.cut_windows, 1, {{at(24), at(25)}, at(100)});
  EXPECT_THAT(ends(by_key, {}, Copy::kSent), ElementsAre(10, 20, 30));
  EXPECT_THAT(ends(by_key, {}, Copy::kSaved), ElementsAre(30));
  for (const Copy copy : {Copy::kSent, Copy::kSaved}) {
    EXPECT_THAT(ends(total, {}, copy, kSavedRows), ElementsAre(10, 20, 30));
    EXPECT_THAT(ends(total, {1}, copy), IsEmpty());
    EXPECT_THAT(ends(add({"district"}), {}, copy), IsEmpty());
  }
}

TEST_F(Changed, ByALossInAllSavedWindowsThatHaveTheirRecords) {
  const SharedView view = add({"district"});
  marks_.cutoff = at(80);
  log_.losses = {{.number = 5, .watermark = at(90), .from = at(85)}};
  EXPECT_THAT(ends(view, {4}, Copy::kSaved, kLoss), ElementsAre(90, 100, 110, 120));
  EXPECT_THAT(ends(view, {5}, Copy::kSaved), IsEmpty());
  EXPECT_EQ(changed_windows(state_, *view, marks_, {4}, Copy::kSent).reopened_after, at(90));
  EXPECT_FALSE(changed_windows(state_, *view, marks_, {0, 4}, Copy::kSent).reopened_after);
}

TEST_F(Changed, ByANewMeaningWithoutAnyLoggedRows) {
  note(log_.changes, 3, {{.begin = at(80)}, at(100)});
  log_.last_unlogged = 3;
  EXPECT_THAT(ends(add({"district"}), {2}, Copy::kSaved, kUnlogged), ElementsAre(90, 100));
}

TEST_F(Changed, ASourceHasHadAnErasureFollowedOnceEveryRollupOnItHasSavedThat) {
  const SharedView by_key = add({"meter"});
  const SharedView total = add({}, by_key);
  log_.done = 3;
  const SourceHold needs(state_, by_key->def->id);
  EXPECT_EQ(needs.restated(marks_), 0) << "the clock has yet to hear of the total";
  marks_.rollups.follow({{.view = total->def->id, .saved_in = 7, .needs_records = false}}, kBeginningOfTime);
  marks_.rollups.note_saved(7, {2, at(100)}, at(0));
  EXPECT_EQ(needs.restated(marks_), 2);
  EXPECT_EQ(SourceHold(state_, total->def->id).restated(marks_), 3);
}

TEST_F(Changed, SubscribersReadATotalAgainIfItsSourceExpiredBeforeItSavedAnErasure) {
  const SharedView total = add({}, add({"meter"}));
  marks_.cutoff = at(90);
  note(log_.erased_windows, 1, {{at(0), at(90)}, at(100)});
  EXPECT_EQ(find_unheard_changes(state_, *total, marks_, 0, at(10), at(25)), (TimeRange{at(10), at(30)}));
  EXPECT_FALSE(find_unheard_changes(state_, *total, marks_, 0, at(25), at(25)));
  EXPECT_FALSE(find_unheard_changes(state_, *total, marks_, 1, at(10), at(25)));
  EXPECT_EQ(find_unheard_changes(state_, *total, marks_, 0, std::nullopt, at(0)), (TimeRange{at(0), at(90)}));

  note(log_.cut_windows, 2, {{at(10), at(30)}, at(100)});
  EXPECT_THAT(ends(total, {1}, Copy::kSent), ElementsAre(20, 30));
  EXPECT_THAT(ends(total, {1}, Copy::kSaved), IsEmpty());
}

TEST_F(Changed, SubscribersReadATotalAgainIfAFoldedHistoryHadItComputedOnceMore) {
  const SharedView total = add({}, add({"meter"}));
  marks_.cutoff = at(90);
  note(log_.erased_windows, 1, {{at(0), at(50)}, at(100)});
  log_.changes.entries = {{.first = 2, .last = 6, .changes = {{{at(40), at(95)}, at(100)}}}};
  EXPECT_EQ(find_unheard_changes(state_, *total, marks_, 4, at(0), at(0)), (TimeRange{at(40), at(90)}));
  EXPECT_FALSE(find_unheard_changes(state_, *total, marks_, 6, at(0), at(0)));
  note(log_.erased_windows, 7, {{at(0), at(90)}, at(100)});
  EXPECT_FALSE(find_unheard_changes(state_, *total, marks_, 4, at(0), at(0)));
}

}  // namespace
}  // namespace millrace::window
