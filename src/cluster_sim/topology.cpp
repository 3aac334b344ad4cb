#include "cluster_sim/topology.h"

#include <fmt/ranges.h>

#include "cluster_sim/sql_clients.h"

namespace millrace::simulation {
namespace {

constexpr int64_t kSlideSeconds = 2;
constexpr int64_t kSizeSeconds = 6;
constexpr int64_t kNoFeeder = -1;

// Times are seconds since 1970.
using Table = std::vector<std::vector<int64_t>>;

Task<std::optional<Table>> read_table(Stage& stage, size_t at, std::string sql) {
  const auto batches = co_await attempt_sql(stage, at, std::move(sql));
  if (!batches) co_return std::nullopt;
  Table table;
  for (const Batch& batch : *batches) {
    for (size_t row = 0; row < batch.rows; ++row) {
      table.emplace_back();
      for (const Column& column : batch.columns) table.back().push_back(column.as<int64_t>()[row]);
    }
  }
  std::ranges::sort(table);
  co_return table;
}

// Rows of meter, time and a value, in order.
Task<std::optional<std::pair<Table, Table>>> read_tables(Stage& stage, size_t at) {
  constexpr auto kSelect = "SELECT meter::bigint, extract(epoch FROM ts)::bigint, {}::bigint FROM {}";
  const std::optional<Table> readings =
      co_await read_table(stage, at, fmt::format(kSelect, "load", "metered"));
  const std::optional<Table> wiring =
      co_await read_table(stage, at, fmt::format(kSelect, "feeder", "wiring"));
  if (!readings || !wiring) co_return std::nullopt;
  co_return std::pair(*readings, *wiring);
}

// A view shows open windows only through the first that ends after its last record.
Timestamp shown_unsealed(const Table& readings) {
  if (readings.empty()) return Scenario::kFirstEventTime;
  const int64_t last = std::ranges::max(readings, {}, [](const auto& reading) { return reading[1]; })[1];
  return std::min(Scenario::kFirstEventTime, Timestamp(1s * (last / kSlideSeconds + 1) * kSlideSeconds));
}

struct JoinedView {
  std::string_view name;
  std::string_view options;
  bool is_left;
  bool sums;  // Otherwise it takes the greatest, which cannot be subtracted from.

  std::string create_statement() const {
    return fmt::format(
        "CREATE MATERIALIZED VIEW {} {} AS SELECT window_end, feeder, count(*) AS n, {}(m.load) AS load FROM "
        "HOP(metered, ts, '{} seconds', '{} seconds') m {} JOIN AS_OF(wiring, m.ts) w ON w.meter = m.meter "
        "GROUP BY 1, 2",
        name, options, sums ? "sum" : "max", kSlideSeconds, kSizeSeconds, is_left ? "LEFT" : "");
  }

  std::string select_statement(Timestamp through) const {
    return fmt::format(
        "SELECT extract(epoch FROM window_end)::bigint, coalesce(feeder, {})::bigint, n, load::bigint FROM "
        "{} "
        "WHERE window_end BETWEEN {} AND {}",
        kNoFeeder, name, literal(Scenario::kFirstEventTime - 1min), literal(through));
  }

