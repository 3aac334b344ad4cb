// The merger's decisions, and its sealed sets, without a cluster.
#include "window/merging/pull_planner.h"

#include <gmock/gmock.h>

namespace millrace::window {
namespace {

using Lane = PullPlanner::Lane;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Timestamp kStart = timestamp(0) + 1000h;

SharedPaneSet set_of(WindowSpec window) {
  return std::make_shared<PaneSet>(PaneSetDef{.table = 1, .windows = {std::move(window)}});
}

PackedPane pane(Duration begin, Duration end) { return {{kStart + begin, kStart + end}, 1}; }

class Decisions : public testing::Test {
 protected:
  PullPlanner::Moment moment() const { return {now, clock, {}}; }

  PaneSetId add(WindowSpec window, Timestamp sealed_through) {
    const SharedPaneSet set = set_of(std::move(window));
    merger.add(set);
    merger.restore(set->id, {{.range = {sealed_through - 1h, sealed_through}}}, moment());
    return set->id;
  }

  std::map<Lane, PullPlanner::Round> step() {
    std::map<Lane, PullPlanner::Round> rounds;
    for (PullPlanner::Round& round : merger.step(moment()).rounds)
      rounds.emplace(round.lane, std::move(round));
    return rounds;
  }

  std::vector<Edit> answer(const PullPlanner::Round& round, const PanesFound& found) {
    std::vector<Edit> edits =
        merger.absorb(round, Pulled{std::vector(round.pull.sets.size(), found)}, moment());
    merger.end(round, moment());
    return edits;
  }

