// A write goes ahead even if its sender cannot reach the table's clock, since the clock may just be down. Its
// rows then say so, and each partition that takes them tells the clock in the sender's stead.
//
// A partition logs what it has yet to tell, and until it has told, gives no final the time that the write may
// still reach. So the clock waits for every write that has reached a partition, or finals name it.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "base/time.h"

namespace millrace::partition {

struct UnheardWrite {
  std::string feed;  // This and the next are as in FeedReport.
  uint64_t sender = 0;
  Duration senders_age{};  // Orders it among the sender's reports. See ReportOrder.
  // Set by a partition that has taken the rows before the clock answered: the watermark, as far as it knew.
  Timestamp taken_at = kEndOfTime;
  std::string node;  // The address of the node that sends it, for a client. Otherwise empty.

  bool operator==(const UnheardWrite&) const = default;
};

using UnheardWrites = std::vector<UnheardWrite>;

// Keeps one for each sender. The senders beyond a few hundred count as one unnamed write.
inline void add_unheard(UnheardWrites& all, UnheardWrite write) {
  constexpr size_t kSendersMax = 256;
  auto known = std::ranges::find(all, write.sender, &UnheardWrite::sender);
  if (known == all.end() && all.size() < kSendersMax) return all.push_back(std::move(write));
  if (known == all.end()) {
    known = all.end() - 1;
    *known = {.sender = write.sender, .senders_age = write.senders_age, .taken_at = known->taken_at};
  }
  known->senders_age = std::max(known->senders_age, write.senders_age);
  known->taken_at = std::min(known->taken_at, write.taken_at);
}

}  // namespace millrace::partition
