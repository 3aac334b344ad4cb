// Brings the results of the views that this node's subscribers follow, with one waiting request per merger.
#pragma once

#include "window/delivery/channel.h"
#include "window/merging/roster.h"

namespace millrace::window {

class Relay {
 public:
  Relay(const Context& context, Roster& roster);

  // The view's channel, which the caller is subscribed to for as long as it keeps the result. A new channel
  // starts with the newest window that `marks` closes.
  std::shared_ptr<Channel> join(const SharedView& view, bool wants_revisions, const partition::Marks& marks);
  int subscribers(ViewId view) const;

  // Notified when every subscriber is due to be told of progress.
  Signal& heartbeat() { return heartbeat_; }

 private:
  struct Line {
    std::map<ViewId, bool> views;  // Whether each is followed with revisions.
    TaskScope tasks;
  };

  struct Followed {
    std::shared_ptr<Channel> channel;
    TaskScope tasks;
  };

  Task<> run();
  Task<> beat();
  void route();
  void wake();
  Task<> follow(Address merger, const Line& line);
  Task<> revise_here(std::shared_ptr<Channel> channel);
  bool can_reach(partition::TableId table) const;

  const Context& context_;
  Roster& roster_;
  std::map<ViewId, Followed> followed_;
  std::map<Address, Line> lines_;
  bool is_woken_ = false;
  Signal woken_;
  Signal heartbeat_;
  TaskScope tasks_;
};

}  // namespace millrace::window
