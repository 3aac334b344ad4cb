// What erasure needs of roll-ups: finding a key's saved rows, and removing the rows that have been replaced.
#pragma once

#include "window/export/saver.h"
#include "window/read/records.h"

namespace millrace::window {

// The columns of a roll-up's table that hold the hash key of its records. Nothing unless it is grouped by
// them all.
std::optional<Rows> saved_columns_of_hash_key(const catalog::State& state, const catalog::ViewDef& view);
// kEndOfTime if it has no window.
Task<Timestamp> first_saved_end(partition::Router& router, partition::TableId saved_in);

// Returns once the roll-up's saver has done that, and has converted every window of an earlier release.
Task<> await_rewriting(partition::Router& router, catalog::Service& catalog, partition::TableId saved_in,
                       Rewriting wanted);

// Deletes what no head can name any more, of all that was written with a token below `fence`. That is a
// restatement which is done.
Task<> drop_replaced_rows(partition::Router& router, partition::TableId saved_in, uint32_t fence);

// Answers the requests of those two, until the results are destroyed.
[[nodiscard]] std::vector<std::shared_ptr<void>> serve_compaction(const Context& context, Savers& savers);

}  // namespace millrace::window
