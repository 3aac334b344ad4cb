// Tells one subscriber how accepted losses have changed the windows of one view that it has had.
#pragma once

#include "window/subscribe/sender.h"

namespace millrace::window {

// Where the subscriber began. It has had no final that ends by `began_after`, and wants none by `from`.
struct SubscriptionStart {
  Timestamp began_after;
  std::optional<Timestamp> from;
  bool chose_beginning;  // If not, it may have had earlier windows as restatements.
};

// Takes the subscriber through all the restatements of `marks`, of which at least one is a loss that it
// lacks. Every window that it has had and that may have changed comes whole, however old. Nothing else may be
// sent meanwhile, since a loss can void finals.
Task<> follow_losses(const Context& context, SharedView view, Channel& channel, Outbox& outbox,
                     Sender& sender, partition::ClockState marks, SubscriptionStart start);

}  // namespace millrace::window
