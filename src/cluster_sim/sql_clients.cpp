#include "cluster_sim/sql_clients.h"

#include "cluster_sim/statements.h"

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

SqlClients::SqlClients(Stage& stage) : stage_(stage), created_(stage.scenario.views.size()) {
  std::fill_n(created_.begin(), stage.scenario.first_views, true);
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
  if (stage_.scenario.steady) {
    // Any other statement has its own reasons to scan.
    const ViewSpec& spec = stage_.scenario.views[view];
    const TimeRange closed{std::max(from, Scenario::kFirstEventTime + spec.size), shown_through(spec)};
    if (stage_.scenario.has_analysts && choice < 8 && !window::is_empty(closed))
      co_await read_view(at, spec, closed);
  } else if (!created_[view] && (choice < 4 || stage_.healed)) {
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
  } else if (choice == 17 && stage_.scenario.has_dimensions) {
    co_await scan_dimension(at, random.chance(0.5) ? stage_.model.wiring : stage_.model.districts);
  } else if (choice >= 18) {
    co_await aggregate(at, from);
  } else {
    co_await scan(at, from);
  }
}

Task<bool> SqlClients::scan(size_t at, Timestamp from) {
  // All give the same rows. They are divided into rounds, by component, and by key, with helpers or without.
  constexpr std::array<std::string_view, 4> kForms{
      "SELECT meter, ts, load, version FROM readings WHERE ts >= {}",
      "SELECT meter, ts, load, version FROM readings WHERE ts >= {} AND meter <> -1",
      "SELECT abs(meter), ts, sum(load)::int, max(version) FROM readings WHERE ts >= {} GROUP BY 1, 2",
      "SELECT meter, ts, sum(load)::int, max(version) FROM readings WHERE ts >= {} GROUP BY 1, 2",
  };
  const Moment began = stage_.model.now();
  const auto answer =
      co_await attempt_sql(stage_, at, fmt::format(fmt::runtime(stage_.random.pick(kForms)), literal(from)));
  if (!answer) co_return false;
  stage_.check([&] { stage_.model.readings.check_scan(rows_in(answer->batches), from, began); });
  ++stage_.counters["scans_checked"];
  co_return true;
}

Task<bool> SqlClients::scan_dimension(size_t at, Ledger& dimension) {
  const Moment began = stage_.model.now();
  const auto answer = co_await attempt_sql(stage_, at, select_all(dimension.table()));
  if (answer) stage_.check([&] { dimension.check_scan(rows_in(answer->batches), kBeginningOfTime, began); });
  co_return answer.has_value();
}

Task<bool> SqlClients::aggregate(size_t at, Timestamp from) {
  static const ViewSpec kTotals{
      .name = "an ad-hoc query", .slide = 10min, .size = 10min, .by_meter = true, .is_ad_hoc = true};
  Sighting sighting{&kTotals, from + kTotals.size, window::Status::kProvisional, {}, stage_.model.now()};
  const auto answer = co_await attempt_sql(
      stage_, at,
      fmt::format("SELECT min(ts), max(ts), meter, count(*), sum(load), max(load) FROM readings "
                  "WHERE ts >= {} AND ts < {} GROUP BY meter",
                  literal(from), literal(sighting.end)));
  if (!answer) co_return false;
  sighting.seen_at = stage_.model.now();
  sighting.is_read = true;
  stage_.check([&] {
    for (const Batch& batch : answer->batches) {
      for (size_t row = 0; row < batch.rows; ++row) add_row(sighting.rows, batch, row);
    }
  });
  sightings_.push_back(std::move(sighting));
  co_return true;
}

// A read that begins now must show the windows that end by this. Later ones may be open, and not shown yet.
Timestamp SqlClients::shown_through(const ViewSpec& view) const {
  const auto last_of = [](const auto& watermarks) {
    return watermarks.empty() ? Scenario::kBeforeAllWindows : watermarks.rbegin()->first;
  };
  const Timestamp stated = last_of(stage_.watermarks);
  if (!stage_.has_begun_long_write) return stated;
  // It may hold the watermark behind what the feeds have stated.
  const Timestamp reached =
      std::max(last_of(stage_.told_watermarks),
               stage_.model.readings.newest_time().value_or(Scenario::kBeforeAllWindows));
  return std::min(stated, view.end_after(std::max(reached, Scenario::kBeforeAllWindows)));
}

