// Views that join a small dimension, while it changes.
#include "cluster_sim/tests/script.h"

namespace millrace::simulation {
namespace {

class SmallDimensions : public Script {
 protected:
  SmallDimensions() {
    sql("CREATE TABLE r (meter int, ts timestamptz, kwh int, PRIMARY KEY (meter, ts)) "
        "WITH (event_time = 'ts', partitions = 2)");
    sql("CREATE TABLE prices (since timestamptz PRIMARY KEY, by_day int, by_night int) WITH (valid_from = "
        "'since')");
    sql("INSERT INTO prices VALUES ('2000-01-01Z', 20, 30)");
    sql("CREATE MATERIALIZED VIEW costs WITH (revise_every = '1 second') AS SELECT count(*) AS n, "
        "sum(kwh * by_day) AS cost, window_end "
        "FROM HOP(r, ts, '10 seconds', '20 seconds') JOIN AS_OF(prices, ts) p ON true GROUP BY window_end");
    sql("INSERT INTO r SELECT g, {}, 1 FROM generate_series(1, 10) g", at(5));
    sql("CALL seal('r', {})", at(10));
  }

  Numbers final_costs() { return sql("SELECT cost FROM costs WHERE window_end = {}", at(10)); }
};

TEST_F(SmallDimensions, ValuesThatChangePlacesAreAChange) {
  EXPECT_EQ(final_costs(), Numbers{200});
  sql("UPDATE prices SET by_day = by_night, by_night = by_day");
  EXPECT_EQ(final_costs(), Numbers{300});
}

// The view has one pane for the whole day, of which an hour is sealed.
class BackdatedPrice : public Script {
 protected:
  static constexpr int kMeters = 20;
  static constexpr int kSealed = 3600;
  static constexpr std::string_view kColumns =
      "count(*) AS n, sum(kwh * price) AS cost, max(kwh * price) AS top";

  BackdatedPrice() {
    sql("CREATE TABLE r (meter int, ts timestamptz, tariff int, kwh int, PRIMARY KEY (meter, ts)) "
        "WITH (event_time = 'ts', partitions = 4, allowed_lateness = '1 day')");
    sql("CREATE TABLE prices (tariff int, since timestamptz, band int, price int, PRIMARY KEY (tariff, "
        "since)) "
        "WITH (valid_from = 'since')");
    sql("INSERT INTO prices SELECT g, '2000-01-01Z', g, 10 FROM generate_series(0, 2) g");
    sql("CREATE MATERIALIZED VIEW costs AS SELECT window_end, band, {} FROM TUMBLE(r, ts, '1 day') "
        "JOIN AS_OF(prices, ts) p USING (tariff) GROUP BY 1, 2",
        kColumns);
    sql("INSERT INTO r SELECT m, {} + s * INTERVAL '1 second', m % 4, CASE s WHEN 20 THEN 1000 ELSE s % 7 "
        "END "
        "FROM generate_series(1, {}) m, generate_series(20, {}) s",
        at(0), kMeters, kSealed - 1);
    sql("CALL seal('r', {})", at(kSealed));
    world.run_for(30s);
    expect_right();
  }

  int64_t metric(std::string_view name) {
    int64_t total = 0;
    for (size_t node = 0; node < nodes.size(); ++node) total += nodes.machine(node).runtime().metrics()[name];
    return total;
  }
  int64_t scanned() {
    return metric("window_records_scanned_total") + metric("window_changes_scanned_total");
  }

