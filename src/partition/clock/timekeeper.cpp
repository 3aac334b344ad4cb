#include "partition/clock/timekeeper.h"

namespace millrace::partition {

Timekeeper::Timekeeper(ClockRecord record, Instant now)
    : record_(std::make_unique<ClockRecord>(std::move(record))),
      time_(std::make_unique<ConfirmedTime>(record_->believed_time, now, record_->set_back)),
      timed_watermark_(record_->marks.watermark),
      watermark_(*record_, *time_, now),
      retention_(*record_, *time_, now),
      restatements_(*record_, now) {}

void Timekeeper::perform(const ClockCommand::Action& action, const Moment& moment) {
  if (const auto* unheard = std::get_if<ClockCommand::NoteUnheard>(&action))
    hear(unheard->writes, moment.now);
  advance(moment);
  std::visit(
      [&]<class Command>(const Command& command) {
        if constexpr (requires { watermark_.apply(command, moment); }) {
          watermark_.apply(command, moment);
        } else if constexpr (requires { retention_.apply(command, moment); }) {
          retention_.apply(command, moment);
        } else if constexpr (std::is_same_v<Command, ClockCommand::ConfirmTime>) {
          time_->confirm(command.time, moment);
        } else if constexpr (!std::is_same_v<Command, ClockCommand::Read> &&
                             !std::is_same_v<Command, ClockCommand::NoteUnheard>) {
          restatements_.apply(command, moment);
        }
      },
      action);
  advance(moment);
}

void Timekeeper::hear_of_node(const NodeReport& report) {
  retention_.hear_of_node(report);
  restatements_.hear_of_node(report);
}

void Timekeeper::advance(const Moment& moment) {
  time_->advance(moment);
  restatements_.advance(moment);
  retention_.follow_views(moment.views);
  watermark_.advance(moment);
  retention_.advance(moment);
  record_time(moment);
}

// Only now and then, or every round would be a log entry. One that moves the watermark is that anyway, and a
// new leader that doubts the clocks then takes the watermark on from just where it is.
void Timekeeper::record_time(const Moment& moment) {
  if (moment.time_is_sure) record_->set_back = time_->set_back(moment);
  const std::optional<Timestamp> time = time_->carried_to(moment.now);
  const bool has_moved =
      std::exchange(timed_watermark_, record_->marks.watermark) != record_->marks.watermark;
  std::optional<Timestamp>& recorded = record_->believed_time;
  if (time && (has_moved || !recorded || std::chrono::abs(*time - *recorded) >= 1min)) recorded = time;
}

}  // namespace millrace::partition
