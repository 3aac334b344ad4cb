// A pane set, made ready for scans.
#pragma once

#include <atomic>
#include <mutex>

#include "expr/tally.h"
#include "window/definition/shard.h"
#include "window/scan/inputs.h"
#include "window/sharing/class_rules.h"
#include "window/sharing/classifier.h"
#include "window/sharing/pane_set.h"

namespace millrace::window {

// Those of a set's states that have the same FILTER, or none, and are computed in the same way.
struct Branch {
  enum class Kind : uint8_t {
    kMerged,    // Their cells are small, so they can be added up from those of finer groups.
    kDistinct,  // They ignore repeats, so their input can be one more key of such groups.
    kOwn,       // They need the records themselves.
  };

  Kind kind;
  std::vector<expr::Predicate> filter;  // One at most.
  std::vector<expr::State> states;      // Without it.
  Rows places;                          // Of each among the set's states.
  std::vector<expr::Formula> inputs;    // None repeats.
  expr::Tally empty_states;
  // What a task must keep for it: its states if they are merged, and count(*).
  std::vector<expr::State> task_states;
  expr::Tally empty_task_states;
};

// Safe on any thread.
class CompiledPaneSet {
 public:
  // With a classifier for its cases.
  struct Rules : ClassRules {
    Classifier classifier{cases};
  };

  explicit CompiledPaneSet(PaneSetDef def, Shard only = {});

  // As ClassRules::of(), but it remembers the last few.
  std::shared_ptr<const Rules> class_rules(const std::vector<bool>& is_known) const;

  NumberedAttributes attributes;
  const PaneSetDef def;  // It, and all below, are over a scan's inputs.
  const Shard only;      // The groups of any other are left out.
  Duration reach{};      // As in PaneSet.
  std::vector<uint32_t> columns;
  std::vector<expr::Predicate> filter;
  std::vector<expr::Formula> operands;  // Of the classes' dimensions.
  std::optional<Classifier> classifier;
  std::vector<expr::Predicate> screen;  // The classifier's.
  std::vector<expr::Formula> keys;
  // The first is kMerged and has no filter, so it reaches every group. It may have no states.
  std::vector<Branch> branches;
  // The leaves of all that decides which cells a record goes to, and its keys.
  std::vector<expr::Formula> deciders;
  std::vector<expr::Formula> computed_strings;
  bool can_fail_after_filter = false;
  bool is_light = true;  // Its states grow only as groups are added.
  bool can_share_tasks = true;

  // Some argument of its aggregates has failed, perhaps for a record that only another set wanted.
  mutable std::atomic<bool> has_failing_input = false;
  // Of its recent scans. Only on the event loop.
  mutable uint64_t recent_work = 0;
  mutable uint64_t recent_records = 0;
  mutable size_t recent_cells = 0;  // Of the last one of stored records.

 private:
  mutable std::mutex mutex_;
  mutable std::vector<std::pair<std::vector<bool>, std::shared_ptr<const Rules>>> rules_;  // Newest first.
};

using SharedCompiledPaneSet = std::shared_ptr<const CompiledPaneSet>;

}  // namespace millrace::window
