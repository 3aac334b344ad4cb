// The snapshots that a leader keeps for reads whose pulls must all see one moment. See PinnedRead.
#pragma once

#include "window/source/protocol.h"

namespace millrace::window {

class PinnedSnapshots {
 public:
  // After a read's last use of them. It waits for the slowest leader, and assembles what it has pulled.
  static constexpr Duration kKeptFor = 10s;

  explicit PinnedSnapshots(const Context& context);

  // Pins those of `views` that the survey's read has not pinned yet, and replaces the others by what it has.
  void pin(const SurveyRecords& request, std::span<partition::Snapshot> views);
  // Call it after each pull of that read.
  void keep(uint64_t read, std::span<const partition::Snapshot> views);
  // Replaces `views` by those that the request's read has pinned. False if one is not kept, and records of
  // the request's time may have moved since.
  bool go_back(const PullPanes& request, std::span<partition::Snapshot> views) const;
  // Makes `views` join the versions that `terms` name. False if nobody has one of them any more.
  Task<bool> join_named(const PullTerms& terms, std::span<partition::Snapshot> views) const;

 private:
  struct Kept {
    partition::Snapshot view;
    Timer expiry;
  };

  // Null unless a snapshot of that read has it.
  partition::DimensionPtr find(uint64_t read, const NamedVersion& version) const;
  Task<partition::DimensionPtr> fetch(uint64_t read, NamedVersion version) const;
  Task<FetchPinnedVersion::Reply> answer(FetchPinnedVersion request) const;

  const Context& context_;
  std::map<std::pair<uint64_t, partition::PartitionId>, Kept> kept_;
  std::shared_ptr<void> handler_;
};

}  // namespace millrace::window