  Instant now = Instant() + 1h;
  partition::ClockReading clock{.version = 1, .marks = {.watermark = kStart, .sealing = true}};
  PullPlanner merger{1, {}};
};

TEST_F(Decisions, OneRoundSealsAllLiveSetsAndWaitsForNeitherARefreshNorABacklog) {
  add({10s, 10s}, kStart);
  add({1min, 10s}, kStart);
  add({1h, 10s}, kStart - 5min);
  const auto first = step();
  EXPECT_TRUE(first.contains(Lane::kRevisions) && first.contains(Lane::kBacklog));
  clock.marks.watermark = kStart + 12s;
  const auto rounds = step();
  ASSERT_EQ(rounds.size(), 1);
  const Pull& pull = rounds.at(Lane::kFinals).pull;
  ASSERT_EQ(pull.sets.size(), 2);
  EXPECT_EQ(pull.sets[0].range, (TimeRange{kStart, kStart + 10s}));
  EXPECT_EQ(pull.terms.level.sealed_through, kStart + 10s);

  // However long the leaders take, nothing more is asked of them.
  now += 1h;
  clock.marks.watermark = kStart + 1min;
  EXPECT_THAT(step(), IsEmpty());
}

TEST_F(Decisions, ARefreshLeavesTheRangeUnderSealToTheSeal) {
  add({10s, 10s}, kStart);
  answer(step().at(Lane::kRevisions), {.panes = {pane(0s, 10s)}, .receipts = {{0, 7, 1}}});
  now += 20s;
  const PullPlanner::Round refresh = step().at(Lane::kRevisions);
  clock.marks.watermark = kStart + 10s;
  const PullPlanner::Round seal = step().at(Lane::kFinals);
  EXPECT_EQ(seal.pull.sets[0].receipts.at(0).parts, 1);

  const Edit opened = answer(refresh, {{pane(0s, 10s), pane(10s, 20s)}, 1, {{0, 7, 3}}}).at(0);
  ASSERT_EQ(opened.added.size(), 1);
  EXPECT_EQ(opened.added[0].range.begin, kStart + 10s);
  const Edit sealed = answer(seal, {{pane(0s, 10s)}, 1}).at(0);
  EXPECT_EQ(sealed.dropped_from, kEndOfTime);
  EXPECT_EQ(sealed.sealed.end, kStart + 10s);
}

TEST_F(Decisions, AnAnswerThatHonoursNoReceiptReplacesTheOpenPanesAndVoidsARefreshUnderWay) {
  add({10s, 10s}, kStart);
  answer(step().at(Lane::kRevisions), {.panes = {pane(0s, 10s)}, .receipts = {{0, 7, 1}}});
  now += 20s;
  clock.marks.watermark = kStart + 10s;
  const auto rounds = step();
  EXPECT_EQ(answer(rounds.at(Lane::kFinals), {{pane(0s, 10s)}}).at(0).dropped_from, kStart);
  EXPECT_THAT(answer(rounds.at(Lane::kRevisions), {{pane(10s, 20s)}, 1, {{0, 7, 2}}}), IsEmpty());
}

TEST_F(Decisions, ASetWhoseFinalsLagIsRefreshedOnlyForAReader) {
  const PaneSetId set = add({10s, 10s}, kStart);
  clock.marks.watermark = kStart + 40s;
  EXPECT_FALSE(step().contains(Lane::kRevisions));
  merger.ask_for_refresh(set, merger.last_round());
  EXPECT_TRUE(step().contains(Lane::kRevisions));
}

TEST_F(Decisions, ItLeapsOnlyOverWindowsThatNobodyWaitsFor) {
  const PaneSetId followed = add({10s, 10s}, kStart);
  const PaneSetId other = add({20s, 10s}, kStart);
  merger.set_demand(followed, {.finals_after = kStart});
  clock.marks.watermark = kStart + 1h;
  const PullPlanner::Effects effects = merger.step(moment());
  ASSERT_EQ(effects.edits.size(), 1);
  EXPECT_EQ(effects.edits[0].set, other);
  EXPECT_GT(effects.edits[0].sealed.end, kStart + 58min);
  EXPECT_EQ(effects.rounds.at(0).pull.sets.at(0).range, (TimeRange{kStart, kStart + 1min}));
}

TEST_F(Decisions, NoSealWaitsForARestatement) {
  add({1min, 10s}, kStart);
  clock.marks.watermark = kStart + 10s;
  clock.marks.restatements.issued = 1;
  EXPECT_TRUE(step().contains(Lane::kFinals));
}

TEST_F(Decisions, NothingIsSealedWhileALossIsUnfinished) {
  add({1min, 10s}, kStart);
  clock.marks.watermark = kStart + 10s;
  clock.marks.restatements = {.issued = 1, .losses = {{.number = 1}}};
  EXPECT_FALSE(step().contains(Lane::kFinals));
}

TEST_F(Decisions, NoSealWaitsForThatOfASlowSet) {
  const PaneSetId slow = add({10s, 10s}, kStart - 10s);
  const PaneSetId quick = add({1min, 10s}, kStart);
  answer(step().at(Lane::kFinals), {.is_too_much = true, .is_slow = true});
  const Pull apart = step().at(Lane::kFinals).pull;
  EXPECT_TRUE(apart.terms.is_apart);
  EXPECT_EQ(apart.sets.at(0).set->id, slow);
  clock.marks.watermark = kStart + 10s;
  const Pull others = step().at(Lane::kFinals).pull;
  ASSERT_EQ(others.sets.size(), 1);
  EXPECT_EQ(others.sets[0].set->id, quick);
}

// The answer of leaders whose first partition has had so many changes.
PanesFound with_changes(uint64_t count, std::vector<PackedPane> deltas, TimeRanges marked = {}) {
  return {.changes = {.deltas = std::move(deltas), .marked = std::move(marked), .positions = {{0, {count}}}}};
}

TEST_F(Decisions, ARestatementPullsOnlyTheChangesAfterThoseHeld) {
  add({1min, 10s}, kStart);
  answer(step().at(Lane::kRevisions), {.panes = {pane(0s, 10s)}, .receipts = {{0, 7, 1}}});
  clock.marks.restatements = {.issued = 1, .done = 1};
  const PullPlanner::Round first = step().at(Lane::kFinals);
  EXPECT_TRUE(is_empty(first.pull.sets.at(0).range));
  const Edit edit = answer(first, with_changes(3, {pane(-20s, -10s)})).at(0);
  EXPECT_EQ(edit.deltas.size(), 1);
  EXPECT_EQ(edit.dropped_from, kEndOfTime);
  EXPECT_EQ(edit.status.changes.restated, 1);
  EXPECT_THAT(step(), IsEmpty());

  clock.marks.watermark = kStart + 10s;
  const Pull::Set next = step().at(Lane::kFinals).pull.sets.at(0);
  EXPECT_EQ(next.held.positions.at(0).count, 3);
  EXPECT_EQ(next.receipts.size(), 1);
}

TEST_F(Decisions, OpenPanesAgreeByTheirCorrectionsWhicheverCacheEntriesHadThem) {
  add({1min, 10s}, kStart);
  const auto digest_of = [&](std::vector<Receipt> receipts) {
    now += 20s;
    return answer(step().at(Lane::kRevisions), {.receipts = std::move(receipts)}).at(0).open_series;
  };
  const uint64_t from_two_entries = digest_of({{0, 7, 1, {}, 40}, {1, 8, 1, {}, 2}});
  EXPECT_EQ(digest_of({{0, 9, 1, {}, 42}}), from_two_entries);
  EXPECT_NE(digest_of({{0, 9, 1, {}, 43}}), from_two_entries);
}

TEST_F(Decisions, ARevisionClaimsAnErasureOnlyOnceTheSealedPanesHaveIt) {
  merger.set_demand(add({1min, 10s}, kStart), {.revise_at = now + 1h});
  clock.marks.restatements = {.issued = 1, .done = 1, .last_erasure = 1};
  const auto rounds = step();
  EXPECT_EQ(answer(rounds.at(Lane::kRevisions), {}).at(0).last_erasure, 0);
  TimeRanges marked;
  marked.add(TimeRange{kStart - 10s, kStart});
  answer(rounds.at(Lane::kFinals), with_changes(1, {}, marked));
  now += 1s;
  const auto rereading = step();
  EXPECT_FALSE(rereading.contains(Lane::kRevisions));
  answer(rereading.at(Lane::kBacklog), with_changes(1, {}));
  EXPECT_EQ(answer(step().at(Lane::kRevisions), {}).at(0).last_erasure, 1);
}

TEST_F(Decisions, ARevisionClaimsNoErasureWhileOlderOpenPanesAreBeingSealed) {
  merger.set_demand(add({1min, 10s}, kStart), {.revise_at = now + 1h});
  clock.marks.restatements = {.issued = 1, .done = 1, .last_erasure = 1};
  const auto rounds = step();
  answer(rounds.at(Lane::kFinals), {});
  clock.marks.watermark = kStart + 10s;
  const PullPlanner::Round seal = step().at(Lane::kFinals);
  EXPECT_EQ(answer(rounds.at(Lane::kRevisions), {}).at(0).last_erasure, 0);
  answer(seal, {});
  now += 1s;
  EXPECT_EQ(answer(step().at(Lane::kRevisions), {}).at(0).last_erasure, 1);
}

TEST_F(Decisions, ManySetsTakeInRestatementsTogetherUnlessAReaderWaits) {
  const PaneSetId read = add({10s, 10s}, kStart);
  for (int slides = 2; slides <= 300; ++slides) add({slides * 10s, 10s}, kStart);
  const auto restate = [&](uint32_t number) {
    clock.marks.restatements = {.issued = number, .done = number};
    const auto rounds = step();
    return rounds.contains(Lane::kFinals) ? answer(rounds.at(Lane::kFinals), {}).size() : 0;
  };
  EXPECT_EQ(restate(1), 300);
  now += 2s;
  EXPECT_EQ(restate(2), 0);
  EXPECT_EQ(merger.step(moment()).wake_at, now + 1s);
  merger.ask_for_restatement(read);
  EXPECT_EQ(restate(2), 1);
  now += 1s;
  EXPECT_EQ(restate(2), 299);
}

TEST_F(Decisions, OnlyStaleStretchesThatFinalsNeedAreReadAgainAndNoOtherSetWaits) {
  const PaneSetId longer = add({1min, 10s}, kStart);
  const PaneSetId shorter = add({10s, 10s}, kStart);
  clock.marks.watermark = kStart + 10s;
  const TimeRanges marked{{{kStart - 10min, kStart - 9min}, {kStart - 30s, kStart - 20s}}};
  for (const Edit& edit : answer(step().at(Lane::kFinals), with_changes(1, {}, marked))) {
    EXPECT_EQ(edit.status.awaits_rereading, edit.set == longer);
    EXPECT_EQ(edit.sealed.begin, edit.set == longer ? kStart - 9min : kStart - 20s);
  }
  clock.marks.watermark = kStart + 20s;
  const auto rounds = step();
  EXPECT_EQ(rounds.at(Lane::kFinals).pull.sets.at(0).set->id, shorter);
  EXPECT_THAT(rounds.at(Lane::kBacklog).pull.sets.at(0).held.stale.list, ElementsAre(marked.list[1]));
}

TEST_F(Decisions, ALoadOfHistoryThatGoesOnDoesNotHoldUpFinalsForGood) {
  add({1min, 10s}, kStart);
  clock.marks.watermark = kStart + 10s;
  answer(step().at(Lane::kFinals), with_changes(1, {}, {{{kStart - 30s, kStart - 20s}}}));
  const Edit edit =
      answer(step().at(Lane::kBacklog), with_changes(2, {}, {{{kStart - 20s, kStart - 10s}}})).at(0);
  EXPECT_FALSE(edit.status.awaits_rereading);
  EXPECT_THAT(edit.status.changes.stale.list, ElementsAre(TimeRange{kStart - 20s, kStart - 10s}));
}

TEST_F(Decisions, PanesThatCountAnExpiredRecordGoEvenIfNothingElseHappens) {
  add({1min, 10s}, kStart);
  EXPECT_FALSE(step().contains(Lane::kFinals));
  clock.marks.cutoff = kStart - 25min + 1s;
  const Edit edit = answer(step().at(Lane::kFinals), {}).at(0);
  EXPECT_EQ(edit.sealed, (TimeRange{kStart - 25min + 10s, kStart}));
  EXPECT_FALSE(step().contains(Lane::kFinals));
}

TEST_F(Decisions, ACutoffThatOnlyThePartitionsKnowDropsPanesToo) {
  add({1min, 10s}, kStart);
  clock.marks.restatements = {.issued = 1, .done = 1};
  Pulled pulled{std::vector<PanesFound>(1)};
  pulled.cutoff = kStart - 25min + 1s;
  const Edit edit = merger.absorb(step().at(Lane::kFinals), pulled, moment()).at(0);
  EXPECT_EQ(edit.sealed.begin, kStart - 25min + 10s);
}

TEST(SealedPanes, DropThoseThatCountAnExpiredRecord) {
  SealedPanes follower(set_of({1min, 10s}));
  PaneCopy copy{
      {.range = {kStart, kStart + 30s}}, {1, 2, 3}, {pane(0s, 10s), pane(10s, 20s), pane(20s, 30s)}};
  for (PaneId id = 1; PackedPane& one : copy.panes) one.id = id++;
  follower.absorb(std::move(copy));
  follower.drop_expired(kStart + 11s);
  EXPECT_THAT(follower.had().ids, ElementsAre(3));
  EXPECT_EQ(follower.state().range, (TimeRange{kStart + 20s, kStart + 30s}));
}

PaneCopy copy_of(Duration through, const std::vector<PaneId>& ids) {
  PaneCopy copy{{.range = {kStart, kStart + through}}, ids};
  for (const PaneId id : ids) copy.panes.push_back({.id = id});
  return copy;
}

TEST(SealedPanes, CopyOnlyWhatIsLackingAndChangeOnlyOnceTheyHaveItAll) {
  const SharedPaneSet set = set_of({1h, 1h});
  SealedPanes follower(set);
  SealedPanes merger(set);
  follower.absorb(copy_of(30s, {1, 2, 3}));
  merger.absorb(copy_of(40s, {1, 3, 4, 5}));
  for (const Duration through : {30s, 40s}) {
    PaneCopy copy = merger.copy_without(follower.had().ids, 0);
    EXPECT_EQ(copy.panes.size(), 1);
    follower.absorb(std::move(copy));
    EXPECT_EQ(follower.reach().through, kStart + through);
  }
  EXPECT_THAT(follower.had().ids, ElementsAre(1, 3, 4, 5));
}

}  // namespace
}  // namespace millrace::window
