// The sealed panes that a set's windows still need, and the open ones with their cuts, as they travel. Each
// of a shard's three replicas has one, so a follower is warm without ever decoding a cell, and any replica
// can fill another at no cost.
//
// A pane never changes, and keeps its id on every replica. So a copy carries only the panes that the other
// side lacks, whether they were sealed, joined, thinned or added as deltas.
#pragma once

#include "window/merging/open_time.h"

namespace millrace::window {

// Which of the changes behind the seal some sealed panes have.
struct ChangesHeld {
  uint32_t last_loss = 0;  // Panes from before a loss are of no use after it.
  uint32_t restated = 0;   // They have all the changes through this restatement,
  uint32_t last = 0;       // and none of any after this.
  ChangePositions positions;
  TimeRanges stale;     // Panes here lack some of those changes, and are to be read again.
  uint32_t purged = 0;  // They have no trace of the records that were removed through this restatement.
  Since<9> since_9;
  // Their finals lack some names of writes unless the clock's reading is at least this new. See Pulled.
  uint64_t clock_version = 0;
};

// How far some sealed panes go. Of two, the greater is the more use.
struct Reach {
  uint32_t restated = 0;
  Timestamp through = kBeginningOfTime;
  Timestamp thinned_before = kBeginningOfTime;
  uint32_t purged = 0;

  auto operator<=>(const Reach&) const = default;
};

// What is true of all the panes together.
struct SealedState {
  Reach reach() const { return {changes.restated, range.end, thinned_before, changes.purged}; }

  TimeRange range{kBeginningOfTime, kBeginningOfTime};  // They are all that lie here.
  ChangesHeld changes;
  Timestamp thinned_before = kBeginningOfTime;  // They serve no window that ends before this.
};

// Sealed panes, as one replica gives them to another.
struct PaneCopy {
  size_t bytes() const;

  SealedState state;
  std::vector<PaneId> ids;        // Of all its panes, in order.
  std::vector<PackedPane> panes;  // Those that the taker lacks, or the first of them.
  Since<8> since_8;
  Retired<std::optional<OpenPanes>, 9> open;
  Since<9> since_9;
  std::vector<OpenPiece> pieces;  // As in OpenStatus, if it has open panes.
};

// What a replica has, as it tells one that it copies from.
struct PanesHad {
  // Whether panes that go so far would be of more use.
  bool is_behind(Reach other, std::span<const OpenPiece> pieces) const;

  Reach reach;
  std::vector<PaneId> ids;  // In order.
  Since<9> since_9;
  Timestamp open_through = kBeginningOfTime;
};

// Where the panes start that must be kept, once the set is sealed through `sealed`.
Timestamp needed_once_sealed(const PaneSet& set, Timestamp sealed);
// The latest edge before which its panes may then be thinned. That spares each view's newest final.
Timestamp thinnable_once_sealed(const PaneSet& set, Timestamp sealed);
// Where panes that begin at `begin` may be kept from, once retention has cut the records before `cutoff`. A
// pane that counts an expired record serves no window, and no erasure could take that record out of it.
Timestamp unexpired_from(const PaneSet& set, Timestamp begin, Timestamp cutoff);

// Names one part of a set in a shard's files and messages, so that none is taken for another.
PaneSetId key_of(PaneSetId set, Shard part, Shard shard);

class SealedPanes {
 public:
  explicit SealedPanes(const SharedPaneSet& set) : SealedPanes(set, set->id) {}
  SealedPanes(SharedPaneSet set, PaneSetId key) : set_(std::move(set)), key_(key) {}

  const SharedPaneSet& set() const { return set_; }
  PaneSetId key() const { return key_; }  // See key_of().
  const SealedState& state() const { return state_; }
  Reach reach() const { return state_.reach(); }
  std::span<const PackedPane> panes() const { return panes_; }  // By id.
  PanesHad had() const;
  bool is_ahead_of(const PanesHad& other) const { return other.is_behind(reach(), pieces_); }
  size_t memory_bytes() const;

  // What a replica that has those panes lacks, or the first `bytes_max` or so of it.
  PaneCopy copy_without(std::span<const PaneId> had, size_t bytes_max = SIZE_MAX) const;
  // Its state and its panes change only once it has all of the copy's.
  void absorb(PaneCopy copy);
  // For the disk. No delta could reach open panes by the time that they are loaded.
  SealedPanes without_open() const;
  // See unexpired_from(). False if there was nothing to drop.
  bool drop_expired(Timestamp cutoff);

 private:
  SharedPaneSet set_;
  PaneSetId key_;
  SealedState state_;
  std::vector<OpenPiece> pieces_;
  std::vector<PackedPane> panes_;
  std::vector<PackedPane> arriving_;  // By id.
};

}  // namespace millrace::window
