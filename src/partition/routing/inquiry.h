// Learns from one node that another is lost, sooner than the calls to that one would.
#pragma once

#include "base/rpc.h"

namespace millrace::partition {

// Asks `witness` for as long as `node` seems silent. If the answer is true, the calls to `node` fail at once.
template <class Question>
Task<> give_up_if_lost(Rpc& rpc, Address node, Address witness, Question has_lost) {
  // Time for a pong, before a witness is troubled, and again before it is asked anew.
  constexpr Duration kPause = 60ms;
  for (;;) {
    co_await sleep(rpc.runtime(), kPause);
    if (!rpc.doubts(node)) co_return;
    const Result<bool> testimony = co_await rpc.call(witness, has_lost, Rpc::kSilenceMax);
    if (!testimony) co_return;
    if (*testimony && rpc.doubts(node)) co_return rpc.give_up_on(node);
  }
}

}  // namespace millrace::partition
