#include "cluster_sim/retention_watcher.h"

#include "cluster_sim/statements.h"
#include "partition/clock/client.h"

namespace millrace::simulation {

RetentionWatcher::RetentionWatcher(Stage& stage) : stage_(stage) {
  machine_.emplace<TaskScope>().spawn(run());
}

Task<> RetentionWatcher::run() {
  Model& model = stage_.model;
  Rpc rpc(machine_.runtime());
  partition::Router router(rpc, [this](partition::TableId /*id*/) { return stage_.nodes.table(); });
  for (;; co_await sleep(machine_.runtime(), 200ms)) {
    const Moment asked_at = model.now();
    try {
      const partition::ClockState marks = (co_await partition::read_clock(router, Scenario::kTable)).marks;
      for (const ViewSpec& view : stage_.scenario.views) {
        const auto defined = find_by_path(stage_.nodes.newest_catalog()->views, view.name);
        if (defined && marks.rollups.of_view(defined->plan_id()) != nullptr) model.note_created(view.name);
      }
      if (marks.cutoff > model.gone_before(asked_at)) {
        spdlog::debug("retention has come to {}", show(marks.cutoff));
        ++stage_.counters["cutoffs_seen"];
      }
      if (!marks.kept.empty()) ++stage_.counters["records_kept_for_changes"];
      stage_.check(
          [&] { model.note_retention(asked_at, marks.kept_from(), marks.cutoff, marks.retained_from()); });
    } catch (const Error& error) {
      stage_.judge_error("reading the clock", error, asked_at.elapsed);
    }
  }
}

}  // namespace millrace::simulation
