// In layout 7 no published saved window expires, since their clock hears of no erasure. From layout 8 on they
// stay only while a publication lacks an erasure that this clock knows of.
#pragma once

#include "catalog/model/state.h"
#include "partition/routing/router.h"

namespace millrace::node {

// Awaits `finalizing`, and has those clocks hear of the erasures so far before they let any window go.
Task<> with_early_erasures_held(partition::Router& router, std::shared_ptr<const catalog::State> state,
                                Task<> finalizing);

}  // namespace millrace::node
