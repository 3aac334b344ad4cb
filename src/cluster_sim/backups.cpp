#include "cluster_sim/backups.h"

#include "cluster_sim/epilogue.h"

namespace millrace::simulation {

Backups::Backups(Stage& stage) : stage_(stage), restores_beside_(stage.random.chance(0.5)) {
  tasks_.spawn(run());
}

backup::Session Backups::session() {
  return {rpc_, stage_.nodes.addresses(), [](const std::string& line) { spdlog::info("{}", line); }};
}

Task<> Backups::run() {
  Runtime& runtime = machine_.runtime();
  const backup::Place place{{}, store_};
  // The second builds on the first, and removes it.
  for (int backups = 0; backups < 2; ++backups) {
    const Duration pause = stage_.random.between(1s, stage_.scenario.duration / (restores_beside_ ? 3 : 2));
    // After the healing, a pause would use up the time that the cluster has for the backup.
    for (const Instant end = runtime.now() + pause; runtime.now() < end && !stage_.healed;)
      co_await sleep(runtime, std::min<Duration>(end - runtime.now(), 1s));
    co_await insist("backups", [&] -> Task<> {
      began_ = stage_.model.now();
      const backup::Taken taken = co_await backup::save(session(), place);
      ended_ = stage_.model.now();
      co_await backup::keep_newest(runtime, store_, taken, 1, session().report);
    });
  }
  if (!restores_beside_) co_return;
  restore_began_ = stage_.model.now();
  co_await insist("restores", [&] -> Task<> {
    // Only its last answer may have been lost.
    const partition::TablePtr table = (co_await session().state()).stream_table("restored");
    if (!table || table->is_restoring)
      co_await backup::restore(
          session(), place,
          {.table = stage_.scenario.is_in_schema() ? "grid.readings" : "readings", .new_name = "restored"});
  });
}

Task<> Backups::insist(std::string what, std::function<Task<>()> command) {
  for (bool has_failed = false;; co_await sleep(machine_.runtime(), 500ms)) {
    const Duration sent_at = stage_.world.elapsed();
    try {
      co_await command();
      ++stage_.counters[what + (stage_.healed ? "" : "_under_faults")];
      co_return;
    } catch (const Error& error) {
      ++stage_.counters[fmt::format("{}_failed_{}", what, error.code())];
      spdlog::info("one of the {} failed: {}", what, error.message());
      // A change of the catalog that an earlier try gave up on may still be made.
      const bool is_overtaken = has_failed && error.is(sqlstate::kDuplicateTable);
      // Columns and views may be added faster than a backup can begin again.
      const bool gave_up = error.is(sqlstate::kCancelled) &&
                           (error.message().contains("has begun") || stage_.was_disturbed(sent_at));
      if (!is_overtaken && !gave_up) stage_.judge_error("one of the " + what, error, sent_at);
      has_failed = true;
    }
  }
}

Task<bool> Backups::read_back(size_t at) {
  const auto answer = co_await attempt_sql(stage_, at, "SELECT meter, ts, load, version FROM restored");
  if (!answer) co_return false;
  stage_.check([&] {
    stage_.model.readings.check_scan(rows_in(answer->batches), kBeginningOfTime, began_, restore_began_,
                                     ended_);
  });
  co_return true;
}

class Backups::Restore : Epilogue {
 public:
  Restore(Backups& backups, Timestamp watermark) : Epilogue(backups.stage_, watermark), backups_(backups) {}

  void play() {
    await_health();
    if (stage_.scenario.is_in_schema()) sql("DROP SCHEMA IF EXISTS grid CASCADE");
    for (const char* table : {"readings", "districts", "widening", "expiring", "spare"})
      sql(fmt::format("DROP TABLE IF EXISTS {} CASCADE", table));
    const std::string complaint = run("the restore", restore());
    require(complaint.empty(), "the restore failed: {}", complaint);
    stage_.model.rewind(backups_.began_, backups_.ended_);
    for (const ViewSpec& view : stage_.scenario.views) {
      if (!stage_.model.is_created(view.name, backups_.began_)) sql(view.create_statement());
    }
    subscribe();
    write_steps(true);
    judge_views();
    ++stage_.counters["restores_in_place"];
  }

 private:
  Task<std::string> restore() {
    try {
      co_await backup::restore(backups_.session(), {{}, backups_.store_}, {});
      co_return "";
    } catch (const Error& error) {
      co_return error.message();
    }
  }

  Backups& backups_;
};

void Backups::restore_in_place(Timestamp watermark) { Restore(*this, watermark).play(); }

}  // namespace millrace::simulation
