// Numbers the changes to a table's records before the watermark, and finds losses that nobody announced.
#pragma once

#include "partition/clock/node_reports.h"
#include "partition/clock/record.h"

namespace millrace::partition {

// A part of Timekeeper, which describes the calls that they share.
class Restatements {
 public:
  // Of those that are done, and likewise of those that wait.
  static constexpr size_t kRestatementsMax = 32;

  Restatements(ClockRecord& record, Instant now);

  void hear_of_node(const NodeReport& report);
  void advance(const Moment& moment);

  // A node has had a reading with this version, which is later than any that is committed here.
  void hear_of_later_reading(uint64_t version);

  // Whether the reports show that a partition or this clock has gone back, unannounced. They also do if
  // another leader has replaced this one.
  bool has_found_loss() const;
  // Restates what that may have changed, and now and then notes how far the partitions have come.
  void record_findings(const Moment& moment);

  // Marks the running restatement done, if every partition has finished it.
  void note_restated(const NodeReports& node_reports);

  void apply(const ClockCommand::Restate& command, const Moment& moment);
  void apply(const ClockCommand::Lose& command, const Moment& moment);

 private:
  void add_loss(Timestamp seal, uint32_t restated, const Moment& moment);
  void add_precaution(const Moment& moment);
  bool is_taking_precaution() const;

  ClockRecord& record_;
  LossDetector landmarks_;  // Ahead of the record's.
  Instant landmarks_recorded_at_;
  std::optional<ClockCommand::Lose> partitions_lost_;
  bool has_gone_back_ = false;
  // Of restatements that this clock issued and forgot. Beyond those that were logged, some may have waited.
  uint32_t numbers_lost_through_ = 0;
};

}  // namespace millrace::partition
