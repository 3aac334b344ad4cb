#include "partition/clock/timekeeper.h"

namespace millrace::partition {

Timekeeper::Timekeeper(ClockRecord record, Instant now)
    : record_(std::make_unique<ClockRecord>(std::move(record))),
      watermark_(*record_, now),
      retention_(*record_, now),
      restatements_(*record_, now) {}

void Timekeeper::perform(const ClockCommand::Action& action, const Moment& moment) {
  advance(moment);
  std::visit(
      [&]<class Command>(const Command& command) {
        if constexpr (requires { watermark_.apply(command, moment); }) {
          watermark_.apply(command, moment);
        } else if constexpr (requires { retention_.apply(command, moment); }) {
          retention_.apply(command, moment);
        } else if constexpr (!std::is_same_v<Command, ClockCommand::Read>) {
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
  restatements_.advance(moment);
  retention_.follow_views(moment.views);
  watermark_.advance(moment);
  retention_.advance(moment);
}

}  // namespace millrace::partition
