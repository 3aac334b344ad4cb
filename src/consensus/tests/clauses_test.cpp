// The clauses of the rule whose absence takes too many faults in a row for a simulation to show. One replica
// is given just the messages that would end each such story.
#include <gtest/gtest.h>

#include "consensus/raft/raft.h"
#include "consensus/tests/cluster.h"

namespace millrace::consensus {
namespace {

// Those of replica "a". It hears everybody, and its disk keeps up.
class Script final : public Surroundings {
 public:
  const Address& self() const override { return self_; }
  Instant now() const override { return time; }
  uint64_t random() override { return 0; }
  bool hears(const Address& /*peer*/) const override { return true; }
  Fitness fitness() const override { return Fitness::kFit; }
  LogIndex applied() const override { return stored; }
  bool has_state() const override { return true; }
  bool is_full() const override { return has_full_log; }
  bool confirm_wanted_voters(Instant /*since*/) override { return true; }
  void send(const Address& to, Message::Body body) override { sent_.emplace_back(to, std::move(body)); }
  void load_for(const Address& /*follower*/, LogIndex /*first*/, LogIndex /*last*/) override {}
  void on_diverged() override { has_diverged = true; }
  void count(std::string_view /*metric*/) override {}

  template <class Body>
  std::vector<Body> sent_to(const Address& peer) const {
    std::vector<Body> bodies;
    for (const auto& [to, body] : sent_) {
      if (to == peer && std::holds_alternative<Body>(body)) bodies.push_back(std::get<Body>(body));
    }
    return bodies;
  }

  Instant time{1h};
  LogIndex stored = 0;
  bool has_full_log = false;
  bool has_diverged = false;

 private:
  Address self_ = "a";
  std::vector<std::pair<Address, Message::Body>> sent_;
};

class Clauses : public testing::Test {
 protected:
  static constexpr Lineage kFirst = 1;
  static constexpr Lineage kSecond = 2;

  void settle() {
    raft.flush();
    log.mark_state_written();
    while (log.written() < log.last_index()) log.mark_entry_written({});
    log.mark_synced();
    raft.flush();
  }

  void receive(const Address& from, Term term, Message::Body body) {
    raft.on_message(from, {term, std::move(body)});
    settle();
  }

  void wait(Duration time) {
    settle();
    world.time += time;
    raft.tick();
    settle();
  }

  void win_election() {
    wait(1s);
    receive("b", 0, VoteGrant{1, true, kFirst});
    receive("b", 1, VoteGrant{1, false, kFirst});
    ASSERT_NE(raft.leadership(), nullptr);
    for (const char* follower : {"b", "c"}) acknowledge(follower, kFirst);
  }

  // It needs both votes, since neither voter is recognised, and the second comes too late.
  void get_votes_of_different_ages() {
    wait(1s);
    receive("b", 0, VoteGrant{1, true, kFirst});
    receive("b", 1, VoteGrant{1, false, kSecond});
    world.time += kAnswerLifetime + 1s;
    receive("c", 1, VoteGrant{1, false, kSecond});
  }

  void acknowledge(const Address& follower, Lineage lineage) {
    receive(follower, 1,
            AppendReply{.stamp = world.sent_to<Append>(follower).back().stamp,
                        .accepted = true,
                        .index = log.last_index(),
                        .synced = log.last_index(),
                        .lineage = lineage,
                        .has_state = true});
  }

