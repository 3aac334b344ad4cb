// Settles what an update takes out of a set's panes, before any of that answer is applied.
#pragma once

#include "window/merging/merged_panes.h"

namespace millrace::window {

// What the leaders must be asked before a set's part of an answer can be absorbed. They read it from the
// snapshots that gave that answer. Only the sets that have an errand wait for it, and each kind is one scan.
struct Errand {
  enum class Kind : uint8_t {
    kRejoin,  // For the records that a small dimension's change has touched in a part of a long stretch.
    kSearch,  // For the cells that removals have lost.
  };

  auto operator<=>(const Errand&) const = default;

  Kind kind;
  bool is_long;
};

// Marks the stretches of ChangesFound::rejoined that cost less to read again whole.
void plan_rejoins(const Pull::Set& asked, PanesFound& found);
// Once it has no such time left, this turns the panes that `found` has removed into Removals, or else has
// their stretches read again. Not for the event loop.
void plan_removals(const MergedPanes& panes, const Pull::Set& asked, bool is_busy, PanesFound& found);
// After those two.
std::optional<Errand> errand_for(const PanesFound& found);

// Those of one merger.
class Errands {
 public:
  explicit Errands(const Context& context) : context_(context) {}

  // Every set has that errand. Where it fails, their whole stretches will be read again.
  Task<> run(Errand errand, const Pull& asked, Pulled& pulled);

 private:
  const Context& context_;
  size_t listed_values_ = 0;  // That the running searches may have. See listed_values_max().
};

}  // namespace millrace::window
