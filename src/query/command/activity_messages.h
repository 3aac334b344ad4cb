// How nodes list and stop each other's sessions.
#pragma once

#include "query/command/activity.h"
#include "query/command/command.h"

namespace millrace::query {

struct ListedSession {
  Activity activity;
  std::string user;  // Empty if the user has been dropped.
  std::string application;
  std::string state;
  std::optional<Timestamp> block_began_at;
};

// Who asks. An administrator has no name here.
using Asker = std::optional<std::string>;

struct ListSessions {
  static constexpr std::string_view kName = "query.list_sessions";
  using Reply = std::vector<ListedSession>;

  Asker asker;
};

struct InterruptSessions {
  static constexpr std::string_view kName = "query.interrupt_sessions";
  using Reply = std::map<int32_t, bool>;  // Those that the node has, and whether the asker may stop them.

  Asker asker;
  std::set<int32_t> pids;
  Session::Interrupt how;
};

struct CancelByKey {
  static constexpr std::string_view kName = "query.cancel_by_key";
  using Reply = bool;  // Whether the node has that session.

  int32_t pid = 0;
  uint32_t key = 0;
};

}  // namespace millrace::query
