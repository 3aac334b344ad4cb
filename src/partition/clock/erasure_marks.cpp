#include "partition/clock/erasure_marks.h"

#include <ranges>

namespace millrace::partition {

bool ErasureMarks::is_catching_up(Timestamp now) const {
  bool is_any_behind = false;
  for (const Follower& follower : std::views::values(followers)) {
    if (!is_behind(follower)) continue;
    if (!follower.advanced_at || *follower.advanced_at < now - kPauseMax ||
        *follower.advanced_at > now + kPauseMax)
      return false;
    is_any_behind = true;
  }
  return is_any_behind || calls.size() > abandoned().size();
}

std::vector<uint64_t> ErasureMarks::abandoned() const {
  std::vector<uint64_t> all;
  for (const auto& [call, lapses_at] : calls) {
    if (lapses_at == kAbandoned) all.push_back(call);
  }
  return all;
}

void ErasureMarks::review(bool windows_wait, Timestamp now) {
  for (Follower& follower : std::views::values(followers)) {
    if (!windows_wait) follower.advanced_at.reset();
    if (!windows_wait || !is_behind(follower)) {
      follower.awaited_since.reset();
    } else if (!follower.awaited_since && now > kBeginningOfTime) {
      follower.awaited_since = now;
    }
  }
}

void ErasureMarks::note_expiry() {
  for (Follower& follower : std::views::values(followers)) {
    if (is_behind(follower)) follower.overtaken_through = last;
  }
}

}  // namespace millrace::partition
