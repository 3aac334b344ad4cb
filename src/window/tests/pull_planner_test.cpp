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
  PullPlanner::Moment moment() const { return {now, clock, {}, {read_mark, read_mark}}; }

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

  // From one partition, whose log has reached `index`.
  std::vector<Edit> answer(const PullPlanner::Round& round, PanesFound found = {}, uint64_t index = 1) {
    found.open.partitions = 1;
    const Pulled pulled{
        .sets = std::vector(round.pull.sets.size(), found), .partitions = 1, .cut = {{0, {.index = index}}}};
    std::vector<Edit> edits = merger.absorb(round, pulled, moment());
    merger.end(round, moment());
    return edits;
  }

  // A live set that has had its first refresh, and has read 10 s ahead of the seal.
  PaneSetId add_with_slice(WindowSpec window, const PanesFound& slice = {}) {
    const PaneSetId id = add(std::move(window), kStart);
    answer(step().at(Lane::kRevisions));
    read_mark = kStart + 10s;
    clock.event_time = kStart + 11s;
    answer(step().at(Lane::kSlices), slice, 5);
    return id;
  }

  Instant now = Instant() + 1h;
  partition::ClockReading clock{.version = 1, .marks = {.watermark = kStart, .sealing = true}};
  Timestamp read_mark = kBeginningOfTime;
  PullPlanner merger{1, {}};
};

