// Where a table's publications have got to. The clock keeps that, since it decides what retention takes.
// See journal/publications.md.
#pragma once

#include "partition/clock/restatement_log.h"

namespace millrace::partition {

// Another sender has claimed the publication.
inline constexpr std::string_view kClaimedByAnother = "55000";

// What the catalog says of one.
struct PublicationDemand {
  // How much longer than `retention` it can keep records.
  Duration hold(Duration retention) const;

  uint32_t id = 0;
  std::string name;
  Duration window_size{};             // Zero for a view on a roll-up, whose windows need no records.
  Timestamp from = kBeginningOfTime;  // It sends no window that ends by this.
  std::optional<Duration> hold_max;   // By default the table's retention, up to a day.

  bool operator==(const PublicationDemand&) const = default;
};

// What its sender says.
struct PublicationProgress {
  uint64_t claim = 0;                        // Rises with each sender.
  uint64_t number = 0;                       // Rises with each report of one sender.
  Timestamp needed_from = kBeginningOfTime;  // The start of the first window that is not delivered.
  uint32_t restated = 0;                     // The last restatement that is.
  std::string position;                      // Only senders read it.

  bool operator==(const PublicationProgress&) const = default;
};

struct PublicationMark {
  PublicationDemand demand;
  PublicationProgress progress;
  uint64_t claimed_by = 0;
  // Retention has stopped waiting for the changes of the restatements through this one.
  uint32_t overtaken_through = 0;

  bool operator==(const PublicationMark&) const = default;
};

struct PublicationMarks {
  // Keeps what is known of those that remain.
  void follow(const std::vector<PublicationDemand>& demands, const RestatementLog& log);
  // Both throw kUnavailable for one that it has not heard of.
  void claim(uint32_t id, uint64_t sender);
  void note(uint32_t id, const PublicationProgress& progress);

  bool operator==(const PublicationMarks&) const = default;

  std::map<uint32_t, PublicationMark> by_id;
};

}  // namespace millrace::partition