Task<bool> SqlClients::read_view(size_t at, const ViewSpec& view, TimeRange ends) {
  const Timestamp passed = shown_through(view);
  const Moment began = stage_.model.now();
  // With a condition on groups, saved windows are read though the mergers hold them too.
  const std::string_view of_all_groups = at % 2 == 0 ? " AND g >= -1" : "";
  // Without window_status, a view of rows is read from the table.
  const bool is_direct = view.is_of_rows && !stage_.scenario.retention && at % 3 == 1;
  const auto answer = co_await attempt_sql(
      stage_, at,
      fmt::format("SELECT {} FROM {} WHERE window_end >= {} AND window_end < {}{}",
                  is_direct ? "window_start, window_end, g, n, total, top, 'provisional'" : "*", view.name,
                  literal(ends.begin), literal(ends.end), of_all_groups));
  if (!answer) co_return false;

  // A window without rows must have none that were saved. One that is only provisional may not be shown yet.
  std::map<Timestamp, Sighting> windows;
  const auto sighting_of = [&, now = stage_.model.now()](Timestamp end) -> Sighting& {
    const Sighting empty{&view, end, window::Status::kProvisional, {}, began, now, now, true};
    return windows.try_emplace(end, empty).first->second;
  };
  for (const Timestamp end : view.ends_in({ends.begin, std::min(ends.end, passed + 1us)})) sighting_of(end);
  stage_.check([&] {
    for (const Batch& batch : answer->batches) {
      for (size_t row = 0; row < batch.rows; ++row) {
        Sighting& sighting = sighting_of(timestamp(batch.columns[1].as<int64_t>()[row]));
        const Timestamp start = timestamp(batch.columns[0].as<int64_t>()[row]);
        require(view.is_edge(sighting.end) && start == view.start_of(sighting.end),
                "{} has a window from {} to {}", view.name, show(start), show(sighting.end));
        sighting.status = status_named(batch.columns.back().string(row));
        add_row(sighting.rows, batch, row);
      }
    }
  });
  for (auto& [end, sighting] : windows) sightings_.push_back(std::move(sighting));
  ++stage_.counters["view_reads_checked"];
  if (view.reach > 0s) ++stage_.counters["previous_view_reads_checked"];
  if (view.is_of_rows) ++stage_.counters["row_view_reads_checked"];
  co_return true;
}

Task<bool> SqlClients::recompute_view(size_t at, const ViewSpec& view) {
  const auto rows_of = [from = literal(std::max(stage_.model.kept_from() + view.reach + 10s,
                                                Scenario::kBeforeAllWindows))](const std::string& source) {
    return fmt::format(
        "SELECT concat_ws(' ', window_end, g, n, total, top, low, kinds, latest, note) AS line FROM {} AS w "
        "WHERE window_start >= {}",
        source, from);
  };
  const std::string query =
      stage_.model.replacements.contains(view.name) ? view.replacement().query() : view.query();
  // Pairing sorts the records. A tiny node gives a query under 1 MiB, which one batch in each operator can
  // fill.
  const bool may_lack_memory = view.reach > 0s && stage_.scenario.memory_bytes <= 8 << 20;
  const auto answer = co_await attempt_sql(
      stage_, at,
      fmt::format("SELECT line FROM ({} UNION ALL {}) AS lines GROUP BY 1 HAVING count(*) <> 2",
                  rows_of(view.name), rows_of("(" + query + ")")),
      may_lack_memory ? sqlstate::kOutOfMemory : std::string_view());
  if (!answer) co_return false;
  if (answer->is_refused) ++stage_.counters["recomputations_short_of_memory"];
  for (const Batch& batch : answer->batches) {
    if (batch.rows > 0)
      stage_.fail(fmt::format("{} and its query differ in {}", view.name, batch.columns[0].string(0)));
  }
  co_return true;
}

