// The audit log's files on one node.
//
// Each process appends its events to segments of its own, and nobody else adds to those. So every copy of a
// segment is a prefix of the longest, and copies need no agreement.
#pragma once

#include <map>
#include <set>

#include "audit/event.h"
#include "base/spare_files.h"

namespace millrace::audit {

inline constexpr uint64_t kSectionBytes = 16 << 20;
// A segment takes no further event once it is this long.
inline constexpr size_t kSegmentBytes = 128 << 10;

struct SegmentId {
  Section section{};
  uint64_t run = 0;     // Drawn by the process that writes it. See also run_of_user().
  uint64_t number = 0;  // Rises within a run.

  auto operator<=>(const SegmentId&) const = default;
};

// The run under which a process writes the changes of one user, so that their room can be told from others'.
uint64_t run_of_user(uint64_t run, std::string_view user);

// How much of a segment a copy has.
struct Extent {
  uint64_t bytes = 0;
  Timestamp written_at;  // When its last event was.
};

using Inventory = std::map<SegmentId, Extent>;

void append_event(std::string& segment, const Event& event, Timestamp now);
// Both stop at the first event that is torn or damaged.
Extent extent_of(const Bytes& segment);
std::vector<Event> events_of(const Bytes& segment);

// Those that do not fit into their section. It gives up the oldest of the user who takes the most room, while
// that is over an eighth, and otherwise the oldest of all.
std::vector<SegmentId> expired(const Inventory& segments, uint64_t section_bytes);

// Calls block, and throw Error. Make one at a time.
class Store {
 public:
  Store(Disk& disk, uint64_t section_bytes) : disk_(disk), section_bytes_(section_bytes) {}

  const Inventory& inventory();
  // Saves whole events, unless they would leave a gap. Returns how long the copy has become.
  uint64_t append(SegmentId id, uint64_t offset, const Bytes& events);
  // Allocates the files in which segments are written while the disk is full, as far as there is room.
  void allocate_spares();
  // Empty if there is no such segment. Throws kDamaged once, and from then on gives what precedes the damage.
  Bytes read(SegmentId id);

 private:
  // Both return false if there is no room that the segment's section may use.
  bool write_in_place(SegmentId id, uint64_t offset, const Bytes& events);
  bool move_to_spare(SegmentId id, uint64_t offset, const Bytes& events);

  Disk& disk_;
  uint64_t section_bytes_;
  std::optional<Inventory> inventory_;  // Read at the first call.
  SpareFiles spares_{disk_, "audit"};
  std::set<SegmentId> in_spares_;  // Their files have room for all that they can get.
};

}  // namespace millrace::audit
