// The windows that clients were shown. They are judged at the end, when it is known what the table holds.
#pragma once

#include "cluster_sim/model.h"
#include "window/definition/event.h"

namespace millrace::simulation {

// Adds a view's row, whose columns start at window_start. Throws if its group is there already.
void add_row(WindowRows& rows, const Batch& batch, size_t row);

struct Sighting {
  const ViewSpec* view = nullptr;
  Timestamp end;
  window::Status status = window::Status::kFinal;
  WindowRows rows;
  // A read must count all that was saved before it began. A subscription's revisions may lag.
  std::optional<Model::Moment> read_at;
  Duration seen_at{};
};

void judge(const Model& model, const Sighting& sighting);

}  // namespace millrace::simulation
