// Statements addressed to a table clock, from any node or client. Each throws Error if it is refused, or if
// the clock has no majority for several seconds. What each does is committed when it returns.
#pragma once

#include <set>

#include "partition/clock/reading.h"
#include "partition/routing/snapshot.h"

namespace millrace::partition {

// A reading that includes all progress reported before the call.
Task<ClockReading> read_clock(Router& router, TableId table);
Task<std::vector<FeedStatus>> list_feeds(Router& router, TableId table);

struct KnownFeeds {
  std::vector<FeedStatus> feeds;
  std::optional<Timestamp> watermark;

  // Whether it is open or silent.
  bool is_unclosed(std::string_view feed) const;
  // Whether it is open, and not loading history.
  bool is_waited_for(std::string_view feed) const;
};
// It needs only the right to write.
Task<KnownFeeds> known_feeds(Router& router, TableId table);

inline constexpr size_t kFeedNameBytesMax = 200;
// Throws unless `feed` may name a feed.
void check_feed_name(std::string_view feed);

Task<> open_feed(Router& router, TableId table, std::string feed);
// Opens a feed that ends with its sender: the clock retires it once keep_lease() has not been heard for 30 s.
Task<> lease_feed(Router& router, TableId table, std::string feed);
// Never returns, unless the table is gone. It does not keep the feed from turning silent.
Task<> keep_lease(Router& router, TableId table, std::string feed);
Task<> close_feed(Router& router, TableId table, std::string feed);
// Closes them in one step, for senders that were stopped with records perhaps left to send.
Task<> retire_feeds(Router& router, TableId table, std::vector<std::string> feeds);

// Tells the clock now what its nodes' reports would tell it within a second. A view turns sealing on, and
// keeps retention out of its unfinished windows.
Task<> announce_views(Router& router, TableId table, ViewDemands views);

// Moves the watermark by hand. On return, every partition that has a majority treats older records as late.
Task<> seal(Router& router, TableId table, Timestamp through);

// Ends the wait that follows a leap of the clocks or an outage. Throws unless the cluster's clock is within
// ClusterTime::kLeapMin of `time`. It needs layout 8.
Task<> confirm_time(Router& router, TableId table, Timestamp time);

// For a new table that is not sealed yet. Its windows then count as restated if they did in the original.
Task<> restore_changes(Router& router, TableId table, ChangeHistory changes);
// For a new table, once its watermark is that of the table that had them.
Task<> restore_absences(Router& router, TableId table, std::vector<Absence> absences);

// Moves the retention cutoff by hand: older records go, and views stop answering for their windows.
Task<> expire(Router& router, TableId table, Timestamp before);

// For RetentionHold. Both need layout 7.
Task<ClockReading> hold_records(Router& router, TableId table, uint64_t holder, std::string reason,
                                Timestamp from);
// Even without a hold, the records from the reading's retained_from() then stay until the roll-ups have saved
// every change that the partitions had logged before the call.
Task<ClockReading> release_records(Router& router, TableId table, uint64_t holder = 0,
                                   Timestamp from = kEndOfTime);

// Lets retention take the records of the windows that a roll-up has saved.
Task<> note_saved(Router& router, TableId table, TableId saved_in, SavedWindows saved, Timestamp from,
                  std::optional<TimeRange> written = {});
// Lets retention take the saved windows that end before `before`, since their records could not give them
// again, and no view of that catalog needs them.
Task<> note_outlived(Router& router, TableId saved_in, Timestamp before, uint64_t catalog_version);
// Tells subscribers that an erasure has taken rows from the saved windows that overlap `times`.
Task<> note_erased_windows(Router& router, TableId table, TimeRange times, TimeRange cut);

// Makes the caller a publication's only sender, and tells where the last one had got to.
Task<PublicationMark> claim_publication(Router& router, TableId table, uint32_t publication);
// Throws kClaimedByAnother if there has been a later claim.
Task<PublicationMark> note_published(Router& router, TableId table, uint32_t publication,
                                     PublicationProgress progress);

// Returns once a restatement has numbered every change that was acknowledged before the call.
Task<> await_restatement(Router& router, TableId table);
// Saves the period's late records that were set aside, and then awaits their restatement.
Task<> restate(Router& router, TableId table, TimeRange period);

// Call before letting partitions carry on with only their `survivors`, and after letting the clock do so. No
// window becomes final until they have resumed; then those that may have lost records are restated. With no
// survivors to say how far a partition had come, that is every window.
Task<> announce_loss(Router& router, TableId table, std::map<PartitionId, Replicas> survivors);
// The same for one partition that goes on from `kept`.
Task<> announce_loss(Router& router, TableId table, PartitionState kept);
// The same for partitions of a roll-up of `table`. Nobody knows which windows they had, so all that still
// have their records are saved again.
Task<> announce_lost_windows(Router& router, TableId table);
// If the clock has forgotten what was seen, that is a loss too.
Task<> recall(Router& router, TableId table, Sighting sighting);

}  // namespace millrace::partition
