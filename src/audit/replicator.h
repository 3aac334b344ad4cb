// Gets a node's events onto its own disk and those of the catalog's keepers.
#pragma once

#include <set>

#include "audit/protocol.h"
#include "catalog/service.h"

namespace millrace::audit {

// Runs jobs that wait for the disk, one at a time. They must not take a worker, or a disk that hangs would
// stop logins and reads.
using RunOnDisk = std::function<Task<>(std::function<void()>)>;

struct Tuning {
  uint64_t section_bytes = kSectionBytes;
  Duration scrub_every = 24h;  // Each file is read back and checked this often.
};

// A keeper that is new, or may have restarted, is also sent whatever it lacks of other nodes' segments.
class Replicator {
 public:
  // `on_read` is called before a reader is told what this node has.
  Replicator(Rpc& rpc, catalog::Service& catalog, RunOnDisk run_on_disk, Tuning tuning,
             std::function<void()> on_read);

  void write(Section section, const Event& event);
  // Returns once all that has been written is on two disks, or each other disk has refused it or is out of
  // reach. They are then still tried, for as long as the section has room.
  Task<> saved();
  // Returns once all that has been written to `sections` is on two disks, or on one if the catalog has no
  // more. Other nodes stand in for those that fail. Throws kUnavailable if that takes too long.
  Task<> require_saved(std::set<Section> sections);

 private:
  using Lengths = std::map<SegmentId, uint64_t>;

  struct Holder {
    bool has(const Lengths& wanted) const;

    Signal wake;
    consensus::Lineage lineage = consensus::kNoLineage;
    bool must_compare = false;
    Lengths held;  // Of the segments that are due or in memory.
    std::set<SegmentId> due;
    uint64_t failed_after = 0;  // The number of events that had been written when it last failed.
    bool is_failing = false;
    TaskScope sending;
  };

  template <class Work>
  Task<std::invoke_result_t<Work, Store&>> with_store(Work work);
  Task<Inventory> inventory();
  Task<Bytes> read(SegmentId id, uint64_t offset);
  Task<Bytes> read_file(SegmentId id);

  Task<> follow_keepers();
  void choose_holders();
  Holder& add_holder(const Address& node);
  void add_stand_in(const Lengths& wanted);
  Task<> keep_sending(Address node, Holder& holder);
  Task<> compare(Address node, Holder& holder);
  Task<> send_next(Address node, Holder& holder);
  void trim_memory();
  SegmentId open_segment(Section section, std::string_view user, Timestamp now);

  Task<> keep_spares();
  Task<> keep_scrubbing();
  Task<> keep_mending();
  // Returns whether all the keepers could be asked.
  Task<bool> mend(SegmentId id);

  Rpc& rpc_;
  Runtime& runtime_;
  catalog::Service& catalog_;
  RunOnDisk run_on_disk_;
  Tuning tuning_;
  std::shared_ptr<Store> store_;  // Each unfinished job shares it.

  uint64_t run_;
  uint64_t last_number_ = 0;
  uint64_t written_ = 0;
  Instant last_pause_;
  std::map<SegmentId, std::string> in_memory_;  // The open segments, and closed ones that are not yet saved.
  std::map<std::pair<Section, uint64_t>, SegmentId> open_;  // By section and run.

  std::set<SegmentId> damaged_;
  Signal damage_found_{runtime_};

  Signal progress_;
  std::map<Address, std::unique_ptr<Holder>> holders_;
  std::vector<std::shared_ptr<void>> handlers_;
  TaskScope tasks_;
};

}  // namespace millrace::audit
