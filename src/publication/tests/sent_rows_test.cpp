#include "publication/sent_rows.h"

#include <gmock/gmock.h>

#include "publication/view_format.h"
#include "publication/webhook_sink.h"
#include "sim_runtime/world.h"

namespace millrace::publication {
namespace {

using RowsByKey = std::map<std::string, std::string>;

// Each message must change something.
void deliver(const Messages& messages, RowsByKey& rows, Messages& topic) {
  for (const TopicMessage& message : messages) {
    if (!message.value.empty()) EXPECT_EQ(message.replaces, rows.contains(message.key)) << message.key;
    EXPECT_NE(std::exchange(rows[message.key], message.value), message.value) << message.key;
    if (message.value.empty()) rows.erase(message.key);
    topic.push_back(message);
  }
}

TEST(Replacement, SendsJustTheDifferenceInAnyRoom) {
  sim::World world(1);
  sim::Machine& machine = world.add_node("n:1");
  machine.start();
  Runtime& runtime = machine.runtime();
  const auto disk = std::make_shared<SpillSpace>(runtime.disk(), runtime.metrics());
  for (const size_t bytes : {1'000, 10'000, 1'000'000}) {
    const Room room{bytes, disk};
    Messages topic;
    RowsByKey delivered;
    for (int version = 0; version < 5; ++version) {
      SentRows sent({.begin = timestamp(1)}, room, runtime.memory());
      for (const TopicMessage& message : topic) {
        sent.recall(timestamp(2), {message.key, "of another window"});
        sent.recall(timestamp(1), message);
      }
      sent.end_recall();
      EXPECT_LE(runtime.memory().used_bytes(), 4 * bytes);
      for (const TopicMessage& message : topic) {
        Messages tombstone{{message.key}};
        sent.drop_repeats(timestamp(1), true, tombstone);
        EXPECT_EQ(tombstone.size(), delivered.count(message.key));
      }
      PairLog remembered = sent.take(timestamp(1));
      remembered.visit_all([&](std::string_view key, std::string_view /*digest*/) {
        EXPECT_EQ(key.starts_with("group"), delivered.contains(std::string(key))) << key;
      });
      Replacement replacement(std::move(remembered), room);
      RowsByKey wanted;
      for (int group = 0; group < 300; ++group) {
        if (world.random().chance(0.3)) continue;
        const TopicMessage row{"group " + std::to_string(group), std::to_string(world.random().below(2))};
        wanted[row.key] = row.value;
        deliver(replacement.filter({row}), delivered, topic);
      }
      while (const std::optional<Messages> messages = replacement.next())
        deliver(*messages, delivered, topic);
      EXPECT_EQ(delivered, wanted);
    }
  }
}

// A step reads about as much as a batch of rows.
TEST(Replacement, TakesFewStepsForAWindowFarLargerThanItsRoom) {
  constexpr int kBatches = 50;
  constexpr int kBatchRows = 40;
  sim::World world(1);
  sim::Machine& machine = world.add_node("n:1");
  machine.start();
  Runtime& runtime = machine.runtime();
  const Room room{1'000, std::make_shared<SpillSpace>(runtime.disk(), runtime.metrics())};
  SentRows sent({.begin = timestamp(1)}, room, runtime.memory());
  std::vector<Messages> batches(kBatches);
  for (int group = 0; group < kBatches * kBatchRows; ++group) {
    const TopicMessage row{"group " + std::to_string(group), std::string(200, 'x')};
    sent.recall(timestamp(1), row);
    batches[group / kBatchRows].push_back(row);
  }
  batches[7][7].value = "changed";
  batches[9].pop_back();

  Replacement replacement(sent.take(timestamp(1)), room);
  RowsByKey news;
  const auto note = [&](const Messages& messages) {
    for (const TopicMessage& message : messages) news[message.key] = message.value;
  };
  for (const Messages& batch : batches) note(replacement.filter(batch));
  int steps = 0;
  for (std::optional<Messages> messages; (messages = replacement.next()); ++steps) note(*messages);
  EXPECT_EQ(news, (RowsByKey{{"group 287", "changed"}, {"group 399", ""}}));
  EXPECT_LT(steps, kBatches * kBatchRows);
}

TEST(Keys, LoseTrailingZerosOnlyInNumbers) {
  EXPECT_EQ(without_trailing_zeros(R"({"a\"1.0": [10.00, 100, 0.010, "2.50"]})"),
            R"({"a\"1.0": [10, 100, 0.01, "2.50"]})");
}

// The example that the libraries of Standard Webhooks test themselves with.
TEST(Webhooks, AreSignedAsTheStandardSays) {
  catalog::PublicationDef def;
  set_destination(def,
                  {{"connector", "webhook"},
                   {"url", "https://receiver/"},
                   {"secret", "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw"}},
                  {}, std::nullopt);
  EXPECT_EQ(signature_of(webhook_of(def, std::nullopt).key, "msg_p5jXN8AQM9LWM0D4loKWxJek", 1614265330,
                         R"({"test": 2432232314})"),
            "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=");
}

}  // namespace
}  // namespace millrace::publication