  Script world;
  GroupLog log;
  Raft raft{world,
            log,
            {.node_lineage = kFirst,
             .first_members = {.voters = {"a", "b", "c"},
                               .lineages = {{"a", kFirst}, {"b", kFirst}, {"c", kFirst}}}}};
};

TEST_F(Clauses, ASurvivorThatGoesOnAloneSupportsNoneThatItHasGivenUp) {
  const Rescue alone{100, {"a"}};
  raft.set_rescue(&alone);
  receive("b", raft.term(), VoteRequest{.trial = true});
  receive("b", raft.term() + 1, VoteRequest{});
  EXPECT_TRUE(world.sent_to<VoteGrant>("b").empty());
}

TEST_F(Clauses, AReplicaWhoseRescueIsHeldNeitherStandsNorVotes) {
  const Rescue held{100, {"a", "b"}, true};
  raft.set_rescue(&held);
  wait(10s);
  receive("b", 1, VoteRequest{.last = {1, 5}});
  EXPECT_TRUE(world.sent_to<VoteRequest>("b").empty());
  EXPECT_TRUE(world.sent_to<VoteGrant>("b").empty());
}

TEST_F(Clauses, OneThatARescuePassesOverKeepsItsLogUntilALeaderCalls) {
  receive("c", 1, Rebase{.base = {{1, 10}, 10, {.voters = {"a", "b", "c"}}}});
  const Rescue rescue{100, {"b"}};
  raft.set_rescue(&rescue);
  wait(10s);
  EXPECT_EQ(log.last_index(), 10);
  receive("b", 100, Append{.previous = {100, 3}});
  EXPECT_EQ(log.last_index(), 0);
  EXPECT_FALSE(world.has_diverged);
}

TEST_F(Clauses, AReplicaKeepsCommittedEntriesThatItsLeaderLacksAndStops) {
  receive("c", 1, Rebase{.base = {{1, 10}, 10, {.voters = {"a", "b", "c"}}}});
  receive("b", 2, Rebase{.base = {{2, 5}, 5, {.voters = {"a", "b", "c"}}}});
  EXPECT_TRUE(world.has_diverged);
  receive("b", 2, Rebase{.base = {{2, 20}, 20, {.voters = {"a", "b", "c"}}}});
  EXPECT_EQ(log.last(), (EntryId{1, 10}));
  EXPECT_TRUE(world.sent_to<AppendReply>("b").empty());
}

TEST_F(Clauses, AFullFollowerRestartsItsLogOnceForALeaderWhoseBaseIsOfAnOlderTerm) {
  world.has_full_log = true;
  const auto base_after = [&](Term term, LogIndex index, bool is_needed) {
    receive("b", term,
            Rebase{.base = {{1, index}, index, {.voters = {"a", "b", "c"}}}, .is_needed = is_needed});
    return log.base().last.index;
  };
  EXPECT_EQ(base_after(2, 10, false), 10);
  EXPECT_EQ(base_after(2, 20, false), 10);
  EXPECT_EQ(base_after(2, 30, true), 30);
  EXPECT_EQ(base_after(3, 40, false), 40);
  world.has_full_log = false;
  EXPECT_EQ(base_after(3, 50, false), 50);
}

TEST_F(Clauses, ALeaderNeedsAFollowerToRestartItsLogUntilItsFirstEntryIsCommitted) {
  const Membership members{.voters = {"a", "b", "c"},
                           .lineages = {{"a", kFirst}, {"b", kFirst}, {"c", kFirst}}};
  receive("c", 1, Rebase{.base = {{1, 10}, 10, members}});
  world.stored = 10;
  wait(10s);
  receive("b", 1, VoteGrant{2, true, kFirst});
  receive("b", 2, VoteGrant{2, false, kFirst});
  ASSERT_NE(raft.leadership(), nullptr);
  const auto answer = [&](const Address& follower, bool accepted, LogIndex index) {
    receive(follower, 2,
            AppendReply{world.sent_to<Append>(follower).back().stamp, accepted, index, index, kFirst, true});
  };
  answer("c", false, 0);
  ASSERT_FALSE(world.sent_to<Rebase>("c").empty());
  EXPECT_TRUE(world.sent_to<Rebase>("c").back().is_needed);
  answer("b", true, log.last_index());
  wait(kKeepAliveInterval);
  EXPECT_FALSE(world.sent_to<Rebase>("c").back().is_needed);
}

TEST_F(Clauses, AnElectionByVotersWhoseDisksMayBeOldSkipsTheTermsThatTheyMayHaveForgotten) {
  wait(1s);
  for (const char* voter : {"b", "c"}) receive(voter, 0, VoteGrant{1, true, kSecond});
  EXPECT_GE(raft.term(), kTermsSkippedInDoubt);
}

// As after a crash between giving up its log and leading.
TEST_F(Clauses, AReplicaWithFilesAndNoLogSupportsNoneThatLacksWhatTheyHold) {
  world.stored = 5;
  receive("b", 1, VoteRequest{.last = {1, 4}});
  EXPECT_TRUE(world.sent_to<VoteGrant>("b").empty());
  receive("c", 1, VoteRequest{.last = {1, 5}});
  EXPECT_EQ(world.sent_to<VoteGrant>("c").size(), 1);
}

// "b" may have won the term with the first vote, and lost its disk.
TEST_F(Clauses, AVoteIsNotGivenTwiceEvenToOneNode) {
  receive("b", 1, VoteRequest{});
  receive("b", 1, VoteRequest{});
  EXPECT_EQ(world.sent_to<VoteGrant>("b").size(), 1);
}

TEST_F(Clauses, VotesOfDifferentAgesCountOnceEachIsConfirmedUnderItsLineage) {
  get_votes_of_different_ages();
  ASSERT_EQ(raft.leadership(), nullptr);
  const uint32_t round = world.sent_to<VoteRequest>("b").back().round;
  receive("c", 1, VoteGrant{1, false, kSecond, round});
  receive("b", 1, VoteGrant{1, false, kFirst, round});
  receive("b", 1, VoteGrant{1, false, kSecond, round + 1});
  ASSERT_EQ(raft.leadership(), nullptr);
  receive("b", 1, VoteGrant{1, false, kSecond, round});
  EXPECT_NE(raft.leadership(), nullptr);
}

// A vote that this process has not received may have won the term for an earlier one.
TEST_F(Clauses, AVoteThatWasNeverReceivedIsNotConfirmed) {
  wait(1s);
  receive("b", 0, VoteGrant{1, true, kFirst});
  world.time += kAnswerLifetime + 1s;
  receive("b", 1, VoteGrant{1, false, kSecond});
  EXPECT_EQ(world.sent_to<VoteRequest>("c").back().round, 0);
  receive("c", 1, VoteGrant{1, false, kFirst, 1});
  EXPECT_EQ(raft.leadership(), nullptr);
}

TEST_F(Clauses, ALateVoteDoesNotWinATermAgain) {
  win_election();
  wait(10s);
  ASSERT_EQ(raft.leadership(), nullptr);
  receive("c", 1, VoteGrant{1, false, kFirst});
  receive("c", 1, VoteGrant{1, false, kFirst, 1});
  EXPECT_EQ(raft.leadership(), nullptr);
}

// The voters may have promoted it in an entry that it lacks, and then it alone may hold the best log.
TEST_F(Clauses, ALearnerStands) {
  const Membership members{.voters = {"b", "c", "d"},
                           .learners = {"a"},
                           .lineages = {{"b", kFirst}, {"c", kFirst}, {"d", kFirst}}};
  log.append({1, Entry::Kind::kMembership, to_stored(members)});
  wait(2s);
  EXPECT_FALSE(world.sent_to<VoteRequest>("b").empty());
}

// "b" was deposed before the group moved on, and could commit with those who have left.
TEST_F(Clauses, ALeaderFromBeforeTheFloorIsNotFollowed) {
  log.raise_floor({.term = 5, .index = 10});
  receive("b", 3, Append{});
  EXPECT_EQ(raft.leader(), std::nullopt);
}

// "b" and "c" may have deposed this leader, and "b" forgotten that.
TEST_F(Clauses, ALeaderCommitsNothingWithAFollowerThatMayHaveForgotten) {
  win_election();
  const LogIndex committed = log.commit();
  ASSERT_GT(committed, 0);
  for (int round = 0; round < 3; ++round) acknowledge("b", kSecond);
  EXPECT_EQ(log.commit(), committed);

  acknowledge("c", kFirst);
  EXPECT_GT(log.commit(), committed);
  EXPECT_TRUE(raft.members().recognises("b", kSecond));
}

// It may otherwise vote, be dropped, and vote again or help a deposed leader.
TEST(Dropping, KeepsTheTerm) {
  Cluster cluster({.nodes = 4});
  ASSERT_TRUE(cluster.write("a"));
  ASSERT_TRUE(cluster.move({0, 1, 3}));
  const GroupStatus dropped = cluster.group(2).status();
  ASSERT_EQ(dropped.last_index, 0);
  EXPECT_GT(dropped.term, 0);
}

}  // namespace
}  // namespace millrace::consensus
