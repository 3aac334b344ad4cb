#include "cluster_sim/leap.h"

#include "cluster_sim/epilogue.h"
#include "partition/clock/witnesses.h"

namespace millrace::simulation {
namespace {

constexpr int64_t kRecords = 5;
constexpr Duration kClockError = 2s;

class Leap : Epilogue {
 public:
  Leap(Stage& stage, Timestamp watermark) : Epilogue(stage, watermark) {}

  void play() {
    await_health();
    sql("CREATE TABLE IF NOT EXISTS idle (id int, ts timestamptz, PRIMARY KEY (id, ts)) WITH (event_time = "
        "'ts', partitions = 1, lateness = '0', idle_advance = '1 second', retention = '1 hour')");
    insert_idle();
    await_present();

    const bool is_outage = stage_.random.chance(0.4);
    is_outage ? black_out(stage_.random.between(11min, 3h)) : leap();
    for (uint64_t rounds = 2 + stage_.random.below(4); rounds > 0; --rounds) {
      strike();
      check_that_it_waits();
    }
    if (!is_outage) {
      for (size_t index = 0; index < stage_.nodes.size(); ++index)
        stage_.nodes.machine(index).clock_offset = {};
    } else if (stage_.random.chance(0.5)) {
      sql(fmt::format("CALL confirm_time({})", literal(stage_.world.wall_time())));
    } else {
      confirm_by_records();
    }
    await_present();
    ++stage_.counters[is_outage ? "long_outages" : "leaps_of_most_clocks"];
  }

 private:
  void insert_idle() {
    sql(fmt::format("INSERT INTO idle SELECT generate_series(1, {}), {}", kRecords,
                    literal(stage_.world.wall_time())));
  }

  void confirm_by_records() {
    using partition::Witnesses;
    insert_idle();
    wait(Witnesses::kRounds * Witnesses::kRound + kClockError);
    require(!is_confirmed(), "one request has confirmed the time");
    for (size_t round = 0; !is_confirmed(); ++round) {
      require(round < 3 * Witnesses::kRounds, "records do not confirm the time");
      insert_idle();
      wait(Witnesses::kRound + kClockError);
    }
  }

  bool is_confirmed() {
    return ask("SELECT count(*) FROM millrace.tables WHERE table_name LIKE '%idle' AND time_confirmed") == 1;
  }

  // Empty if it is NULL.
  std::optional<int64_t> ask(const std::string& query) {
    const Column answer = sql(query).at(0).columns.at(0);
    return answer.is_null(0) ? std::nullopt : std::optional(answer.as<int64_t>()[0]);
  }
  std::optional<Timestamp> idle_watermark() {
    return ask("SELECT watermark FROM millrace.tables WHERE table_name LIKE '%idle'").transform(timestamp);
  }

  void await_present() {
    await_last_word([&] {
      const Timestamp asked_at = stage_.world.wall_time();
      const std::optional<Timestamp> watermark = idle_watermark();
      require(watermark <= stage_.world.wall_time() + kClockError, "the watermark is ahead of the time");
      return watermark >= asked_at - kClockError ? "" : "an idle table's watermark stays behind";
    });
  }

  void leap() {
    const Duration length = stage_.random.between(11min, stage_.random.chance(0.5) ? 3h : 400 * 24h);
    const size_t spared = stage_.random.below(2 * stage_.nodes.size());
    spdlog::warn("the clocks leap by {} s", length / 1s);
    for (size_t index = 0; index < stage_.nodes.size(); ++index) {
      if (index != spared) stage_.nodes.machine(index).clock_offset = length;
    }
  }

  void black_out(Duration length) {
    spdlog::warn("all nodes are down for {} s", length / 1s);
    for (size_t index = 0; index < stage_.nodes.size(); ++index) stage_.nodes.machine(index).lose_power();
    stage_.world.run_for(length);
    if (length > partition::ClusterTime::kLeapMin) unconfirmed_ += length;
    for (size_t index = 0; index < stage_.nodes.size(); ++index) stage_.nodes.start(index);
  }

  void strike() {
    if (stage_.random.chance(0.3)) {
      black_out(stage_.random.between(0s, 5s));
    } else if (stage_.random.chance(0.5)) {
      stage_.nodes.start(stage_.random.below(stage_.nodes.size()));
    }
    wait(stage_.random.between(2s, 8s));
  }

  void check_that_it_waits() {
    await_last_word([&] {
      const auto waiting =
          ask("SELECT count(*) FROM millrace.tables WHERE table_name LIKE '%idle' AND NOT time_confirmed");
      return waiting == 1 ? "" : "a table does not show that it waits for the time to be confirmed";
    });
    const std::optional<Timestamp> watermark = idle_watermark();
    require(watermark <= stage_.world.wall_time() - unconfirmed_ + kClockError,
            "the watermark has followed a time that nothing confirmed");
    sql(R"(CALL erase('idle', '{"id": 1}'))");
    require(ask("SELECT count(*) FROM idle") == kRecords,
            "records were deleted or erased by a time that nothing confirmed");
  }

  Duration unconfirmed_{};  // Of the time that has really passed.
};

}  // namespace

void suffer_leap(Stage& stage, Timestamp watermark) { Leap(stage, watermark).play(); }

}  // namespace millrace::simulation