  void expect_right() {
    for (const std::string_view value : {"band", "n", "cost", "top"}) {
      EXPECT_EQ(sql("SELECT {}::bigint FROM costs ORDER BY band", value),
                sql("SELECT {}::bigint FROM (SELECT band, {} FROM r JOIN AS_OF(prices, ts) p USING (tariff) "
                    "GROUP BY 1) t ORDER BY band",
                    value, kColumns))
          << value;
    }
  }
};

TEST_F(BackdatedPrice, ReadsOnlyTheTimeThatItChanges) {
  const int64_t before = scanned();
  sql("INSERT INTO prices VALUES (1, {}, 1, 7), (3, {}, 3, 5)", at(kSealed - 100), at(kSealed - 50));
  world.run_for(30s);
  expect_right();
  EXPECT_GT(metric("window_panes_rejoined_total"), 0);
  EXPECT_EQ(metric("window_stale_rereads_total"), 0);
  // Under each of two versions, and at worst for each of two shards.
  EXPECT_LE(scanned() - before, 4 * 100 * kMeters);
}

TEST_F(BackdatedPrice, CountsOnceEachRecordThatChangesBesideIt) {
  for (int round = 1; round <= 12; ++round) {
    const auto change_records = [&](int meter) {
      sql("INSERT INTO r VALUES ({}, {}, {}, 5000 + {})", 100 * round + meter, at(kSealed - 3), round % 4,
          round);
      sql("UPDATE r SET kwh = kwh + 1, tariff = (tariff + 1) % 4 WHERE meter = {} AND ts >= {}", meter,
          at(kSealed - 300));
      sql("DELETE FROM r WHERE meter IN ({}, {}) AND ts = {}", round, 100 * round - 99, at(kSealed - 3));
    };
    change_records(1);
    for (const int tariff : {round % 4, 0}) {
      sql("INSERT INTO prices VALUES ({}, {}, {}, {}) ON CONFLICT DO NOTHING", tariff,
          at(kSealed - 200 + 10 * round), round % 5, 20 - round);
      world.run_for(300ms * (round % 3));
    }
    change_records(2);
    expect_right();
  }
  EXPECT_GT(metric("window_panes_rejoined_total"), 6);
  EXPECT_EQ(metric("window_stale_rereads_total"), 0);
}

TEST_F(SmallDimensions, NoRevisionCountsACorrectedRecordTwice) {
  subscribe("costs", window::Emit::kAll);
  world.conditions = {.latency_max = 30ms, .job_delay_max = 50ms};
  for (int round = 0; round < 100; ++round) {
    sql("UPDATE prices SET by_day = by_day + 1");
    sql("UPDATE r SET kwh = kwh + 1");
  }
  std::erase_if(events, [](const window::EventPtr& event) { return event->rows.rows == 0; });
  EXPECT_GT(events.size(), 10);
  for (const window::EventPtr& event : events) ASSERT_EQ(event->rows.columns[0].as<int64_t>()[0], 10);
}

TEST_F(SmallDimensions, NoFinalCountsACorrectedRecordTwice) {
  constexpr int kLastEnd = 1000;
  for (int start = 10; start < kLastEnd; start += 10) {
    sql("INSERT INTO r SELECT g, {}, 1 FROM generate_series(1, 10) g", at(start));
    sql("INSERT INTO prices VALUES ({}, 20, 30)", at(start));
  }
  subscribe("costs", window::Emit::kFinal);
  world.conditions = {.latency_max = 30ms, .job_delay_max = 50ms};
  int sealed = 20;
  keep_running([&] {
    const int start = sealed - (world.random().chance(0.5) ? 10 : 20);
    return "UPDATE prices SET by_day = by_day + 1 WHERE since = " + at(start);
  });
  keep_running([&] {
    return fmt::format("UPDATE r SET kwh = kwh + 1 WHERE ts BETWEEN {} AND {}", at(sealed - 20),
                       at(sealed - 10));
  });
  for (; sealed <= kLastEnd; sealed += 10) {
    sql("CALL seal('r', {})", at(sealed));
    world.run_for(1s);
  }
  std::erase_if(events, [](const window::EventPtr& event) {
    return event->rows.rows == 0 || event->window.begin < Scenario::kFirstEventTime;
  });
  EXPECT_GT(events.size(), 90);
  for (const window::EventPtr& event : events) ASSERT_EQ(event->rows.columns[0].as<int64_t>()[0], 20);
}

// Each pane has one record of the same meter, so a window that joins one price has an even cost.
class ChangingPrices : public SmallDimensions {
 protected:
  static constexpr int kLastEnd = 600;

