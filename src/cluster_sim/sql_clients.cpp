#include "cluster_sim/sql_clients.h"

#include "query/service.h"

namespace millrace::simulation {
namespace {

window::Status status_named(std::string_view name) {
  using enum window::Status;
  for (const window::Status status : {kProvisional, kIncomplete, kFinal, kRestated}) {
    if (name_of(status) == name) return status;
  }
  return kFailed;
}

}  // namespace

std::string literal(Timestamp time) {
  const std::chrono::hh_mm_ss clock(time - floor_to(time, 24h));
  const std::chrono::year_month_day date(std::chrono::floor<std::chrono::days>(time));
  return fmt::format("timestamptz '{}-{:02}-{:02} {:02}:{:02}:{:02}.{:06}+00'", static_cast<int>(date.year()),
                     static_cast<unsigned>(date.month()), static_cast<unsigned>(date.day()),
                     clock.hours().count(), clock.minutes().count(), clock.seconds().count(),
                     clock.subseconds().count());
}

std::vector<Reading> readings_in(std::span<const Batch> batches) {
  std::vector<Reading> rows;
  for (const Batch& batch : batches) {
    for (size_t row = 0; row < batch.rows; ++row) {
      rows.push_back({{timestamp(batch.columns[1].as<int64_t>()[row]), batch.columns[0].as<int32_t>()[row]},
                      batch.columns[2].as<int32_t>()[row]});
    }
  }
  return rows;
}

Task<std::vector<Batch>> run_sql(node::Node& node, std::string sql) {
  query::Session session(node.queries, "admin");
  const auto execution = co_await session.execute(query::Statement::parse(sql).front());
  std::vector<Batch> batches;
  if (execution->kind() != query::Execution::Kind::kRows) co_return batches;
  while (std::optional<Batch> batch = co_await execution->next()) batches.push_back(std::move(*batch));
  co_return batches;
}

Task<std::optional<std::vector<Batch>>> attempt_sql(Stage& stage, size_t at, std::string sql) {
  sim::Machine& machine = stage.nodes.machine(at);
  try {
    std::vector<Batch> batches = co_await run_sql(*stage.nodes.node(at), sql);
    if (machine.running()) co_return batches;
  } catch (const Error& error) {
    ++stage.counters["statements_failed_" + error.code()];
    spdlog::debug("{}: {}", sql, error.message());
    // A node that is cut off from the catalog may not know of a view yet.
    const bool excused = error.is(sqlstate::kUnavailable) || error.is(sqlstate::kUndefinedTable) ||
                         (!stage.scenario.mild && (error.is(sqlstate::kIo) || error.is(sqlstate::kDamaged)));
    if (!excused && machine.running())
      stage.fail(fmt::format("{} failed with {}: {}", sql, error.code(), error.message()));
  }
  co_return std::nullopt;
}

SqlClients::SqlClients(Stage& stage, const Feeds& feeds)
    : stage_(stage), feeds_(feeds), created_(stage.scenario.views.size()) {
  created_.front() = true;
  stage.read_everywhere = [this] {
    const Timestamp from = stage_.scenario.event_time(stage_.world.elapsed() - 5s);
    for (size_t at = 0; at < stage_.nodes.size(); ++at) {
      if (!stage_.nodes.node(at) || !stage_.nodes.node(at)->ready()) continue;
      stage_.nodes.spawn(at, [this, at, from] { return scan_and_forget(at, from); });
    }
  };
}

bool SqlClients::finished() const {
  return std::ranges::count(created_, false) == 0 && (!restating_ || restated_);
}

void SqlClients::tick() {
  if (stage_.healed ? finished() : !stage_.random.chance(0.25)) return;
  // A paused node too: it then acts on what it believed before, the moment that it resumes.
  const size_t at = stage_.random.below(stage_.nodes.size());
  if (stage_.nodes.node(at) && stage_.nodes.node(at)->ready())
    stage_.nodes.spawn(at, [this, at] { return act(at); });
}

Task<> SqlClients::act(size_t at) {
  sim::Random& random = stage_.random;
  const Timestamp now = stage_.scenario.event_time(stage_.world.elapsed());
  const Timestamp from = now - random.between(1s, random.chance(0.7) ? 10s : 200s);
  const size_t view = random.below(created_.size());
  const uint64_t choice = random.below(20);
  if (!created_[view] && (choice < 4 || stage_.healed)) {
    co_await create_view(at, view);
  } else if (choice == 4 || (restating_ && !restated_ && stage_.healed)) {
    co_await restate(at);
  } else if (stage_.healed) {
    co_return;
  } else if (choice == 5) {
    co_await churn_schema(at);
  } else if (choice < 8) {
    co_await find_merger(at);
  } else if (choice < 12 && created_[view]) {
    co_await read_view(at, stage_.scenario.views[view], {from, now + 10s});
  } else if (choice >= 18) {
    co_await aggregate(at, from);
  } else {
    co_await scan(at, from);
  }
}

Task<bool> SqlClients::scan(size_t at, Timestamp from) {
  // All give the same rows. They are divided into rounds, by component, and by key, with helpers or without.
  constexpr std::array<std::string_view, 4> kForms{
      "SELECT meter, ts, load FROM readings WHERE ts >= {}",
      "SELECT meter, ts, load FROM readings WHERE ts >= {} AND meter <> -1",
      "SELECT abs(meter), ts, sum(load)::int FROM readings WHERE ts >= {} GROUP BY 1, 2",
      "SELECT meter, ts, sum(load)::int FROM readings WHERE ts >= {} GROUP BY 1, 2",
  };
  const Model::Moment began = stage_.model.now();
  const auto batches =
      co_await attempt_sql(stage_, at, fmt::format(fmt::runtime(stage_.random.pick(kForms)), literal(from)));
  if (!batches) co_return false;
  stage_.check([&] { stage_.model.check_scan(readings_in(*batches), from, began); });
  ++stage_.counters["scans_checked"];
  co_return true;
}

Task<bool> SqlClients::aggregate(size_t at, Timestamp from) {
  static const ViewSpec kTotals{
      .name = "an ad-hoc query", .slide = 10min, .size = 10min, .by_meter = true, .is_ad_hoc = true};
  Sighting sighting{&kTotals, from + kTotals.size, window::Status::kProvisional, {}, stage_.model.now()};
  const auto batches = co_await attempt_sql(
      stage_, at,
      fmt::format("SELECT min(ts), max(ts), meter, count(*), sum(load), max(load) FROM readings "
                  "WHERE ts >= {} AND ts < {} GROUP BY meter",
                  literal(from), literal(sighting.end)));
  if (!batches) co_return false;
  sighting.seen_at = stage_.world.elapsed();
  stage_.check([&] {
    for (const Batch& batch : *batches) {
      for (size_t row = 0; row < batch.rows; ++row) add_row(sighting.rows, batch, row);
    }
  });
  sightings_.push_back(std::move(sighting));
  co_return true;
}

Task<bool> SqlClients::read_view(size_t at, const ViewSpec& view, TimeRange ends) {
  const Timestamp passed = stage_.watermarks.empty() ? kBeginningOfTime : stage_.watermarks.rbegin()->first;
  const Model::Moment began = stage_.model.now();
  // With a condition on groups, saved windows are read though the mergers hold them too.
  const std::string_view of_all_groups = at % 2 == 0 ? " AND g >= -1" : "";
  const auto batches =
      co_await attempt_sql(stage_, at,
                           fmt::format("SELECT * FROM {} WHERE window_end >= {} AND window_end < {}{}",
                                       view.name, literal(ends.begin), literal(ends.end), of_all_groups));
  if (!batches) co_return false;

  // A window without rows must have none that were saved. One that is only provisional may not be shown yet.
  std::map<Timestamp, Sighting> windows;

  for (Timestamp end = floor_to(ends.begin, view.slide) + view.slide; end < ends.end; end += view.slide) {
    if (end > passed || end - view.size < stage_.model.kept_from(view)) continue;
    windows[end] = {&view, end, window::Status::kProvisional, {}, began, stage_.world.elapsed()};
  }
  stage_.check([&] {
    for (const Batch& batch : *batches) {
      for (size_t row = 0; row < batch.rows; ++row) {
        const Timestamp end = timestamp(batch.columns[1].as<int64_t>()[row]);
        Sighting& sighting = windows[end];
        sighting = {&view,
                    end,
                    status_named(batch.columns[6].string(row)),
                    std::move(sighting.rows),
                    began,
                    stage_.world.elapsed()};
        add_row(sighting.rows, batch, row);
      }
    }
  });
  for (auto& [end, sighting] : windows) sightings_.push_back(std::move(sighting));
  ++stage_.counters["view_reads_checked"];
  co_return true;
}

Task<> SqlClients::create_view(size_t at, size_t view) {
  const std::optional<size_t> source = stage_.scenario.views[view].source;
  if (source && !created_[*source]) co_return co_await create_view(at, *source);
  stage_.on_cue(Stage::Cue::kChangingSchema);
  if (co_await attempt_sql(stage_, at, stage_.scenario.views[view].create_statement())) created_[view] = true;
}

Task<> SqlClients::churn_schema(size_t at) {
  const std::array<std::string, 5> statements = {
      fmt::format("ALTER TABLE readings ADD COLUMN IF NOT EXISTS added{} text", stage_.random.below(3)),
      "CREATE TABLE IF NOT EXISTS spare (ts timestamptz PRIMARY KEY) WITH (event_time = 'ts', partitions = "
      "1)",
      "DROP TABLE IF EXISTS spare",
      ViewSpec{.name = "passing", .slide = 3s, .size = 6s}.create_statement(),
      "DROP MATERIALIZED VIEW IF EXISTS passing",
  };
  stage_.on_cue(Stage::Cue::kChangingSchema);
  co_await attempt_sql(stage_, at, stage_.random.pick(statements));
}

// Once a run, and repeated until it is known to have happened.
Task<> SqlClients::restate(size_t at) {
  if (!stage_.scenario.allowed_lateness) co_return;
  if (!restating_) {
    const Timestamp end = feeds_.made_from();
    const TimeRange period{end - stage_.random.between(1s, 30s), end};
    if (period.begin < stage_.scenario.kept_from(10min) || !stage_.model.begin_restatement(period)) co_return;
    restating_ = period;
  }
  if (restated_) co_return;
  const std::string call =
      fmt::format("CALL restate('readings', {}, {})", literal(restating_->begin), literal(restating_->end));
  if (!co_await attempt_sql(stage_, at, call)) co_return;
  restated_ = true;
  ++stage_.counters["restatements"];
  stage_.check([&] { stage_.model.end_restatement(); });
}

Task<> SqlClients::find_merger(size_t at) {
  const std::vector<window::ViewStatus> views = co_await stage_.nodes.node(at)->windows.status();
  if (!views.empty()) stage_.merger = stage_.random.pick(views).merger;
}

void SqlClients::judge_all() const {
  for (const Sighting& sighting : sightings_) judge(stage_.model, sighting);
}

}  // namespace millrace::simulation
