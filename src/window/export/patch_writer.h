// Saves patches of a roll-up's windows.
#pragma once

#include "window/export/writer.h"
#include "window/read/patcher.h"

namespace millrace::window {

class PatchWriter {
 public:
  // The patches have the restatements that `marks` has done. Both references must outlive it.
  PatchWriter(const Context& context, SharedView view, partition::TableId saved_in, WindowWriter& writer,
              const partition::ClockState& marks)
      : context_(context),
        view_(std::move(view)),
        saved_in_(saved_in),
        writer_(writer),
        marks_(marks),
        reader_(context, view_, false) {}

  // False if the window must be computed instead, since a loss has taken part of it.
  Task<bool> write(Patch patch);
  // Whether a window's changes have by now taken more room than its rows did.
  bool has_wasted_room() const { return has_wasted_room_; }

 private:
  const Context& context_;
  SharedView view_;
  partition::TableId saved_in_;
  WindowWriter& writer_;
  const partition::ClockState& marks_;
  SavedReader reader_;
  bool has_wasted_room_ = false;
};

}  // namespace millrace::window
