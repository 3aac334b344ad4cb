// What one replica must remember: its ballot and its log. The Raft core changes it in memory, and the shared
// log writes the changes behind it.
#pragma once

#include <boost/container/deque.hpp>
#include <deque>
#include <map>

#include "base/retired.h"
#include "consensus/types.h"

namespace millrace::consensus {

struct Entry {
  enum class Kind : uint8_t { kCommand, kMembership };

  Term term = 0;
  Kind kind = Kind::kCommand;
  Bytes data;
};

// What a node remembers of a group even after it has left it.
struct Ballot {
  Term term = 0;
  Address vote;  // Empty until it is cast.
  Retired<uint8_t, 2> standing;
  Since<2> since_2;
  EntryId floor;       // No log behind this is stood with, or voted for.
  uint64_t lapse = 0;  // Added to the node's lineage. Drawn anew when this replica alone forgets entries.
  Since<6> since_6;
  // The group has taken this disk in, as a learner or a named voter. Kept only if the group predates the
  // disk.
  bool was_admitted = false;
};

// Stands for the committed entries that the log no longer holds.
struct Base {
  EntryId last;
  LogIndex last_command = 0;  // A machine that has applied this can follow the log.
  Membership members;         // Empty at index 0.
};

// Where an entry's data lies in the shared log.
struct Place {
  uint64_t segment = 0;
  uint32_t offset = 0;
  uint32_t size = 0;
  // A running checksum before and after the data, so that the frame's own serves for this too.
  uint32_t checksum_before = 0;
  uint32_t checksum_after = 0;

  bool operator==(const Place&) const = default;
};

class GroupLog {
 public:
  GroupLog() = default;
  GroupLog(Ballot ballot, Base base);

  const Ballot& ballot() const { return ballot_; }
  // Starts a term, with its vote not yet cast.
  void set_term(Term term);
  void set_vote(Address candidate);
  void raise_floor(EntryId floor);
  void set_lapse(uint64_t lapse);
  void note_admission();

  const Base& base() const { return base_; }
  LogIndex last_index() const { return base_.last.index + slots_.size(); }
  EntryId last() const { return id_at(last_index()); }
  // From the base through the last entry.
  EntryId id_at(LogIndex index) const;
  bool holds(EntryId id) const;
  // After the base. The data is empty before first_in_memory().
  const Entry& at(LogIndex index) const { return slot(index).entry; }
  // Of the entries after `after` and through `through` that the log holds.
  uint64_t bytes_between(LogIndex after, LogIndex through) const;
  // The end of the run that starts at `first`, ends by `last`, and has about `bytes_max`.
  LogIndex batch_end(LogIndex first, LogIndex last, uint64_t bytes_max) const;
  LogIndex last_command_through(LogIndex index) const;
  const Membership& members_at(LogIndex index) const;
  LogIndex last_membership_index() const;
  Term last_loss() const { return members_at(last_index()).last_loss; }

  // Asks for the last two entries, and the room for the next.
  void prefetch_end() const;

  LogIndex commit() const { return commit_; }
  void commit_through(LogIndex index) { commit_ = std::max(commit_, index); }

  LogIndex append(Entry entry);
  void truncate_from(LogIndex index);
  // Forgets committed, synced entries.
  void compact_through(LogIndex index);
  // Forgets all entries.
  void reset(Base base);

  LogIndex first_in_memory() const { return first_in_memory_; }
  // Frees the data of synced entries.
  void evict_through(LogIndex index);

  LogIndex synced() const { return synced_; }
  // Whether the ballot and the last reset are on disk. Until then the replica must say nothing.
  bool state_synced() const { return !state_changed_ && !state_in_flight_; }

  // The rest is for the shared log, which has one write in flight at a time.
  bool state_changed() const { return state_changed_; }
  bool has_unwritten() const { return state_changed_ || written_ < last_index(); }
  LogIndex written() const { return written_; }
  // Returns whether the log was reset since the last call.
  bool mark_state_written();
  void mark_entry_written(Place place);
  void mark_synced();
  const Place& place(LogIndex index) const { return slot(index).place; }
  void move(LogIndex index, Place place) { slots_[index - base_.last.index - 1].place = place; }
  // Appends an entry that is already on disk. Only a membership needs its data.
  void restore(Entry entry, Place place);

 private:
  struct Slot {
    Entry entry;
    Place place;
    uint64_t bytes_through = 0;  // A running total.
  };

  const Slot& slot(LogIndex index) const;
  uint64_t bytes_through(LogIndex index) const;
  void push(Entry entry, Place place);

  Ballot ballot_;
  Base base_;
  uint64_t base_bytes_ = 0;
  boost::container::deque<Slot, void, boost::container::deque_options_t<boost::container::block_size<8>>>
      slots_;
  std::map<LogIndex, Membership> memberships_;
  LogIndex commit_ = 0;
  LogIndex first_in_memory_ = 1;
  LogIndex written_ = 0;
  LogIndex synced_ = 0;
  bool state_changed_ = false;
  bool state_in_flight_ = false;
  bool was_reset_ = false;
};

}  // namespace millrace::consensus
