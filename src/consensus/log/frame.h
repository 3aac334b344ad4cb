// The bytes of the shared log. A segment is a run of frames, and a frame is one write: a header, records, and
// padding to the next block. A frame counts whole or not at all.
#pragma once

#include <optional>

#include "base/codec.h"
#include "base/disk.h"
#include "consensus/raft/group_log.h"

namespace millrace::consensus {

// The sequence numbers [first, end).
struct FrameRange {
  uint64_t first = 0;
  uint64_t end = 0;
};

struct NodeRecord {
  Lineage lineage = kNoLineage;  // Drawn anew whenever the witness does not vouch for the disk.
  Retired<std::optional<uint64_t>, 2> horizon;
  std::vector<FrameRange> lost_frames;  // Damage that has been dealt with.
  Since<2> since_2;
  uint32_t forgotten_before = 0;  // Groups of the tables before this may have been here, and left no record.

  void note_forgotten(GroupId group) { forgotten_before = std::max(forgotten_before, group.table + 1); }
};

struct StateRecord {
  GroupId group;
  Ballot ballot;
  Base base;
  bool reset = false;  // Earlier entries are void, even those after the base.
};

struct EntryRecord {
  GroupId group;
  EntryId previous;
  LogIndex commit = 0;
  bool moved = false;  // A copy from an older segment. Any other entry voids those at and after its index.
  Entry entry;         // Last, so that its data ends the record.
};

struct DropRecord {
  GroupId group;
};

using Record = std::variant<NodeRecord, StateRecord, EntryRecord, DropRecord>;

struct FrameHeader {
  uint32_t checksum = 0;  // Of the rest of the header.
  uint32_t version = 0;   // Also the layout of its records.
  uint64_t salt =
      0;  // The segment's, so that what is left from a recycled file's earlier use does not count.
  uint64_t sequence = 0;
  uint64_t oldest_sequence = 0;  // Frames before this one are no longer needed.
  uint32_t body_bytes = 0;
  uint32_t body_checksum = 0;
};

struct Frame {
  FrameHeader header;
  Bytes body;
  size_t padded_bytes = 0;
};

// The frame at the start of `bytes`, unless it is torn, damaged or left over. Throws on a newer format.
std::optional<Frame> parse_frame(const Bytes& bytes, uint64_t salt);

// Reuses one buffer, so the last frame must have been written before the next is started.
class FrameBuilder {
 public:
  void start();
  void add(const Record& record) { encode(buffer_, record); }
  // Where the last `size` bytes that were added lie, if the frame starts at `frame_offset`.
  Place place_of_last(uint32_t size, uint64_t segment, uint64_t frame_offset);
  // Including the header.
  size_t size() const { return buffer_.size() - start_; }
  // Aligned for direct I/O.
  Bytes finish(uint64_t salt, uint64_t sequence, uint64_t oldest_sequence);

 private:
  size_t aligned_start() const;
  uint32_t checksum_through(size_t end);

  Buffer buffer_;
  size_t start_ = 0;
  size_t checked_ = 0;
  uint32_t checksum_ = 0;  // Of the body through checked_.
};

// A segment's file is "log/NUMBER-SALT", both in hexadecimal.
struct SegmentName {
  uint64_t number = 0;
  uint64_t salt = 0;

  std::string path() const;
  static std::optional<SegmentName> parse(const std::string& file_name);
};

inline const std::string kLogDirectory = "log";
inline const std::string kSpareSuffix = ".spare";  // Of a released segment.

struct Witness {
  Lineage lineage = kNoLineage;
  uint64_t sequence = 0;  // Of the last frame synced.

  static std::optional<Witness> read(Disk& disk);
};

}  // namespace millrace::consensus
