// What a merger has of one pane set's time after its seal. It only keeps the books: each change returns the
// time whose panes must be dropped for it.
//
//        seal                               end()
//          │ piece │ piece │ piece │ tail
//
// Each *piece* stands at a cut of its own. A slice makes one, and a delta brings some to a later cut, which
// joins them. The *tail* is all later time. No delta reaches it, so it serves only revisions and reads, and
// slices replace it.
#pragma once

#include "partition/clock/reading.h"
#include "window/source/protocol.h"

namespace millrace::window {

// Slices end at multiples of this, so that all shards ask for the same, and a scan is worth its fixed cost.
inline constexpr Duration kReadStep = 5s;

// How far mergers read ahead of the seal. A record that comes behind the read mark is logged twice, and one
// that lies beyond it may be read twice.
struct ReadMarks {
  static ReadMarks of(const partition::ClockReading& clock, Duration lateness);

  Timestamp usual = kBeginningOfTime;    // It follows the slowest feed that keeps up, a little behind.
  Timestamp slowest = kBeginningOfTime;  // Likewise, but the slowest of all.
};

// Which corrections some open panes have, and which state of the dimensions they join.
struct OpenVersion {
  static OpenVersion of(const OpenFound& found) {
    return {found.corrections, found.stamp.any_time, found.stamp.has_several_versions()};
  }
  bool operator==(const OpenVersion&) const = default;

  uint64_t corrections = 0;
  uint64_t joined = 0;
  bool is_torn = true;  // They join several states, or nobody knows which.
};

// Where some panes come from.
struct OpenSource {
  Cut cut;
  OpenVersion version;
  uint32_t restated = 0;  // They have every change through this restatement.
};

struct OpenPiece {
  TimeRange range;
  OpenSource source;
};

// What a set's open panes are good for.
struct OpenStatus {
  // That of all the panes of an open window.
  OpenVersion version_of(TimeRange window) const;
  // A digest of the cuts at which those panes stand. Shards that agree on it have the very same records.
  uint64_t cuts_of(TimeRange window) const;

  // The first piece. It begins at the seal.
  OpenPanes current{{kBeginningOfTime, kBeginningOfTime}};
  std::vector<std::pair<TimeRange, OpenVersion>> versions;  // In order, with sealed time.
  // All that OpenTime knows but the tail: first the sealed time, and then each piece. It may be null.
  std::shared_ptr<const std::vector<OpenPiece>> pieces;
  std::shared_ptr<const OpenPiece> tail;  // Null if there is none.
};

class OpenTime {
 public:
  using Source = OpenSource;

  static constexpr TimeRange kNothing{kEndOfTime, kEndOfTime};

  explicit OpenTime(Timestamp seal) : sealed_{{.end = seal}} {}
  // As in OpenStatus.
  explicit OpenTime(std::span<const OpenPiece> pieces)
      : sealed_(pieces.front()), pieces_(pieces.begin() + 1, pieces.end()) {}

  Timestamp end() const { return (pieces_.empty() ? sealed_ : pieces_.back()).range.end; }
  // Whether all the pieces stand at the cut of the sealed panes.
  bool has_one_cut() const;
  // Whether they have the same corrections as those.
  bool has_one_version() const;
  bool has_tail() const { return tail_.has_value(); }
  bool has_panes() const { return !pieces_.empty() || has_tail(); }
  // The least restatement that the pieces and the tail have.
  uint32_t restated() const;
  OpenStatus status() const;

  // What the pieces have of that time.
  std::vector<OpenPanes> held(TimeRange time = {}) const;
  TailWanted wanted_tail() const { return {end(), tail_ ? tail_->source.cut : Cut()}; }

  // The panes up to `through` now stand at one cut, and are sealed up to `seal`.
  TimeRange bring_up(const PaneSet& set, Timestamp seal, Timestamp through, Source source);
  // Those of `time`, which pieces have, now stand at another cut.
  void bring_up(TimeRange time, Source source);
  // It begins at end().
  TimeRange add_slice(const PaneSet& set, Timestamp through, Source source);
  // With the answer to wanted_tail(), which `is_whole` or else adds to the last. It may lack some partitions.
  TimeRange add_tail(bool is_whole, Source source);
  // Drops the tail too. No pane may lie across `time`.
  TimeRange drop_from(Timestamp time);

 private:
  using Part = OpenPiece;

  std::vector<Part> pieces_within(TimeRange time) const;
  TimeRange shorten_tail(const PaneSet& set, Timestamp begin_before);

  Part sealed_;
  std::vector<Part> pieces_;  // None is empty.
  std::optional<Part> tail_;
};

// The time around `time` that no open pane, but for the tail's, reaches beyond.
TimeRange open_pane_at(const PaneSet& set, Timestamp time);

}  // namespace millrace::window
