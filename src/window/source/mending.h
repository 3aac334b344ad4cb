// Brings a leader's open panes up to date when some of their records have changed, without adding up the
// others again.
#pragma once

#include "window/source/difference.h"
#include "window/source/pass.h"

namespace millrace::window {

using SharedContents = std::shared_ptr<const std::map<partition::PartitionId, Contents>>;

struct Mending {
  // It has read the records that were logged since `earlier`. In the end it has all the panes of its range,
  // or is too much.
  Pass* pass;
  SharedPaneSet set;
  SharedContents earlier;
  std::vector<SplitPane> panes;  // Those of the pass's range, as of then.
  TimeRange changed;             // Outside this, no earlier record has.
};

using RunPasses = std::function<Task<>(std::vector<Pass*>)>;

// `views` are those that the passes have read. Panes that cannot be mended are read again.
Task<> mend(const Context& context, std::vector<Mending> mendings, std::span<const partition::Snapshot> views,
            Priority priority, Growth& growth, RunPasses run);

}  // namespace millrace::window
