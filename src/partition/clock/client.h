// Statements addressed to a table clock, from any node or client. Each throws Error if it is refused, or if
// the clock has no majority for several seconds. What each does is committed when it returns.
#pragma once

#include "partition/clock/reading.h"
#include "partition/router.h"

namespace millrace::partition {

// A reading that includes all progress reported before the call.
Task<ClockReading> read_clock(Router& router, TableId table);
Task<std::vector<FeedStatus>> list_feeds(Router& router, TableId table);

// Throws unless `feed` may name a feed.
void check_feed_name(std::string_view feed);

Task<> open_feed(Router& router, TableId table, std::string feed);
Task<> close_feed(Router& router, TableId table, std::string feed);

// Call before creating a view: it turns sealing on, and keeps retention out of unfinished windows of this
// size.
Task<> register_view(Router& router, TableId table, Duration window_size);

// Moves the watermark by hand. On return, every partition that has a majority treats older records as late.
Task<> seal(Router& router, TableId table, Timestamp through);

// Moves the retention cutoff by hand: older records go, and views stop answering for their windows.
Task<> expire(Router& router, TableId table, Timestamp before);

// Moves the period's late records into the table, and returns once every partition has done so.
Task<> restate(Router& router, TableId table, TimeRange period);

}  // namespace millrace::partition
