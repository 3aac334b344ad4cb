// A subscription with a filter gets a window's final even if no row passes. This leaves such finals out, as
// if the window had no rows: under a row policy, one would tell that the window has hidden rows.
#pragma once

#include "window/service.h"

namespace millrace::window {

class EmptyFinals {
 public:
  EmptyFinals() = default;
  // Only those of `views` are left out.
  EmptyFinals(const SubscribeRequest& request, const std::set<uint32_t>& views);
  // Of the views that have any.
  EmptyFinals(const SubscribeRequest& request, const catalog::Restrictions& restrictions);

  // Call it with all of the subscription's events, in order. It may leave none.
  void drop_from(std::vector<EventPtr>& events);

 private:
  struct Place {
    std::optional<Timestamp> through;  // The subscriber has had no window that ends later.
    bool is_within_window = false;
  };

  bool is_left_out(const Event& event);

  std::map<uint32_t, Place> places_;  // By view.
};

}  // namespace millrace::window
