// Dividing a scan among threads and replicas.
#pragma once

#include <span>

#include "lsm/sieve.h"
#include "lsm/snapshot.h"

namespace millrace::lsm {

// A pointer within a message. It stays on its node, and arrives as null.
template <class T>
struct Local {
  void encode(Buffer& /*out*/) const {}
  static Local decode(Reader& /*in*/) { return {}; }

  std::shared_ptr<const T> value;
};

// A slice or a component of a snapshot, or a fraction of one. It pins only what it needs.
struct Part {
  struct Source;

  Local<Source> source;
  bool in_memory = false;
  // Set if the component's file alone says which rows there are, so that any replica's copy can be read
  // instead.
  std::optional<uint64_t> identity;
  TimeRange extent;   // Covers its rows of interest, and lies within the time that was asked for.
  uint64_t rows = 0;  // About how many it takes to read it.
  // The parts with each `number` below `count` have every row of their source once.
  uint32_t number = 0;
  uint32_t count = 1;
};

// Between them they have each of the snapshot's rows in `time`. This does no I/O.
std::vector<Part> parts_of(const Snapshot& snapshot, TimeRange time);

// By identity, the sources for another replica's parts. That replica decides which rows count, so nothing in
// them is hidden or expired.
using Copies = std::map<uint64_t, Local<Part::Source>>;
Copies copies_in(const Snapshot& snapshot);

// As Snapshot::scan, with a cursor for each part, in order. Their sources are from one call of the above, and
// their extents stand for `spec.time`.
std::vector<std::unique_ptr<Cursor>> scan_parts(ScanSpec spec, std::span<const Part> parts, Sieve sieve = {});

// Values of the first sort column that divide a component into `count` about equal ranges. They may repeat.
// Throws as Cursor::next does.
std::vector<Column> dividing_keys(const Part& component, size_t count);

}  // namespace millrace::lsm