TEST_F(Decisions, OneRoundSealsAllLiveSetsAndWaitsForNeitherARefreshNorABacklog) {
  add({10s, 10s}, kStart);
  add({1min, 10s}, kStart);
  add({1h, 10s}, kStart - 5min);
  const auto first = step();
  EXPECT_TRUE(first.contains(Lane::kRevisions) && first.contains(Lane::kResumed));
  clock.marks.watermark = kStart + 12s;
  now += 200ms;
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

TEST_F(Decisions, ASealOfTimeThatHasBeenReadAsksOnlyForDeltasAndWaitsForNoSlice) {
  add_with_slice({10s, 10s});
  read_mark = kStart + 15s;
  clock.marks.watermark = kStart + 10s;
  const auto rounds = step();
  EXPECT_EQ(rounds.at(Lane::kSlices).pull.sets.at(0).open->slice, (TimeRange{kStart + 10s, kStart + 15s}));
  const Pull& seal = rounds.at(Lane::kFinals).pull;
  EXPECT_TRUE(is_empty(seal.sets.at(0).range));
  EXPECT_EQ(seal.terms.level.sealed_through, kStart + 10s);
  EXPECT_EQ(seal.sets[0].open->held.at(0).cut.at(0).index, 5);

  // The slice comes first, and keeps its own cut, since that seal has no delta for it.
  answer(rounds.at(Lane::kSlices), {}, 7);
  EXPECT_EQ(answer(rounds.at(Lane::kFinals), {}, 9).at(0).sealed.end, kStart + 10s);
  now += 20s;
  const PullPlanner::Round refresh = step().at(Lane::kRevisions);
  EXPECT_EQ(refresh.pull.sets.at(0).open->held.at(0).cut.at(0).index, 7);
  const OpenPanes current = answer(refresh, {}, 11).at(0).open.current;
  EXPECT_EQ(current.range, (TimeRange{kStart + 10s, kStart + 15s}));
  EXPECT_EQ(current.cut.at(0).index, 11);
}

TEST_F(Decisions, ASealWaitsForTheSliceThatHasItsTime) {
  add_with_slice({1s, 1s});
  read_mark = kStart + 15s;
  clock.marks.watermark = kStart + 11s;
  const auto rounds = step();
  EXPECT_EQ(answer(rounds.at(Lane::kFinals)).at(0).sealed.end, kStart + 10s);
  EXPECT_THAT(step(), IsEmpty());
  answer(rounds.at(Lane::kSlices));
  EXPECT_EQ(step().at(Lane::kFinals).pull.sets.at(0).range, (TimeRange{kStart + 11s, kStart + 11s}));
}

TEST_F(Decisions, OpenPanesThatNoDeltaCanMendAreDroppedAndReadAgainAndSealedOnesStay) {
  add_with_slice({1h, 1h});
  read_mark = kStart + 20s;
  answer(step().at(Lane::kSlices));
  read_mark = kStart + 25s;
  clock.marks.watermark = kStart + 20s;
  const auto rounds = step();
  const PanesFound found{.changes = {.deltas = {pane(0s, 10s), pane(10s, 20s)}},
                         .open = {.unknown_from = kStart + 13s}};
  const Edit edit = answer(rounds.at(Lane::kFinals), found).at(0);
  EXPECT_EQ(edit.sealed.end, kStart + 10s);
  EXPECT_EQ(edit.dropped, (TimeRange{.begin = kStart + 10s}));
  EXPECT_EQ(edit.deltas.size(), 1);
  EXPECT_TRUE(edit.status.changes.stale.empty());
  EXPECT_THAT(answer(rounds.at(Lane::kSlices), {.panes = {pane(20s, 25s)}}), IsEmpty());
  EXPECT_EQ(step().at(Lane::kFinals).pull.sets.at(0).range, (TimeRange{kStart + 10s, kStart + 20s}));
}

TEST_F(Decisions, AFinalTakesTheUpdateOverFromASlowRefreshWhoseDeltasThenDoNotCount) {
  merger.set_demand(add_with_slice({10s, 10s}), {.revise_at = now});
  const PullPlanner::Round refresh = step().at(Lane::kRevisions);
  clock.marks.watermark = kStart + 10s;
  EXPECT_THAT(step(), IsEmpty());
  now += 200ms;
  const PullPlanner::Round seal = step().at(Lane::kFinals);
  const PanesFound found{.changes = {.deltas = {pane(0s, 10s)}}, .open = {.tail = {pane(10s, 20s)}}};
  const Edit revised = answer(refresh, found).at(0);
  EXPECT_THAT(revised.deltas, IsEmpty());
  EXPECT_EQ(revised.added.size(), 1);
  EXPECT_EQ(answer(seal, {.changes = found.changes}).at(0).deltas.size(), 1);
}

TEST_F(Decisions, ATailGrowsUntilItIsRefusedOrASliceEndsInsideItsPanes) {
  merger.set_demand(add_with_slice({1min, 1min}), {.revise_at = now});
  const auto refresh = [&] { return step().at(Lane::kRevisions); };
  EXPECT_EQ(answer(refresh(), {}, 8).at(0).dropped, (TimeRange{.begin = kStart + 10s}));
  const PullPlanner::Round more = refresh();
  EXPECT_EQ(more.pull.sets.at(0).open->tail->after.at(0).index, 8);
  EXPECT_TRUE(is_empty(answer(more).at(0).dropped));

  const PullPlanner::Round overtaken = refresh();
  read_mark = kStart + 15s;
  EXPECT_EQ(answer(step().at(Lane::kSlices)).at(0).dropped, (TimeRange{.begin = kStart + 10s}));
  EXPECT_THAT(answer(overtaken, {.open = {.tail = {pane(10s, 1min)}}}).at(0).added, IsEmpty());

  answer(refresh());
  EXPECT_FALSE(answer(refresh(), {.open = {.is_tail_refused = true}}).at(0).revision);
  EXPECT_THAT(refresh().pull.sets.at(0).open->tail->after, IsEmpty());
}

TEST_F(Decisions, ABusyTableIsRevisedFromItsSlicesAloneForAsLongAsTheyKeepComing) {
  const PanesFound busy{.panes = {{{kStart, kStart + 10s}, 1'000'000}}};
  const PaneSetId set = add_with_slice({1min, 10s}, busy);
  const Instant due = now += 4s;
  merger.set_demand(set, {.revise_at = due});
  EXPECT_THAT(step(), IsEmpty());
  now += 1s;
  read_mark = kStart + 15s;
  answer(step().at(Lane::kSlices), busy);
  const PullPlanner::Round refresh = step().at(Lane::kRevisions);
  EXPECT_FALSE(refresh.pull.sets.at(0).open->tail);
  EXPECT_EQ(answer(refresh).at(0).revision->due_at, due);

  merger.set_demand(set, {.revise_at = now += 10s});
  EXPECT_TRUE(step().at(Lane::kRevisions).pull.sets.at(0).open->tail);
}

TEST_F(Decisions, ABusyTableIsRevisedWithTheDeltasOfItsLastSealUnlessRecordsHaveBeenCorrectedSince) {
  PanesFound busy{.panes = {{{kStart, kStart + 10s}, 1'000'000}}};
  const PaneSetId set = add_with_slice({1min, 5s}, busy);
  const auto revision_after_slice = [&] {
    *clock.marks.watermark += 5s;
    now += 4s;
    answer(step().at(Lane::kFinals));
    merger.set_demand(set, {.revise_at = now += 1s, .revise_every = 5s});
    read_mark += 5s;
    answer(step().at(Lane::kSlices), busy);
    const PullPlanner::Round round = step().at(Lane::kRevisions);
    EXPECT_TRUE(answer(round).at(0).revision);
    merger.set_demand(set, {});
    return round;
  };
  EXPECT_TRUE(revision_after_slice().is_local);
  busy.open.corrections = 1;
  EXPECT_FALSE(revision_after_slice().is_local);
}

TEST_F(Decisions, SlicesThatLagBringNoTailsAndOnlyEmptyProbes) {
  const PanesFound busy{.panes = {{{kStart, kStart + 10s}, 1'000'000}}};
  add({20s, 10s}, kStart);
  const PaneSetId set = add_with_slice({1min, 10s}, busy);
  read_mark = kStart + 15s;
  const PullPlanner::Round slice = step().at(Lane::kSlices);
  merger.set_demand(set, {.revise_at = now});
  answer(step().at(Lane::kRevisions));
  merger.set_demand(set, {.revise_at = now + 10s});
  now += 4s;
  const PullPlanner::Round probe = step().at(Lane::kRevisions);
  ASSERT_EQ(probe.pull.sets.size(), 1);
  EXPECT_THAT(probe.pull.sets[0].open->held, IsEmpty());
  EXPECT_FALSE(probe.is_local);
  answer(probe);

  now += 20s;
  clock.event_time = kStart + 35s;
  answer(slice, busy);
  for (const Pull::Set& asked : step().at(Lane::kRevisions).pull.sets) EXPECT_FALSE(asked.open->tail);
}

class BusySlices : public Decisions {
 protected:
  void SetUp() override { add_with_slice({1min, 10s}, busy); }

  std::vector<PullPlanner::Round> slices(size_t bytes_max = SIZE_MAX) {
    PullPlanner::Moment limited = moment();
    limited.slice_bytes_max = bytes_max;
    std::vector<PullPlanner::Round> rounds = merger.step(limited).rounds;
    std::erase_if(rounds, [](const PullPlanner::Round& round) { return round.lane != Lane::kSlices; });
    return rounds;
  }

  // The second in which each of those begins.
  static std::vector<int64_t> starts_of(std::span<const PullPlanner::Round> rounds) {
    std::vector<int64_t> starts;
    for (const PullPlanner::Round& round : rounds) {
      const TimeRange slice = round.pull.sets.at(0).open->slice;
      EXPECT_EQ(slice.end - slice.begin, kReadStep);
      starts.push_back((slice.begin - kStart) / 1s);
    }
    return starts;
  }

  const PanesFound busy{.panes = {{{kStart, kStart + 10s}, 1'000'000}}};
};

TEST_F(BusySlices, AreAskedForWithoutWaitingAndAddedInOrder) {
  read_mark = kStart + 15s;
  const PullPlanner::Round first = slices().at(0);
  read_mark = kStart + 25s;
  const auto later = slices();
  ASSERT_THAT(starts_of(later), ElementsAre(15, 20));
  EXPECT_FALSE(merger.is_early(first));
  EXPECT_TRUE(merger.is_early(later[0]));
  EXPECT_EQ(answer(first, busy).size(), 1);
  EXPECT_FALSE(merger.is_early(later[0]));
  EXPECT_TRUE(merger.is_early(later[1]));
}

TEST_F(BusySlices, AreAskedForAgainFromOneThatHasFailed) {
  read_mark = kStart + 25s;
  const auto rounds = slices();
  merger.absorb(rounds.at(1), Pulled{.is_consistent = false}, moment());
  merger.end(rounds[1], moment());
  EXPECT_FALSE(merger.is_early(rounds.at(2)));
  EXPECT_THAT(answer(rounds[2], busy), IsEmpty());
  now += 1s;
  EXPECT_THAT(starts_of(slices()), ElementsAre(15, 20));
}

TEST_F(BusySlices, AreNoMoreThanFitInMemory) {
  read_mark = kStart + 100s;
  EXPECT_EQ(slices(0).size(), 1);
  EXPECT_EQ(slices().size(), 7);
}

TEST_F(BusySlices, AreTheSameForAMergerThatTakesOverLateWhoseSealsReadNothing) {
  merger = PullPlanner(1, {});
  clock.marks.watermark = kStart + 40s;
  read_mark = kStart + 65s;
  const SharedPaneSet set = set_of({10s, 10s});
  merger.add(set);
  merger.restore(set->id, {{.range = {kStart - 10s, kStart}}, {1}, busy.panes}, moment());
  const auto rounds = slices();
  ASSERT_THAT(starts_of(rounds), ElementsAre(0, 5));
  for (const PullPlanner::Round& round : rounds) answer(round, busy);
  EXPECT_EQ(step().at(Lane::kFinals).pull.sets.at(0).range, (TimeRange{kStart + 10s, kStart + 10s}));
}

// A busy table's set that has read 30 s ahead of its seal, at index 5, and is fetching their stragglers.
class Stragglers : public Decisions {
 protected:
  void SetUp() override {
    set = add_with_slice({1min, 10s}, busy);
    while (read_mark < kStart + 30s) {
      read_mark += kReadStep;
      answer(step().at(Lane::kSlices), busy, 5);
    }
    clock.marks.watermark = kStart + 6s;
    round = step().at(Lane::kStragglers);
  }

  PullPlanner::Round seal_at(Duration time) {
    clock.marks.watermark = kStart + time;
    return step().at(Lane::kFinals);
  }

  const PanesFound busy{.open = {.scanned = 1'000'000}};
  const PanesFound all{.changes = {.deltas = {pane(0s, 10s), pane(10s, 20s), pane(20s, 30s)}}};
  PaneSetId set{};
  PullPlanner::Round round;
};

TEST_F(Stragglers, ComeBetweenSealsWhichThenAskOnlyForTheirOwnTime) {
  EXPECT_EQ(round.pull.sets.at(0).open->held_time(), (TimeRange{kStart, kStart + 30s}));
  EXPECT_EQ(answer(round, all, 7).at(0).deltas.size(), 3);
  const PullPlanner::Round seal = seal_at(10s);
  EXPECT_EQ(seal.pull.sets.at(0).open->held_time(), (TimeRange{kStart, kStart + 10s}));
  EXPECT_EQ(seal.pull.sets[0].open->held.at(0).cut.at(0).index, 7);
  const OpenPanes rest = answer(seal, {}, 9).at(0).open.current;
  EXPECT_EQ(rest.range, (TimeRange{kStart + 10s, kStart + 30s}));
  EXPECT_EQ(rest.cut.at(0).index, 7);
}

TEST_F(Stragglers, HoldUpNoSealAndLeaveItsTimeToIt) {
  const PullPlanner::Round seal = seal_at(10s);
  EXPECT_EQ(seal.pull.sets.at(0).open->held.at(0).cut.at(0).index, 5);
  const Edit edit = answer(round, all, 7).at(0);
  ASSERT_EQ(edit.deltas.size(), 2);
  EXPECT_EQ(edit.deltas[0].range.begin, kStart + 10s);
  EXPECT_EQ(answer(seal, {}, 9).at(0).open.current.cut.at(0).index, 7);
}

TEST_F(Stragglers, DoNotCountOnceAllPanesAreBeingUpdated) {
  merger.ask_for_refresh(set, merger.last_round());
  const PullPlanner::Round refresh = step().at(Lane::kRevisions);
  EXPECT_EQ(answer(refresh, all, 9).at(0).deltas.size(), 3);
  EXPECT_THAT(answer(round, all, 7), IsEmpty());
}

TEST_F(Stragglers, DoNotCountOnceTheirPanesHaveBeenDropped) {
  answer(seal_at(10s), {.open = {.unknown_from = kStart + 3s}});
  EXPECT_THAT(answer(round, all, 7), IsEmpty());
}

TEST_F(Decisions, ABusyTableHasNoTailsForAMissingPartitionUntilTheClockHasLongLackedIt) {
  const PaneSetId set = add_with_slice({1min, 10s}, {.panes = {{{kStart, kStart + 10s}, 1'000'000}}});
  const auto has_tail_after = [&](Duration wait) {
    now += wait;
    const PullPlanner::Round round = step().at(Lane::kRevisions);
    merger.absorb(round, Pulled{.sets = std::vector<PanesFound>(1), .missing = {0}}, moment());
    merger.end(round, moment());
    merger.set_demand(set, {.revise_at = now});
    return round.pull.sets.at(0).open->tail.has_value();
  };
  EXPECT_FALSE(has_tail_after(20s));
  EXPECT_FALSE(has_tail_after(20s));
  clock.unavailable = {0};
  EXPECT_FALSE(has_tail_after(1s));
  EXPECT_TRUE(has_tail_after(10s));
}

TEST_F(Decisions, LeadersOfTheLastReleaseGiveNoRevisionsAndReadersDoNotWaitForThem) {
  const PaneSetId set = add({10s, 10s}, kStart);
  merger.set_demand(set, {.revise_at = now});
  const Pulled pulled{.sets = std::vector<PanesFound>(1), .partitions = 1};
  EXPECT_FALSE(merger.absorb(step().at(Lane::kRevisions), pulled, moment()).at(0).revision);
  EXPECT_TRUE(merger.is_crowded(set, now));
}

TEST_F(Decisions, ASetWhoseFinalsLagHasItsTailReadOnlyForAReader) {
  const PaneSetId set = add({10s, 10s}, kStart);
  answer(step().at(Lane::kRevisions));
  merger.set_demand(set, {.revise_at = now});
  clock.marks.watermark = kStart + 10s;
  const PullPlanner::Round seal = step().at(Lane::kFinals);
  clock.marks.watermark = kStart + 50s;
  merger.absorb(seal, Pulled{std::vector<PanesFound>(1)}, moment());
  EXPECT_THAT(step(), IsEmpty());
  merger.ask_for_refresh(set, merger.last_round());
  EXPECT_TRUE(step().at(Lane::kRevisions).pull.sets.at(0).open->tail);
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
  const auto first = step();
  answer(first.at(Lane::kRevisions));
  answer(first.at(Lane::kFinals), {.is_too_much = true, .is_slow = true});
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
  answer(step().at(Lane::kRevisions));
  clock.marks.restatements = {.issued = 1, .done = 1};
  const PullPlanner::Round first = step().at(Lane::kFinals);
  EXPECT_TRUE(is_empty(first.pull.sets.at(0).range));
  const Edit edit = answer(first, with_changes(3, {pane(-20s, -10s)})).at(0);
  EXPECT_EQ(edit.deltas.size(), 1);
  EXPECT_TRUE(is_empty(edit.dropped));
  EXPECT_EQ(edit.status.changes.restated, 1);
  EXPECT_THAT(step(), IsEmpty());

  clock.marks.watermark = kStart + 10s;
  const Pull::Set next = step().at(Lane::kFinals).pull.sets.at(0);
  EXPECT_EQ(next.held.positions.at(0).count, 3);
}

TEST(OpenCuts, DifferIfOneShardHasDroppedPanesThatStoodAtTheSameCut) {
  const TimeRange window{kStart - 10s, kStart + 10s};
  const OpenSource source{.cut = {{0, {.index = 7}}}};
  OpenTime open(std::array{OpenPiece{{.end = kStart}, source}, OpenPiece{{kStart, kStart + 5s}, source}});
  const uint64_t whole = open.status().cuts_of(window);
  open.drop_from(kStart);
  EXPECT_NE(open.status().cuts_of(window), whole);
}

TEST(OpenVersions, DifferUnlessThePanesHaveTheSameCorrectionsAtEveryTime) {
  const auto version_of = [](Duration seam, uint64_t earlier, uint64_t later, uint64_t joined_later = 0) {
    const OpenStatus status{.versions = {{{.end = kStart + seam}, {earlier, 0, false}},
                                         {{.begin = kStart + seam}, {later, joined_later, false}}}};
    return status.version_of({kStart, kStart + 1min});
  };
  EXPECT_EQ(version_of(10s, 1, 1), version_of(20s, 1, 1));
  EXPECT_EQ(version_of(10s, 1, 2), version_of(10s, 1, 2));
  EXPECT_NE(version_of(10s, 1, 2), version_of(20s, 1, 2));
  EXPECT_NE(version_of(10s, 1, 2), version_of(10s, 2, 2));
  EXPECT_FALSE(version_of(10s, 1, 2).is_torn);
  EXPECT_TRUE(version_of(10s, 1, 1, 3).is_torn);
  EXPECT_FALSE(version_of(1min, 1, 1, 3).is_torn);
}

TEST_F(Decisions, ARevisionClaimsAnErasureOnlyOnceTheSealedPanesHaveIt) {
  merger.set_demand(add({1min, 10s}, kStart), {.revise_at = now + 1h});
  clock.marks.restatements = {.issued = 1, .done = 1, .last_erasure = 1};
  answer(step().at(Lane::kFinals), with_changes(1, {}, {{{kStart - 10s, kStart}}}));
  const PullPlanner::Round rereading = step().at(Lane::kRereads);
  EXPECT_THAT(step(), IsEmpty());
  answer(rereading, with_changes(1, {}));
  EXPECT_EQ(answer(step().at(Lane::kRevisions), with_changes(1, {})).at(0).revision->last_erasure, 1);
}

TEST_F(Decisions, ARevisionClaimsNoErasureWhileItHasASliceFromBeforeThat) {
  merger.set_demand(add_with_slice({1min, 10s}), {.revise_at = now + 1h});
  read_mark = kStart + 15s;
  const PullPlanner::Round slice = step().at(Lane::kSlices);
  clock.marks.restatements = {.issued = 1, .done = 1, .last_erasure = 1};
  answer(step().at(Lane::kFinals));
  answer(slice);
  const PullPlanner::Round refresh = step().at(Lane::kRevisions);
  clock.marks.watermark = kStart + 10s;
  now += 200ms;
  const PullPlanner::Round seal = step().at(Lane::kFinals);
  EXPECT_EQ(answer(refresh).at(0).revision->last_erasure, 0);
  answer(seal);
  EXPECT_EQ(answer(step().at(Lane::kRevisions)).at(0).revision->last_erasure, 1);
}

TEST_F(Decisions, ErasuresThatKeepComingBringFewRevisions) {
  merger.set_demand(add({1min, 10s}, kStart), {.revise_at = now + 1h});
  int revisions = 0;
  for (uint32_t number = 1; number <= 10; ++number, now += 2s) {
    clock.marks.restatements = {.issued = number, .done = number, .last_erasure = number};
    answer(step().at(Lane::kFinals));
    for (const auto& [lane, round] : step()) revisions += answer(round).at(0).revision ? 1 : 0;
  }
  EXPECT_EQ(revisions, 3);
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

TEST_F(Decisions, ABusyTableTakesInTheRestatementsOfErasuresAtRoundTimesUnlessAReaderWaits) {
  const PaneSetId set = add_with_slice({1min, 10s}, {.panes = {{{kStart, kStart + 10s}, 1'000'000}}});
  merger.set_demand(set, {.wants_changes = true});
  const auto is_followed = [&](uint32_t number, uint32_t last_erasure) {
    now += 1s;
    clock.marks.restatements = {.issued = number, .done = number};
    clock.marks.restatements.last_erasure = last_erasure;
    const auto rounds = step();
    if (rounds.contains(Lane::kFinals)) answer(rounds.at(Lane::kFinals));
    return rounds.contains(Lane::kFinals);
  };
  EXPECT_TRUE(is_followed(1, 1));
  EXPECT_FALSE(is_followed(2, 2));
  EXPECT_TRUE(is_followed(3, 2));
  EXPECT_FALSE(is_followed(4, 4));
  EXPECT_TRUE(is_followed(5, 5));
  EXPECT_FALSE(is_followed(6, 6));
  merger.ask_for_restatement(set);
  EXPECT_TRUE(is_followed(6, 6));
}

TEST_F(Decisions, ARoundForAnErasureThatFailsIsRepeatedBeforeTheNextRoundTime) {
  const PaneSetId set = add_with_slice({1min, 10s}, {.panes = {{{kStart, kStart + 10s}, 1'000'000}}});
  merger.set_demand(set, {.wants_changes = true});
  clock.marks.restatements = {.issued = 1, .done = 1};
  clock.marks.restatements.last_erasure = 1;
  const PullPlanner::Round failing = step().at(Lane::kFinals);
  merger.absorb(failing, std::unexpected(Error(sqlstate::kUnavailable, "a leader has moved")), moment());
  merger.end(failing, moment());
  now += 200ms;
  EXPECT_TRUE(step().contains(Lane::kFinals));
}

TEST_F(Decisions, ABusySetRestsNoLongerOnceASubscriberWantsItsChanges) {
  const PaneSetId set = add_with_slice({1min, 10s}, {.panes = {{{kStart, kStart + 10s}, 1'000'000}}});
  clock.marks.restatements = {.issued = 1, .done = 1};
  answer(step().at(Lane::kFinals));
  now += 2s;
  clock.marks.restatements = {.issued = 2, .done = 2};
  EXPECT_FALSE(step().contains(Lane::kFinals));
  merger.set_demand(set, {.wants_changes = true});
  EXPECT_TRUE(step().contains(Lane::kFinals));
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
  EXPECT_THAT(rounds.at(Lane::kRereads).pull.sets.at(0).held.stale.list, ElementsAre(marked.list[1]));
}

TEST_F(Decisions, AShortRereadWaitsForNeitherALongOneNorANewSet) {
  const PaneSetId shorter = add({1min, 10s}, kStart);
  const PaneSetId longer = add({30min, 10s}, kStart);
  const SharedPaneSet fresh = set_of({1h, 10s});
  merger.add(fresh);
  merger.restore(fresh->id, {{.range = {kBeginningOfTime, kBeginningOfTime}}}, moment());
  ASSERT_TRUE(step().contains(Lane::kBacklog));
  clock.marks.watermark = kStart + 10s;
  now += 200ms;
  answer(step().at(Lane::kFinals), with_changes(1, {}, {{{kStart - 20min, kStart}}}));
  const auto rounds = step();
  for (const auto& [lane, set] : {std::pair(Lane::kRereads, shorter), {Lane::kLongRereads, longer}}) {
    const Pull& pull = rounds.at(lane).pull;
    ASSERT_EQ(pull.sets.size(), 1);
    EXPECT_EQ(pull.sets[0].set->id, set);
    EXPECT_TRUE(pull.terms.is_overdue);
  }
}

TEST_F(Decisions, ASetThatIsStillMergingSitsOutTheNextSealAndHoldsUpNoOther) {
  const PaneSetId quick = add({10s, 10s}, kStart);
  const PaneSetId merging = add({1min, 10s}, kStart);
  clock.marks.watermark = kStart + 10s;
  const PullPlanner::Round first = step().at(Lane::kFinals);
  merger.end(first, moment(), merger.absorb(first, Pulled{std::vector<PanesFound>(2)}, moment()));
  clock.marks.watermark = kStart + 20s;
  for (const PaneSetId set : {quick, merging}) {
    EXPECT_FALSE(step().contains(Lane::kFinals));
    merger.note_merged(set, first.kind);
    const PullPlanner::Round next = step().at(Lane::kFinals);
    ASSERT_EQ(next.pull.sets.size(), 1);
    EXPECT_EQ(next.pull.sets[0].set->id, set);
    answer(next);
  }
}

TEST_F(Decisions, ASealDoesNotWaitForASliceThatIsReadAsHistory) {
  add_with_slice({1min, 10s});
  read_mark = kStart + 1h;
  std::optional<PullPlanner::Round> history;
  while (!history) {
    for (const auto& [lane, round] : step())
      lane == Lane::kBacklog ? void(history = round) : void(answer(round));
  }
  const Timestamp from = history->pull.sets.at(0).open->slice.begin;
  clock.marks.watermark = from + 10s;
  EXPECT_EQ(step().at(Lane::kFinals).pull.sets.at(0).range, (TimeRange{from, from + 10s}));
  EXPECT_THAT(answer(*history), IsEmpty());
}

TEST_F(Decisions, OnlyTheSetsThatJoinADimensionAreCutOffWithIt) {
  const SharedPaneSet plain = set_of({10s, 10s});
  const auto joining = std::make_shared<PaneSet>(PaneSetDef{.table = 1, .windows = {{20s, 10s}}});
  joining->joined = {7};
  merger.add(joining);
  merger.restore(joining->id, {{.range = {kStart - 1h, kStart}}}, moment());
  const PullPlanner::Round round = step().at(Lane::kRevisions);
  merger.absorb(round, Pulled{.sets = std::vector<PanesFound>(1), .missing = {0}, .lacked_dimension = 7},
                moment());
  merger.end(round, moment());
  EXPECT_TRUE(merger.is_cut_off(*joining));
  EXPECT_FALSE(merger.is_cut_off(*plain));
  now += 1s;
  answer(step().at(Lane::kRevisions));
  EXPECT_FALSE(merger.is_cut_off(*joining));
}

TEST_F(Decisions, ASetThatIsCatchingUpFindsOutThatItsSealLacksADimension) {
  const auto joining = std::make_shared<PaneSet>(PaneSetDef{.table = 1, .windows = {{20s, 10s}}});
  joining->joined = {7};
  merger.add(joining);
  merger.restore(joining->id, {{.range = {kStart - 1h, kStart - 5min}}}, moment());
  EXPECT_EQ(step().size(), 1);
  now += 3s;
  const PullPlanner::Round probe = step().at(Lane::kRevisions);
  merger.absorb(probe, Pulled{.sets = std::vector<PanesFound>(1), .missing = {0}, .lacked_dimension = 7},
                moment());
  EXPECT_EQ(merger.lacked_dimension(*joining), 7);
}

TEST_F(Decisions, ALoadOfHistoryThatGoesOnDoesNotHoldUpFinalsForGood) {
  add({1min, 10s}, kStart);
  clock.marks.watermark = kStart + 10s;
  answer(step().at(Lane::kFinals), with_changes(1, {}, {{{kStart - 30s, kStart - 20s}}}));
  const Edit edit =
      answer(step().at(Lane::kRereads), with_changes(2, {}, {{{kStart - 20s, kStart - 10s}}})).at(0);
  EXPECT_FALSE(edit.status.awaits_rereading);
  EXPECT_THAT(edit.status.changes.stale.list, ElementsAre(TimeRange{kStart - 20s, kStart - 10s}));
}

TEST_F(Decisions, PanesThatCountAnExpiredRecordGoEvenIfNothingElseHappens) {
  add({1min, 10s}, kStart);
  answer(step().at(Lane::kRevisions));
  EXPECT_THAT(step(), IsEmpty());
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
