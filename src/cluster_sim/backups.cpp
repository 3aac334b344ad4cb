#include "cluster_sim/backups.h"

#include "cluster_sim/sql_clients.h"

namespace millrace::simulation {

Backups::Backups(Stage& stage) : stage_(stage) { tasks_.spawn(run()); }

backup::Session Backups::session() {
  return {rpc_, stage_.nodes.addresses(), [](const std::string& line) { spdlog::info("{}", line); }};
}

Task<> Backups::run() {
  Runtime& runtime = machine_.runtime();
  const backup::Place place{{}, store_};
  // The second builds on the first, and removes it.
  for (int backups = 0; backups < 2; ++backups) {
    co_await sleep(runtime, stage_.random.between(1s, stage_.scenario.duration / 3));
    co_await insist("backups", [&] -> Task<> {
      began_ = stage_.model.now();
      const backup::Taken taken = co_await backup::save(session(), place);
      co_await backup::keep_newest(runtime, store_, taken, 1, session().report);
    });
  }
  co_await insist("restores", [&] -> Task<> {
    // Only its last answer may have been lost.
    const partition::TablePtr table = (co_await session().state()).stream_table("restored");
    if (!table || table->is_restoring)
      co_await backup::restore(session(), place, {.table = "readings", .new_name = "restored"});
  });
}

Task<> Backups::insist(std::string what, std::function<Task<>()> command) {
  for (;; co_await sleep(machine_.runtime(), 500ms)) {
    try {
      co_await command();
      ++stage_.counters[what + (stage_.healed ? "" : "_under_faults")];
      co_return;
    } catch (const Error& error) {
      ++stage_.counters[fmt::format("{}_failed_{}", what, error.code())];
      spdlog::info("one of the {} failed: {}", what, error.message());
      // A change of the catalog that an earlier try gave up on may still be made.
      const bool excused =
          error.is(sqlstate::kUnavailable) || error.is(sqlstate::kCancelled) ||
          error.is(sqlstate::kDuplicateTable) || error.is(sqlstate::kUndefinedTable) ||
          (!stage_.scenario.mild && (error.is(sqlstate::kIo) || error.is(sqlstate::kDamaged)));
      if (!excused)
        stage_.fail(fmt::format("one of the {} failed with {}: {}", what, error.code(), error.message()));
    }
  }
}

Task<bool> Backups::read_back(size_t at) {
  const auto batches = co_await attempt_sql(stage_, at, "SELECT meter, ts, load FROM restored");
  if (!batches) co_return false;
  stage_.check([&] { stage_.model.check_scan(readings_in(*batches), kBeginningOfTime, began_); });
  co_return true;
}

}  // namespace millrace::simulation