  Table compute(const Table& readings, const Table& wiring, Timestamp through) const {
    std::map<std::pair<int64_t, int64_t>, std::pair<int64_t, int64_t>> groups;
    for (const std::vector<int64_t>& reading : readings) {
      int64_t feeder = kNoFeeder;
      for (const std::vector<int64_t>& row : wiring) {
        if (row[0] == reading[0] && row[1] <= reading[1]) feeder = row[2];
      }
      if (feeder == kNoFeeder && !is_left) continue;
      const int64_t last_end = std::min(reading[1] + kSizeSeconds, through.time_since_epoch() / 1s);
      for (int64_t end = (reading[1] / kSlideSeconds + 1) * kSlideSeconds; end <= last_end;
           end += kSlideSeconds) {
        auto& [count, load] = groups[{end, feeder}];
        ++count;
        load = sums ? load + reading[2] : std::max(load, reading[2]);
      }
    }
    Table rows;
    for (const auto& [group, values] : groups)
      rows.push_back({group.first, group.second, values.first, values.second});
    return rows;
  }
};

constexpr JoinedView kViews[] = {{"feeder_totals", "WITH (retention = '5 years')", true, true},
                                 {"feeder_peaks", "", false, false}};

}  // namespace

std::vector<std::string> Topology::create_statements() {
  std::vector<std::string> statements = {
      "CREATE TABLE metered (meter int, ts timestamptz, load int, PRIMARY KEY (meter, ts)) WITH (event_time "
      "= "
      "'ts', lateness = '1 hour', partitions = 2)",
      fmt::format("CREATE TABLE wiring {} WITH (valid_from = 'ts', colocate_with = 'metered', version_column "
                  "= 'version')",
                  Corrector::kColumns)};
  for (const JoinedView& view : kViews) statements.push_back(view.create_statement());
  return statements;
}

void Topology::tick() {
  if (stage_.healed || stage_.world.elapsed() < quiet_until_) return;
  wiring_.tick();
  if (const std::optional<size_t> at = stage_.random.chance(0.6) ? stage_.draw_node() : std::nullopt)
    stage_.nodes.spawn(*at, [this, at] { return act(*at); });
}

Task<> Topology::act(size_t at) {
  const Timestamp time = floor_to(present(), 1s);
  if (const uint64_t choice = stage_.random.below(20); choice == 0 && stage_.random.chance(0.5)) {
    co_await erase_meter(at);
  } else if (choice < 12) {
    co_await insert_readings(at);
  } else if (choice < 14) {
    co_await attempt_sql(
        stage_, at,
        fmt::format("DELETE FROM metered WHERE meter = {} AND ts = {}", stage_.random.below(kMeters),
                    literal(time - 1s * stage_.random.below(8))));
  } else if (choice < 19) {
    if (co_await attempt_sql(stage_, at, fmt::format("CALL seal('metered', {})", literal(time))))
      sealed_through_ = std::max(sealed_through_, {time});
  } else {
    quiet_until_ = stage_.world.elapsed() + 1s;
    co_await sleep(stage_.nodes.machine(at).runtime(), 300ms);
    co_await read_back(at);
  }
}

Task<> Topology::erase_meter(size_t at) {
  const auto meter = static_cast<int32_t>(stage_.random.below(kMeters / 2));
  wiring_.expect_erasure(meter);
  co_await attempt_sql(stage_, at, fmt::format(R"(CALL erase('metered', '{{"meter": {}}}'))", meter));
}

Task<> Topology::insert_readings(size_t at) {
  std::vector<std::string> rows;
  for (size_t left = 1 + stage_.random.below(4); left > 0; --left) {
    const uint64_t meter = stage_.random.below(kMeters);
    const Timestamp time =
        floor_to(present(), 1s) + 4s - 1s * stage_.random.below(stage_.random.chance(0.8) ? 4 : 20);
    rows.push_back(fmt::format("({}, {}, {})", meter, literal(time),
                               (meter * 37 + time.time_since_epoch() / 1s * 11) % 100));
  }
  co_await attempt_sql(
      stage_, at, fmt::format("INSERT INTO metered VALUES {} ON CONFLICT DO NOTHING", fmt::join(rows, ", ")));
}

Task<bool> Topology::read_back(size_t at) {
  const std::optional<Timestamp> sealed = sealed_through_;
  const auto before = co_await read_tables(stage_, at);
  const Timestamp through = sealed.value_or(shown_unsealed(before ? before->first : Table()));
  std::vector<Table> shown;
  for (const JoinedView& view : kViews) {
    const std::optional<Table> rows = co_await read_table(stage_, at, view.select_statement(through));
    if (!rows) co_return false;
    shown.push_back(*rows);
  }
  if (!before || before != co_await read_tables(stage_, at)) co_return false;
  for (size_t i = 0; i < shown.size(); ++i) {
    const Table computed = kViews[i].compute(before->first, before->second, through);
    Table wrong;
    Table missing;
    std::ranges::set_difference(shown[i], computed, std::back_inserter(wrong));
    std::ranges::set_difference(computed, shown[i], std::back_inserter(missing));
    if (shown[i] != computed)
      stage_.fail(fmt::format("the joined view {} has {} instead of {}", kViews[i].name, wrong, missing));
    stage_.counters["joined_rows_checked"] += computed.size();
  }
  co_return co_await wiring_.scan(at);
}

}  // namespace millrace::simulation
