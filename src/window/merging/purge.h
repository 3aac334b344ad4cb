// Takes the last traces of erased records out of sealed panes.
//
// A removed record stays in its pane, beside a negative one. A purge joins the two, and deletes the cached
// files.
#pragma once

#include "partition/table/table.h"

namespace millrace::window {

// For one node's replicas of the table's shards. It is repeated until it replies true.
struct PurgePanes {
  static constexpr std::string_view kName = "window.purge_panes";
  using Reply = bool;

  partition::TableId table = 0;
  uint32_t restated = 0;  // Of the records that were removed through this restatement.
};

}  // namespace millrace::window
