#include "catalog/model/source_rules.h"

#include <gmock/gmock.h>

#include "catalog/access/fence.h"

namespace millrace::catalog {
namespace {

using testing::ElementsAre;
using testing::Pair;

class ReadingTest : public testing::Test {
 protected:
  ReadingTest() {
    state_.layout = 8;
    state_.next_id = 2;
    partition::TableDef table{.id = 1, .name = "readings"};
    table.partitions.resize(2);
    put(state_.tables, std::move(table));
    EXPECT_TRUE(apply(CreateSource{.source = definition("UTC"), .terms = {{0, 4}, {1, 5}}}));
  }

  static SourceDef definition(const std::string& zone) {
    return {.name = "meters", .table = 1, .options = {{"topics", "north"}, {"zone", zone}}};
  }

  bool apply(const Step& step) { return replay(Together{{step}}); }

  bool replay(const Change& change) {
    Result<State> after = replayed(state_, to_stored(change));
    if (after) state_ = std::move(*after);
    return after.has_value();
  }

  bool set(const std::string& option, const std::string& value) {
    return apply(AlterSource{.name = "meters", .options = {{option, value}}, .terms = {{0, 6}, {1, 7}}});
  }

  void finish(uint32_t reader, uint64_t reading) {
    EXPECT_TRUE(replay(NoteReading{.source = 2, .finished = {{reader, reading}}}));
  }

  SourceDef::Reading reading() const { return state_.sources.at("meters")->reading; }

  State state_;
};

TEST_F(ReadingTest, ARuleChangesOnlyOnceEveryReaderHasFinished) {
  EXPECT_FALSE(set("zone", "Japan"));
  EXPECT_TRUE(set("enabled", "false"));
  finish(0, reading().number);
  EXPECT_FALSE(set("zone", "Japan"));
  finish(1, reading().number);
  EXPECT_TRUE(set("zone", "Japan"));
  EXPECT_TRUE(set("enabled", "true"));
  EXPECT_THAT(reading().unfinished, ElementsAre(Pair(0, 6), Pair(1, 7)));
}

TEST_F(ReadingTest, ADelayedNoteFinishesNoLaterReadingAndNoReaderOfThatIsTheFirst) {
  const uint64_t earlier = reading().number;
  for (const char* enabled : {"false", "true", "false"}) EXPECT_TRUE(set("enabled", enabled));
  finish(0, earlier);
  EXPECT_THAT(reading().unfinished, ElementsAre(Pair(0, 0), Pair(1, 0)));
}

TEST_F(ReadingTest, TheEndOfAPauseDoesNotUndoAUsersDisabling) {
  const auto is_running = [&] { return is_enabled(*state_.sources.at("meters")); };
  EXPECT_TRUE(apply(pausing("meters")) && !is_running());
  EXPECT_TRUE(apply(resuming("meters")) && is_running());
  EXPECT_TRUE(apply(pausing("meters")) && set("enabled", "false"));
  EXPECT_TRUE(apply(resuming("meters")) && !is_running());
  EXPECT_TRUE(apply(pausing("meters")) && apply(resuming("meters")) && !is_running());
}

TEST_F(ReadingTest, AnHeirKeepsTheRuleOfAnUnfinishedReading) {
  EXPECT_TRUE(apply(DropSource{"meters"}));
  EXPECT_FALSE(apply(CreateSource{definition("Japan")}));
  EXPECT_TRUE(apply(CreateSource{definition("UTC")}));
}

TEST_F(ReadingTest, FinishingFencesTheWritesOfANodeThatHasMissedIt) {
  EXPECT_TRUE(set("enabled", "false"));
  const auto epoch = state_.tables.at("readings")->epoch;
  finish(0, reading().number);
  EXPECT_GT(state_.tables.at("readings")->epoch, epoch);
}

}  // namespace
}  // namespace millrace::catalog
