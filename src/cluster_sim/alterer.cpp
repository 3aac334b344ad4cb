#include "cluster_sim/alterer.h"

#include "cluster_sim/statements.h"

namespace millrace::simulation {

void Alterer::tick() {
  if (!stage_.healed && finished() && stage_.random.chance(0.05)) draw_statement();
  if (!statement_.empty()) errands_.start_alone(std::bind_front(&Alterer::run, this));
  if (!stage_.healed && stage_.nodes.table()->shards.size() < stage_.scenario.shards_max &&
      stage_.random.chance(0.01))
    errands_.start_alone(std::bind_front(&Alterer::double_shards, this));
}

// As a merger does whose part is too large.
Task<> Alterer::double_shards(size_t at) {
  const auto count = static_cast<uint32_t>(2 * stage_.nodes.table()->shards.size());
  if (co_await stage_.nodes.node(at)->catalog.change(catalog::AddShards{Scenario::kTable, count}))
    ++stage_.counters["shards_doubled"];
}

void Alterer::draw_statement() {
  const Scenario& scenario = stage_.scenario;
  Model& model = stage_.model;
  const ViewSpec& view = stage_.random.pick(scenario.views);
  if (view.new_load_min && model.is_created(view.name) && !model.replacements.contains(view.name)) {
    replacement_ = &(model.replacements[view.name] = {model.now()});
    statement_ =
        fmt::format("CREATE OR REPLACE MATERIALIZED VIEW {} AS {}", view.name, view.replacement().query());
    ++stage_.counters["views_replaced"];
  } else if (scenario.changes_lateness && stage_.random.chance(0.4)) {
    const std::optional<Duration> lateness = draw_lateness(stage_.random);
    model.begin_setting_lateness(lateness);
    statement_ =
        fmt::format("ALTER TABLE readings SET (allowed_lateness = {})", as_option(lateness, "forever"));
    ++stage_.counters["latenesses_changed"];
  } else if (scenario.changes_retention && stage_.random.chance(retention_is_long_ ? 0.3 : 0.1)) {
    retention_is_long_ = !retention_is_long_;
    model.begin_setting_retention(retention_is_long_);
    statement_ = fmt::format("ALTER TABLE readings SET (retention = {})",
                             as_option(*scenario.retention + (retention_is_long_ ? 24h : 0h)));
    ++stage_.counters["retentions_changed"];
  }
}

Task<> Alterer::run(size_t at) {
  if (!co_await attempt_sql(stage_, at, statement_)) co_return;
  statement_.clear();
  stage_.model.end_alteration();
  if (replacement_ != nullptr) stage_.model.note_known(*std::exchange(replacement_, nullptr));
}

}  // namespace millrace::simulation
