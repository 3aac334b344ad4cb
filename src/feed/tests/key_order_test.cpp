#include "feed/key_order.h"

#include <gmock/gmock.h>

#include <random>

#include "column/builder.h"
#include "sim_runtime/world.h"

namespace millrace::feed {
namespace {

using partition::Outcome;
using testing::ElementsAre;
using Keys = std::vector<int64_t>;

class KeyOrderTest : public testing::Test {
 protected:
  struct Part {
    Keys keys;
    Future<Outcome> answer;
    bool is_sent = false;
    std::optional<Outcome> outcome;
  };

  Part& begin(Keys keys) {
    Part& part = parts_.emplace_back(std::move(keys), Future<Outcome>(runtime_));
    tasks_.spawn(write(part));
    return part;
  }

  void answer(const Part& part, Outcome outcome = Outcome::kSaved) {
    part.answer.set(outcome);
    world_.run_for(1ms);
  }

  std::vector<bool> sent() const {
    std::vector<bool> all;
    all.reserve(parts_.size());
    for (const Part& part : parts_) all.push_back(part.is_sent);
    return all;
  }

  Task<> write(Part& part) {
    BatchBuilder rows(std::vector<Type>{{TypeId::kBigint}, {TypeId::kTimestamp}, {TypeId::kBigint}});
    for (const int64_t key : part.keys) {
      rows[0].add(key % 1000);
      rows[1].add(key / 1000);
      rows[2].add(std::ssize(parts_));
    }
    part.outcome = (co_await order_.write(rows.view(), [&](Duration) { return send(part); })).front();
  }

  static Task<std::vector<Outcome>> send(Part& part) {
    part.is_sent = true;
    co_return std::vector(part.keys.size(), co_await part.answer);
  }

  sim::World world_{1};
  Runtime& runtime_ = world_.add_client().runtime();
  KeyOrder order_{runtime_, {.key = {0, 1}}};
  std::deque<Part> parts_;
  TaskScope tasks_;
};

TEST_F(KeyOrderTest, OnlyPartsThatShareAKeyWait) {
  for (const Keys& keys : {Keys{1, 3, 3}, {2, 4, 1003}, {5, 3}, {5}, {6}}) begin(keys);
  EXPECT_THAT(sent(), ElementsAre(true, true, false, false, true));
  answer(parts_[0]);
  EXPECT_THAT(sent(), ElementsAre(true, true, true, false, true));
  answer(parts_[2]);
  EXPECT_TRUE(parts_[3].is_sent);
}

TEST_F(KeyOrderTest, AKeyThatStaysUnacknowledgedIsNotSentAgain) {
  begin({1, 2});
  begin({2, 3});
  answer(parts_[0], Outcome::kUnacknowledged);
  for (const int64_t key : {1, 3, 4}) begin({key});
  EXPECT_THAT(sent(), ElementsAre(true, false, false, false, true));
  for (const size_t part : {1, 2, 3}) EXPECT_EQ(parts_[part].outcome, Outcome::kUnacknowledged);
}

// Long enough for the table to be rebuilt often, and for the parts' numbers to come round.
TEST_F(KeyOrderTest, APartIsSentExactlyWhenNoEarlierOneHasItsKeys) {
  std::mt19937_64 random(1);  // NOLINT(bugprone-random-generator-seed): repeatable.
  std::vector<Part*> open;
  for (int64_t round = 0; round < 70'000; ++round) {
    Keys keys(1 + random() % 12);
    const uint64_t spread = 1 + random() % (round % 2 == 0 ? 3000 : 4);
    for (int64_t& key : keys) key = round % 500 + static_cast<int64_t>(random() % spread);
    open.push_back(&begin(std::move(keys)));
    std::set<int64_t> earlier;
    for (const Part* part : open) {
      const bool shares = std::ranges::any_of(part->keys, [&](int64_t key) { return earlier.contains(key); });
      ASSERT_EQ(part->is_sent, !shares) << round;
      earlier.insert(part->keys.begin(), part->keys.end());
    }
    while (open.size() > random() % 16) {
      const auto ending = open.begin() + random() % open.size();
      if (!(*ending)->is_sent) continue;
      answer(**ending);
      open.erase(ending);
    }
  }
}

}  // namespace
}  // namespace millrace::feed