  ChangingPrices() {
    sql("DELETE FROM r WHERE meter > 1");
    add_record(10);
    world.conditions = {.latency_max = 30ms, .job_delay_max = 50ms};
    keep_running([] { return "UPDATE prices SET by_day = by_day + 1"; });
  }

  void add_record(int second) { sql("INSERT INTO r VALUES (1, {}, 1)", at(second)); }

  void expect_one_price(int first_end, int last_end, std::string_view order = "") {
    EXPECT_EQ(sql("SELECT cost % 2 FROM costs WHERE window_end BETWEEN {} AND {} ORDER BY window_end {}",
                  at(first_end), at(last_end), order),
              Numbers((last_end - first_end) / 10 + 1));
  }
};

TEST_F(ChangingPrices, AReadOfTheMergersPanesJoinsOnePriceInEachWindow) {
  for (int sealed = 20; sealed < kLastEnd; sealed += 10) {
    add_record(sealed);
    sql("CALL seal('r', {})", at(sealed));
    expect_one_price(sealed + 10, sealed + 10);
  }
}

TEST_F(ChangingPrices, SoDoesAReadOfTheRecords) {
  for (int start = 20; start < kLastEnd; start += 10) add_record(start);
  sql("CALL seal('r', {})", at(10 * kLastEnd));
  for (int turn = 0; turn < 10; ++turn) expect_one_price(20, kLastEnd, turn % 2 == 0 ? "ASC" : "DESC");
}

TEST_F(ChangingPrices, SoDoesAFirstFinal) {
  subscribe("costs", window::Emit::kFinal);
  for (int sealed = 20; sealed <= kLastEnd; sealed += 10) {
    add_record(sealed);
    sql("CALL seal('r', {})", at(sealed));
    const auto is_its_final = [&](const window::EventPtr& event) {
      return event->rows.rows > 0 && event->window.end == Scenario::kFirstEventTime + 1s * sealed;
    };
    ASSERT_TRUE(world.run_until([&] { return std::ranges::any_of(events, is_its_final); }, 5s));
    EXPECT_EQ((*std::ranges::find_if(events, is_its_final))->rows.columns[1].as<int64_t>()[0] % 2, 0);
  }
}

// Every meter has the same price, in a small dimension or a colocated one, and it changes all the time. So a
// window that joins one state has equal lowest and highest prices. `lo` and `hi` are its first columns.
class OnePrice : public Script {
 protected:
  static constexpr int kMeters = 24;

  void start(bool is_colocated) {
    // A statement changes a colocated dimension at once only within a partition.
    sql("CREATE TABLE r (meter int, ts timestamptz, PRIMARY KEY (meter, ts)) "
        "WITH (event_time = 'ts', partitions = {})",
        is_colocated ? 1 : 6);
    sql("CREATE TABLE price (meter int, since timestamptz, p bigint, PRIMARY KEY (meter, since)) "
        "WITH (valid_from = 'since'{})",
        is_colocated ? ", colocate_with = 'r'" : "");
    sql("INSERT INTO price SELECT g, '2000-01-01Z', 1 FROM generate_series(1, {}) g", kMeters);
  }

  void create_view(std::string_view options, std::string_view windows, std::string_view more_keys = "") {
    sql("CREATE MATERIALIZED VIEW v WITH ({}) AS SELECT min(p) AS lo, max(p) AS hi, window_start "
        "FROM {} JOIN AS_OF(price, ts) USING (meter) GROUP BY window_start{}",
        options, windows, more_keys);
  }

