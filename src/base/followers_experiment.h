// An experiment on what followers keep, chosen by MILLRACE_FOLLOWERS. See journal/what-followers-keep.md.
#pragma once

#include <cstdlib>
#include <string_view>

namespace millrace {

enum class FollowersKeep {
  kHeir,    // The default: one holds entries in memory, and both copy every component.
  kLog,     // "log": neither holds entries.
  kMerged,  // "merged": nor do they copy anything until the leader has merged.
};

inline FollowersKeep followers_keep() {
  static const std::string_view kName = getenv("MILLRACE_FOLLOWERS") ? getenv("MILLRACE_FOLLOWERS") : "";
  return kName == "log"      ? FollowersKeep::kLog
         : kName == "merged" ? FollowersKeep::kMerged
                             : FollowersKeep::kHeir;
}

}  // namespace millrace
