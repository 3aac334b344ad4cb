// The feeds, through each way in. Each stands for a machine, so it has a thread and connections of its own. A
// function returns once all that it sent is acknowledged or it is stopped. It throws on any failure that a
// retry cannot mend.
#pragma once

#include "grid/load/target.h"

namespace millrace::grid {

// Keeps many requests of the feed in flight. `owed` is what is left to send of the history.
void send_native(const Target& target, int feed, std::span<const Scheduled> owed,
                 const std::stop_token& stop);

// What the threads that load the hub's past share. They take its pieces in turn.
struct Backfill {
  std::atomic<int64_t> next_meter = 0;
  std::atomic<int64_t> next_step = 0;
  std::mutex mutex;
  std::map<int, std::vector<Scheduled>> owed;  // By feed: what is sent of the history during the run.
};

void load_feeders(const Target& target, const std::stop_token& stop);
void load_topology(const Target& target, Backfill& backfill, const std::stop_token& stop);
// Sends all feeds' readings, under one's name.
void load_history(const Target& target, int sender, Backfill& backfill, const std::stop_token& stop);

// Sends all feeds' readings that are due before `event_time` once more, in time order and as fast as they are
// taken, and says that it only resends.
void resend_native(const Target& target, int64_t event_time, Delays& acknowledgements,
                   const std::stop_token& stop);

// These send one request at a time, and repeat it on the next node if it fails.
void send_http(const Target& target, int feed, TextFormat format, const std::stop_token& stop);
void send_copy(const Target& target, int feed, const std::stop_token& stop);

// Says that a feed has nothing left before `time`.
void state_progress(const Target& target, HttpClient& http, int feed, int64_t time);

// When the watermark reached each of `times`, which ascend. Each is the start of the last look that found it
// short, so that delays counted from it err on the long side.
std::map<int64_t, Instant> watch_watermark(const Target& target, const std::vector<int64_t>& times,
                                           const std::stop_token& stop);

}  // namespace millrace::grid