  void keep_changing() {
    world.conditions = {.latency_max = 20ms, .job_delay_max = 20ms};
    keep_running([] { return "UPDATE price SET p = p + 1"; });
  }

  void add_records(int second) {
    sql("INSERT INTO r SELECT g, {} FROM generate_series(1, {}) g", at(second), kMeters);
  }

  // Returns how many events of such a status had rows.
  int expect_one_price_in_events(bool closed) {
    int count = 0;
    for (const window::EventPtr& event : events) {
      if (event->rows.rows == 0) continue;
      std::set<int64_t> prices;
      for (const size_t column : {0, 1})
        std::ranges::copy(event->rows.columns[column].as<int64_t>(), std::inserter(prices, prices.end()));
      EXPECT_EQ(prices.size(), 1) << name_of(event->status);
      count += is_closed(event->status) == closed ? 1 : 0;
    }
    return count;
  }

  void expect_revisions(std::string_view more_keys) {
    create_view("revise_every = '1 second'", "HOP(r, ts, '10 seconds', '20 seconds')", more_keys);
    add_records(5);
    add_records(15);
    sql("CALL seal('r', {})", at(10));
    subscribe("v", window::Emit::kAll);
    keep_changing();
    world.run_for(60s);
    // Only the window from 0 to 20 has both sealed and open panes.
    std::erase_if(events, [](const window::EventPtr& event) {
      return event->window.begin != Scenario::kFirstEventTime;
    });
    EXPECT_GE(expect_one_price_in_events(false), 10);
  }

  void expect_finals_and_reads(const std::string& view) {
    constexpr int kWindows = 12;
    subscribe(view, window::Emit::kFinal);
    keep_changing();
    for (int end = 20; end <= 20 * kWindows; end += 20) {
      for (int second = end - 20; second < end; second += 5) add_records(second);
      sql("CALL seal('r', {})", at(end));
      const auto is_its_final = [&](const window::EventPtr& event) {
        return event->rows.rows > 0 && event->window.end == Scenario::kFirstEventTime + 1s * end;
      };
      ASSERT_TRUE(world.run_until([&] { return std::ranges::any_of(events, is_its_final); }, 5s));
      EXPECT_THAT(sql("SELECT hi - lo FROM {}", view), testing::Each(0));
    }
    EXPECT_GE(expect_one_price_in_events(true), kWindows);
  }

  void expect_one_price_in_a_stack(std::string_view options) {
    create_view(options, "TUMBLE(r, ts, '5 seconds')");
    sql("CREATE MATERIALIZED VIEW above AS SELECT min(lo) AS lo, max(hi) AS hi, window_start "
        "FROM TUMBLE(v, window_start, '20 seconds') GROUP BY window_start");
    expect_finals_and_reads("above");
    EXPECT_GT(nodes.counters()["window_pinned_sources_total"], 0);
  }
};

TEST_F(OnePrice, AllPartitionsJoinOneVersionInFinalsAndReads) {
  start(false);
  create_view("revise_every = '1 second'", "TUMBLE(r, ts, '20 seconds')");
  expect_finals_and_reads("v");
}

class OnePriceInEitherKind : public OnePrice, public testing::WithParamInterface<bool> {
 protected:
  OnePriceInEitherKind() { start(GetParam()); }
};

TEST_P(OnePriceInEitherKind, RevisionsKeepComing) { expect_revisions(""); }
TEST_P(OnePriceInEitherKind, TheShardsOfARevisionAgree) { expect_revisions(", meter"); }
TEST_P(OnePriceInEitherKind, AViewOnAView) { expect_one_price_in_a_stack("revise_every = '1 second'"); }
TEST_P(OnePriceInEitherKind, AViewOnARollup) { expect_one_price_in_a_stack("retention = '10 years'"); }

INSTANTIATE_TEST_SUITE_P(Colocated, OnePriceInEitherKind, testing::Bool());

}  // namespace
}  // namespace millrace::simulation
