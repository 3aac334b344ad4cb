// Sends versions and replays of a table's rows, and updates and deletes them, through any node.
#pragma once

#include "cluster_sim/errands.h"

namespace millrace::simulation {

class Corrector {
 public:
  Corrector(Stage& stage, Ledger& ledger) : stage_(stage), ledger_(ledger) {}

  // Gives most of a dimension's keys a row from before all records.
  Task<> load(size_t at);
  void tick();
  bool finished() const { return errands_.are_done(); }

 private:
  double draw_chance();
  std::optional<Key> draw_key();
  int32_t draw_value() { return static_cast<int32_t>(stage_.random.below(ledger_.table().values)); }
  int32_t ids() const { return ledger_.table().is_by_meter() ? stage_.scenario.meters : Scenario::kFeeders; }
  Task<> send_versions(size_t at);
  Task<> send(size_t at, std::vector<Row> rows);
  Task<> edit(size_t at);
  void note_warning(std::string_view warning, const Key& key, Ledger::State state);

  Stage& stage_;
  Ledger& ledger_;
  const double chance_ = draw_chance();  // For each tick.
  std::vector<Key> favourites_;          // So that changes of one key meet.
  Errands errands_{stage_};
};

}  // namespace millrace::simulation
