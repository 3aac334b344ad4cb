// Moves snapshots between replicas. The replica that needs one pulls it, from any peer that has one recent
// enough. The other peers help with those of its files that they have too.
#pragma once

#include <map>
#include <mutex>

#include "base/rpc.h"
#include "base/semaphore.h"
#include "consensus/copy_pace.h"
#include "consensus/raft/group_log.h"
#include "consensus/state_machine.h"

namespace millrace::consensus {

class Snapshots {
 public:
  // For files on their way in. It is emptied when the node starts.
  static constexpr const char* kStagingDirectory = "incoming";

  // A snapshot of a local replica, and a number that changes whenever the meaning of its file names may.
  struct Taken {
    Snapshot snapshot;
    uint64_t origin = 0;
  };
  // Of the replica that asks: where its log starts, and its term.
  struct Need {
    Base base;
    Term term = 0;
    bool is_own = false;  // The replica asks itself.
  };
  // Empty if the replica has nothing durable yet for such a log. Throws if waiting will not help.
  using Source = std::function<std::optional<Taken>(GroupId group, const Need& need)>;

  struct Limits {
    uint64_t bytes_per_second = 0;
    uint64_t free_disk_bytes_min = 0;  // A snapshot that would leave less is not fetched.
  };

  // `log_delay` is as CopyPace takes it.
  Snapshots(Rpc& rpc, Limits limits, Source source, std::function<Duration()> log_delay);

  // Fetches from the first of `peers` until it holds a snapshot that a log can follow from what `need`
  // returns by then. Each round fetches only the files that are new since the last, so it converges while the
  // peer flushes and merges. Throws Error.
  Task<ReceivedSnapshot> fetch(GroupId group, std::vector<Address> peers, std::function<Need()> need,
                               const StateMachine& machine);
  // Removes what fetch() left on disk.
  Task<> discard(GroupId group);
  // Likewise for an earlier process.
  static void discard_all(Disk& disk);
  // Lets go of the files of offers that nobody reads.
  void tick();

 private:
  struct Offer;
  struct OfferRequest;
  struct ChunkRequest;

  using Sizes = std::map<std::string, uint64_t>;

  struct Pinned {
    uint64_t id = 0;
    std::vector<SnapshotFile> files;
    Instant used_at;
  };

  // The files that have arrived whole, and whose they are.
  struct Staged {
    uint64_t origin = 0;
    Sizes sizes;
  };

  Task<Offer> make_offer(Caller caller, OfferRequest request);
  Task<Bytes> read_chunk(Caller caller, ChunkRequest request);
  Task<> fetch_files(GroupId group, std::vector<Address> peers, Offer offer, const StateMachine& machine);
  // These take from `wanted` the files that `peer` has. One that fails is put back.
  Task<> fetch_wanted(GroupId group, Address peer, const Offer& offer, Sizes& wanted);
  Task<> try_to_fetch_wanted(GroupId group, Address peer, Sizes& wanted);
  // Empty if a file that the machine held has gone since.
  std::optional<ReceivedSnapshot> complete(GroupId group, const Offer& offer, const StateMachine& machine);
  Task<> fetch_file(Address peer, ChunkRequest request, std::string path, uint64_t size);

  Rpc& rpc_;
  Runtime& runtime_;
  Limits limits_;
  Source source_;
  std::map<std::pair<Address, GroupId>, Pinned> pinned_;
  std::map<GroupId, Staged> staged_;
  // Workers hold it to make or remove a group's staging directory.
  std::shared_ptr<std::mutex> staging_mutex_ = std::make_shared<std::mutex>();
  std::map<GroupId, uint64_t> awaited_bytes_;  // What the fetches under way have yet to write.
  std::function<Duration()> log_delay_;
  CopyPace sending_;
  CopyPace receiving_;
  Semaphore turns_;
  std::shared_ptr<void> serving_offers_;
  std::shared_ptr<void> serving_chunks_;
};

}  // namespace millrace::consensus
