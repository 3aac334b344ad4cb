// What follows for a view when an erasure takes rows from saved windows whose records are gone.
#pragma once

#include "window/definition/context.h"
#include "window/definition/end_set.h"

namespace millrace::window {

// Whether that can change what it shows.
bool shows_erasable_windows(const catalog::State& state, const catalog::ViewDef& view);
// Whether it has totals on top of a roll-up by the key.
bool keeps_erased_shares(const catalog::State& state, const catalog::ViewDef& view);

// The ends of the saved windows that a change can still outdate. The history of changes may cover more than
// has changed, and a settled total would lose its erased shares if it were computed again.
TimeRange unsettled_ends(const Context& context, const View& view, const partition::ClockState& marks);
// The totals that had no record left, and get one by changes that no restatement has numbered yet.
EndSet unsettled_by(std::span<const partition::Change> pending, const Context& context, const View& view,
                    const partition::ClockState& marks);

// The saved windows that the erasures after restatement `number` have made stale. A roll-up by the key loses
// its own rows, so it needs only the windows that were cut. Totals on top of one stay once they are
// settled.
EndSet outdated_by_erasures(const Context& context, const View& view, const partition::ClockState& marks,
                            uint32_t number);

// An error may quote any value of its window's records. This one quotes none.
Error without_values(const Error& error);

}  // namespace millrace::window