Task<> SqlClients::create_view(size_t at, size_t view) {
  const std::optional<size_t> source = stage_.scenario.views[view].source;
  if (source && !created_[*source]) co_return co_await create_view(at, *source);
  stage_.on_cue(Stage::Cue::kChangingSchema);
  if (!co_await attempt_sql(stage_, at, stage_.scenario.views[view].create_statement())) co_return;
  created_[view] = true;
  stage_.model.note_created(stage_.scenario.views[view].name);
}

Task<> SqlClients::churn_schema(size_t at) {
  const auto join = stage_.scenario.has_dimensions ? ViewSpec::Join::kLeft : ViewSpec::Join::kNone;
  constexpr std::array kAdded = {"added0 text", "added1 time", "added2 bytea"};
  const size_t added = stage_.random.below(kAdded.size()), dropped = stage_.random.below(kAdded.size());
  const std::string add = fmt::format("ALTER TABLE readings ADD COLUMN IF NOT EXISTS {}", kAdded[added]);
  const std::string drop = fmt::format("ALTER TABLE readings DROP COLUMN IF EXISTS added{}", dropped);
  const std::array<std::string, 6> statements = {
      add,
      drop,
      "CREATE TABLE IF NOT EXISTS spare (ts timestamptz PRIMARY KEY) WITH (event_time = 'ts', partitions = "
      "1)",
      "DROP TABLE IF EXISTS spare",
      ViewSpec{.name = "passing", .slide = 3s, .size = 6s, .districts = join}.create_statement(),
      "DROP MATERIALIZED VIEW IF EXISTS passing",
  };
  stage_.on_cue(Stage::Cue::kChangingSchema);
  const std::string sql = stage_.random.pick(statements);
  if (sql == drop) may_be_dropped_.insert(dropped);
  // A table with a lake cannot use the name of a dropped column again.
  const bool may_be_refused = sql == add && stage_.scenario.has_lake;
  const auto answer =
      co_await attempt_sql(stage_, at, sql, may_be_refused ? sqlstate::kHasDependents : std::string_view());
  if (answer && answer->is_refused && !may_be_dropped_.contains(added))
    stage_.fail(fmt::format("{} was refused, though no column of that name was dropped", sql));
}

// Once a run, and repeated until it is known to have happened.
Task<> SqlClients::restate(size_t at) {
  if (!stage_.scenario.allowed_lateness && !stage_.scenario.changes_lateness) co_return;
  if (!restating_) {
    const Timestamp end = stage_.scenario.event_time(stage_.world.elapsed());
    restating_ = {end - stage_.random.between(1s, 30s), end};
    stage_.model.readings.begin_restatement(*restating_);
  }
  if (restated_) co_return;
  const std::string call =
      fmt::format("CALL restate('readings', {}, {})", literal(restating_->begin), literal(restating_->end));
  if (!co_await attempt_sql(stage_, at, call)) co_return;
  restated_ = true;
  ++stage_.counters["restatements"];
  stage_.check([&] { stage_.model.readings.end_restatement(); });
}

Task<> SqlClients::find_merger(size_t at) {
  const std::vector<window::ViewStatus> views = co_await stage_.nodes.node(at)->windows.status();
  if (!views.empty()) stage_.merger = stage_.random.pick(views).merger;
}

void SqlClients::judge_all() const {
  // A window that a running write has kept open is shown only once a record is within one slide of its end.
  const auto may_be_unshown = [&](const Sighting& sighting) {
    if (!sighting.rows.empty() || sighting.view->is_ad_hoc) return false;
    const auto was_open = [&](const auto& held) {
      return held.first < sighting.end && held.second >= sighting.due.elapsed;
    };
    const auto was_closed = [&](const auto& told) {
      return told.first >= sighting.end && told.second < sighting.due.elapsed;
    };
    const Ledger& readings = stage_.model.readings;
    const auto was_saved = [&](const auto& record) {
      return readings.known_state(record.first, sighting.due).version > 0;
    };
    return std::ranges::any_of(stage_.held_by_writes, was_open) &&
           std::ranges::none_of(stage_.told_watermarks, was_closed) &&
           std::ranges::none_of(readings.within({sighting.end - sighting.view->slide, sighting.end}),
                                was_saved);
  };
  for (const Sighting& sighting : sightings_) {
    if (!may_be_unshown(sighting)) judge(stage_.model, sighting);
  }
}

}  // namespace millrace::simulation
