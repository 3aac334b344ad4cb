// Numbers the changes to a table's records before the watermark, and finds losses that nobody announced.
#pragma once

#include "partition/clock/node_reports.h"
#include "partition/clock/record.h"

namespace millrace::partition {

// A part of Timekeeper, which describes the calls that they share.
class Restatements {
 public:
  // While records keep changing, a restatement is issued this often.
  static constexpr Duration kPeriod = 2s;
  // One costs in proportion to the windows that it touches, however few records each has gained. So they are
  // further apart while changes keep coming all over the past.
  static constexpr Duration kWidePeriod = 5s;
  static constexpr size_t kLossesMax = 32;
  static constexpr size_t kResumptionsMax = 8;

  Restatements(ClockRecord& record, Instant now);

  // Call it first, with the term of the clock's group.
  void begin_term(consensus::Term term);
  void hear_of_node(const NodeReport& report);
  void advance(const Moment& moment);

  // The next record_findings() notes these.
  void record_soon(std::span<const Leading> logs);
  // A node has had a reading with this version, which is later than any that is committed here.
  void hear_of_later_reading(uint64_t version);

  // Whether the reports show that a partition or this clock has gone back, unannounced. They also do if
  // another leader has replaced this one.
  bool has_found_loss() const;
  // Restates what that may have changed, and now and then notes how far the partitions have come.
  void record_findings(const Moment& moment);

  // Marks the running restatement done if every partition has logged it, and issues the next if it is due.
  void follow_partitions(const NodeReports& node_reports, Instant now);
  // Whether that would do anything.
  bool can_go_on(const NodeReports& node_reports, Instant now) const;

  void apply(const ClockCommand::Restate& command, const Moment& moment);
  void apply(const ClockCommand::Lose& command, const Moment& moment);
  void apply(const ClockCommand::RestoreChanges& command, const Moment& moment);
  void apply(const ClockCommand::Recall& command, const Moment& moment);
  void apply(const ClockCommand::NoteErasedWindows& command, const Moment& moment);
  void apply(const ClockCommand::NoteEmptyTime& /*retired*/, const Moment& /*moment*/) {}

 private:
  RestatementLog& log() const { return record_.marks.restatements; }
  void hear_of_logs(std::span<const Leading> logs);
  void issue(Instant now);
  void finish(std::vector<Change> changes);
  void add_loss(Timestamp seal, bool is_precaution, const Moment& moment);
  void add_precaution(const Moment& moment);
  void forget_resumptions();
  bool is_taking_precaution() const;

  ClockRecord& record_;
  LossDetector landmarks_;  // Ahead of the record's.
  Instant landmarks_due_at_;
  std::optional<Timestamp> partitions_lost_;  // The least seal that they went back to.
  bool has_gone_back_ = false;
  uint32_t numbers_lost_through_ = 0;  // Of restatements that this clock issued and forgot.
  Instant next_due_at_;
  size_t wide_in_a_row_ = 0;           // With no pause between them.
  Duration period_max_ = kWidePeriod;  // Shorter if a lake cannot wait so long.
};

}  // namespace millrace::partition
