// Measures this node's pane sets for its Triage, and has the mergers carry out what that decides.
#pragma once

#include "window/definition/context.h"
#include "window/overload/need.h"
#include "window/overload/triage.h"

namespace millrace::window {

class Governor {
 public:
  explicit Governor(const Context& context);

 private:
  struct Set {
    Price price;
    Instant worked_at;
  };

  struct Table {
    std::map<PaneSetId, Set> sets;
    PaceMeter pace;
    Instant paced_until;
    std::map<partition::PartitionId, uint64_t> positions;  // Through which records have been counted.
    uint64_t records_per_partition = 0;                    // In the last count.
    bool has_counted = false;                              // Since it has been paced.
    Instant hands_on_until;
    std::set<PaneSetId> wanted;     // To be suspended too.
    std::set<PaneSetId> suspended;  // As the first shard's merger last said.
    Instant heard_at;
    TaskScope counting;
    TaskScope telling;
  };

  Task<> run();
  void measure(partition::TableId id, Duration elapsed, std::vector<Triage::Load>& loads);
  Task<> count_records(partition::TableId id, Table& table) const;
  Task<> tell_mergers(partition::TableId id, Table& table);
  std::set<PaneSetId> held(partition::TableId table) const;

  const Context& context_;
  Triage triage_;
  std::map<partition::TableId, Table> tables_;
  TaskScope tasks_;
};

}  // namespace millrace::window
