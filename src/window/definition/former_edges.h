// The windows that a view had before it was replaced, where they differ from its present ones. Subscribers
// may still hold those. See journal/what-receivers-hold.md.
#pragma once

#include "window/definition/cursor.h"
#include "window/definition/end_set.h"
#include "window/definition/view.h"

namespace millrace::window {

// As ViewDef::former_windows stores them.
struct FormerWindows {
  std::vector<WindowSpec> specs;  // Oldest first, each once.
  uint32_t until = 0;             // The ViewDef::replacement of the last query that had one of them.
  bool is_guessed = false;        // Before layout 7, only the longest size was kept.
  // Those that are not guessed, by the least ViewDef::replacement that a query with them can have had.
  std::map<uint32_t, WindowSpec> by_replacement;
};

// Gives `view` what it must remember of the one that it replaces. Throws if that cannot be stored yet.
void note_replaced(catalog::ViewDef& view, const catalog::ViewDef& old);

// Its ranges are of the ends of both former and present windows. Between tumbling windows they run from one
// common edge to another, so that exchanging a range's windows leaves each record counted once.
class FormerEdges {
 public:
  FormerEdges() = default;
  explicit FormerEdges(const View& view);

  // Whether the windows have changed since the query with this ViewDef::replacement.
  bool differ_since(uint32_t replacement) const { return all_.size() > 1 && replacement <= until_; }
  // Whether the present windows and some former ones are known to, so that they must not overlap.
  bool tumble() const { return !is_guessed_ && tiles_.size() > 1; }
  TimeRange altered_by(partition::Change change) const;
  // Those that must be exchanged if the former windows stop at `through`, and the present ones go on from it.
  TimeRange seam_at(Timestamp through) const;
  // Former windows that end by this cannot be exchanged, since retention has taken some of their records.
  Timestamp cut_by(Timestamp cutoff) const;
  // Between tumbling windows: the first edge from `cutoff` on that no former window spans at a destination
  // with that cursor. Nothing if that lies after all of them, or is not known.
  std::optional<Timestamp> first_former_edge(Timestamp cutoff, const Cursor& cursor) const;
  TimeRange covered_by(TimeRange ends) const;

 private:
  std::optional<Timestamp> edge_in_periods(Timestamp cutoff, std::span<const FormerPeriod> periods) const;

  std::vector<Windows> all_;    // Oldest first, and the present last.
  std::vector<Windows> tiles_;  // Those that tumble, if the present do.
  std::map<uint32_t, WindowSpec> by_replacement_;
  uint32_t until_ = 0;
  bool is_guessed_ = false;
};

}  // namespace millrace::window
