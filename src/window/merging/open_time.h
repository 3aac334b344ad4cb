// What a merger has of one pane set's time after its seal. It only keeps the books: each change returns the
// time whose panes must be dropped for it.
//
//        seal                                    end()
//          │ current │ slice │ slice │ tail
//
// The *current* panes stand at the same cut as the sealed ones. A *slice* has been read since, at a cut of
// its own, and the next delta makes it current. The *tail* is all later time. No delta reaches it, so it
// serves only revisions and reads, and slices replace it.
#pragma once

#include "partition/clock/reading.h"
#include "window/source/protocol.h"

namespace millrace::window {

// Slices end at multiples of this, so that all shards ask for the same, and a scan is worth its fixed cost.
inline constexpr Duration kReadStep = 5s;

// How far mergers read ahead of the seal. A record that comes behind the read mark is logged twice, and one
// that lies beyond it may be read twice. So it follows the slowest feed that keeps up, a little behind.
Timestamp read_mark_of(const partition::ClockReading& clock, Duration lateness);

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

// What a set's open panes are good for.
struct OpenStatus {
  // That of all the panes of an open window.
  OpenVersion version_of(TimeRange window) const;

  OpenPanes current{{kBeginningOfTime, kBeginningOfTime}};
  std::vector<std::pair<TimeRange, OpenVersion>> versions;  // In order. The first is of sealed time too.
};

class OpenTime {
 public:
  // Where some panes come from.
  struct Source {
    Cut cut;
    OpenVersion version;
    uint32_t restated = 0;  // They have every change through this restatement.
  };

  static constexpr TimeRange kNothing{kEndOfTime, kEndOfTime};

  // `current` begins at the seal, and may be empty.
  explicit OpenTime(OpenPanes current);

  Timestamp end() const { return slices_.empty() ? current_.range.end : slices_.back().range.end; }
  bool has_slices() const { return !slices_.empty(); }
  // Whether the slices have the same corrections as the panes before them.
  bool has_one_version() const;
  bool has_tail() const { return tail_.has_value(); }
  bool has_panes() const { return end() > current_.range.begin || has_tail(); }
  // The least restatement that the slices and the tail have.
  uint32_t restated() const;
  OpenStatus status() const;

  // All but the tail.
  std::vector<OpenPanes> held() const;
  TailWanted wanted_tail() const { return {end(), tail_ ? tail_->source.cut : Cut()}; }

  // The panes up to `through` now stand at one cut, and are sealed up to `seal`.
  TimeRange bring_up(const PaneSet& set, Timestamp seal, Timestamp through, Source source);
  // It begins at end().
  TimeRange add_slice(const PaneSet& set, Timestamp through, Source source);
  // With the answer to wanted_tail(), which `is_whole` or else adds to the last. It may lack some partitions.
  TimeRange add_tail(bool is_whole, Source source);
  // Drops the tail too. No pane may lie across `time`.
  TimeRange drop_from(Timestamp time);

 private:
  struct Part {
    TimeRange range;
    Source source;
  };

  TimeRange shorten_tail(const PaneSet& set, Timestamp begin_before);

  Part current_;
  std::vector<Part> slices_;
  std::optional<Part> tail_;
};

// The time around `time` that no open pane, but for the tail's, reaches beyond.
TimeRange open_pane_at(const PaneSet& set, Timestamp time);

}  // namespace millrace::window
