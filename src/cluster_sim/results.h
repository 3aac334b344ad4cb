// The windows that clients were shown, and whether the model allows them. It allows least at the end, when it
// is known what the tables hold.
#pragma once

#include "cluster_sim/bounds.h"
#include "cluster_sim/model.h"
#include "window/definition/event.h"

namespace millrace::simulation {

// While majorities hold, subscribers and destinations hear of a change within this.
inline constexpr Duration kChangeDelayMax = 60s;

// A window's rows, by group.
using WindowRows = std::map<int32_t, Totals>;
// A receiver's copy of a view's closed windows, by their ends.
using Windows = std::map<Timestamp, WindowRows>;

// Adds a view's row, whose columns start at window_start. Throws if its group is there already.
void add_row(WindowRows& rows, const Batch& batch, size_t row);

struct Sighting {
  const ViewSpec* view = nullptr;
  Timestamp end;
  window::Status status = window::Status::kFinal;
  WindowRows rows;
  // It must count all that was known by then, and if it is closed, all that came before the watermark passed.
  Moment due;
  Moment seen_at;
  // It may lack all rows if retention had cut into its window by then.
  Moment owed_at = seen_at;
  bool is_read = false;
  bool is_whole = true;  // Otherwise it has only some of the window's rows.
};

// Empty if it may be right.
std::string fault_of(const Model& model, const Sighting& sighting);
// Likewise for the window of a copy as it is now.
std::string fault_of(const Model& model, const ViewSpec& view, const Windows& copy, Timestamp end,
                     Moment due);
// Throws its fault.
void judge(const Model& model, const Sighting& sighting);

}  // namespace millrace::simulation
