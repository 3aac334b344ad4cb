#include "audit/store.h"

#include <algorithm>
#include <charconv>

#include "base/codec.h"

namespace millrace::audit {
namespace {

constexpr const char* kFolder = "audit";
constexpr uint64_t kBlockBytes = 4096;
// With less free than this, segments move to spare files, and leave the rest of the disk to the log.
constexpr uint64_t kFreeBytesMin = 32 << 20;
constexpr size_t kSpares = 48;
constexpr uint64_t kSpareBytes =
    kSegmentBytes + 2 * kBlockBytes;  // The last event may begin at the very end.

// How many spares a section must leave to others. No flood of logins can then stop a change, and no other
// user can stop the administrator who drops what fills the disk.
size_t spares_kept_from(Section section) {
  if (section == Section::kAdministration) return 0;
  return section >= Section::kEdits ? kSpares / 2 : kSpares / 4 * 3;
}

// A user's run has this mark, 24 bits of the name's checksum, and 24 bits of the process's run.
constexpr uint64_t kUserMark = 0x7573;
constexpr int kPartBits = 24;
constexpr uint64_t kPartMask = (uint64_t{1} << kPartBits) - 1;

// Zero for all segments that are not of one user.
uint64_t user_of(SegmentId id) { return id.run >> (2 * kPartBits) == kUserMark ? id.run >> kPartBits : 0; }

uint64_t room_of(const Extent& extent) { return (extent.bytes / kBlockBytes + 1) * kBlockBytes; }

struct EventHead {
  uint32_t checksum = 0;  // Of all that follows it.
  uint32_t bytes = 0;
  int64_t written_at = 0;
};

std::string path_of(SegmentId id) {
  return fmt::format("{}/{:02x}-{:016x}-{:016x}", kFolder, std::to_underlying(id.section), id.run, id.number);
}

std::optional<SegmentId> id_named(std::string_view name) {
  if (name.size() != 36) return std::nullopt;
  const auto number = [](std::string_view digits) {
    uint64_t value = 0;
    std::from_chars(digits.begin(), digits.end(), value, 16);
    return value;
  };
  const SegmentId id{static_cast<Section>(number(name.substr(0, 2))), number(name.substr(3, 16)),
                     number(name.substr(20))};
  return path_of(id).ends_with(name) ? std::optional(id) : std::nullopt;
}

template <class Visit>
Extent scan(const Bytes& segment, Visit visit) {
  Extent extent;
  while (segment.size() - extent.bytes >= sizeof(EventHead)) {
    EventHead head;
    std::memcpy(&head, segment.data() + extent.bytes, sizeof head);
    const std::string_view whole = segment.view().substr(extent.bytes, sizeof head + head.bytes);
    if (head.bytes == 0 || whole.size() != sizeof head + head.bytes ||
        checksum(whole.substr(sizeof head.checksum)) != head.checksum)
      break;
    visit(segment.slice(extent.bytes + sizeof head, head.bytes));
    extent = {extent.bytes + whole.size(), Timestamp(Duration(head.written_at))};
  }
  return extent;
}

}  // namespace

void append_event(std::string& segment, const Event& event, Timestamp now) {
  const Bytes stored = to_stored(event);
  Buffer rest;
  rest.put(static_cast<uint32_t>(stored.size()));
  rest.put(micros(now));
  rest.append(stored.view());
  segment += to_bytes(checksum(rest.view())).view();
  segment += rest.view();
}

Extent extent_of(const Bytes& segment) {
  return scan(segment, [](const Bytes&) {});
}

std::vector<Event> events_of(const Bytes& segment) {
  std::vector<Event> events;
  scan(segment, [&](Bytes stored) { events.push_back(from_stored<Event>(std::move(stored))); });
  return events;
}

uint64_t run_of_user(uint64_t run, std::string_view user) {
  return kUserMark << (2 * kPartBits) | (checksum(user) & kPartMask) << kPartBits | (run & kPartMask);
}

std::vector<SegmentId> expired(const Inventory& segments, uint64_t section_bytes) {
  struct Room {
    uint64_t bytes = 0;
    std::map<uint64_t, uint64_t> bytes_by_user;
    std::set<std::pair<Timestamp, SegmentId>> oldest_first;
  };
  std::map<Section, Room> rooms;
  for (const auto& [id, extent] : segments) {
    Room& room = rooms[id.section];
    room.bytes += room_of(extent);
    room.bytes_by_user[user_of(id)] += room_of(extent);
    room.oldest_first.emplace(extent.written_at, id);
  }
  std::vector<SegmentId> ids;
  for (auto& [section, room] : rooms) {
    while (room.bytes > section_bytes) {
      const auto most =
          std::ranges::max_element(room.bytes_by_user, {}, [](const auto& each) { return each.second; });
      const auto oldest = std::ranges::find_if(room.oldest_first, [&](const auto& each) {
        return most->second <= section_bytes / 8 || user_of(each.second) == most->first;
      });
      const SegmentId id = ids.emplace_back(oldest->second);
      room.oldest_first.erase(oldest);
      room.bytes -= room_of(segments.at(id));
      room.bytes_by_user[user_of(id)] -= room_of(segments.at(id));
    }
  }
  return ids;
}

const Inventory& Store::inventory() {
  if (inventory_) return *inventory_;
  Inventory found;
  for (const std::string& name : disk_.list(kFolder)) {
    const std::optional<SegmentId> id = id_named(name);
    if (!id) continue;
    try {
      const auto file = disk_.open(path_of(*id), OpenMode::kRead);
      found[*id] = extent_of(file->read(0, file->size()));
    } catch (const Error&) {
      found[*id] = {};  // Other nodes will send it again.
    }
  }
  return inventory_.emplace(std::move(found));
}

uint64_t Store::append(SegmentId id, uint64_t offset, const Bytes& events) {
  const uint64_t held = inventory().contains(id) ? inventory_->at(id).bytes : 0;
  if (offset > held) return held;
  const Extent added = extent_of(events);
  if (added.bytes != events.size()) throw Error(sqlstate::kDamaged, "events for {} are damaged", path_of(id));

  if (inventory_->empty()) disk_.make_directory(kFolder);
  const bool has_room = in_spares_.contains(id) || disk_.free_bytes() >= events.size() + kFreeBytesMin;
  const bool is_saved = (has_room && write_in_place(id, offset, events)) ||
                        move_to_spare(id, offset, events) ||
                        (id.section == Section::kAdministration && write_in_place(id, offset, events));
  if (!is_saved) throw Error(sqlstate::kIo, "the disk has no room for {}", path_of(id));
  const uint64_t end = offset + events.size();
  if (end <= held) return held;
  (*inventory_)[id] = {end, added.written_at};

  if (held == 0 || held / kBlockBytes != end / kBlockBytes) {
    const std::vector<SegmentId> oldest = expired(*inventory_, section_bytes_);
    for (const SegmentId old : oldest) {
      disk_.remove(path_of(old));
      inventory_->erase(old);
      in_spares_.erase(old);
    }
    // Or a loss of power could bring them back, and leave the section larger than its limit.
    if (!oldest.empty()) disk_.sync_directory(kFolder);
  }
  return end;
}

bool Store::write_in_place(SegmentId id, uint64_t offset, const Bytes& events) {
  try {
    // Also what is there already, since an earlier process may not have synced it.
    const auto file = disk_.open(path_of(id), OpenMode::kWrite);
    file->write(offset, events.view());
    file->sync();
  } catch (const Error& error) {
    if (is_disk_full(error)) return false;
    throw;
  }
  if (offset == 0 || in_spares_.contains(id)) disk_.sync_directory(kFolder);
  return true;
}

bool Store::move_to_spare(SegmentId id, uint64_t offset, const Bytes& events) {
  const uint64_t held = inventory_->contains(id) ? inventory_->at(id).bytes : 0;
  const Bytes earlier = held > 0 ? disk_.open(path_of(id), OpenMode::kRead)->read(0, held) : Bytes();
  const std::optional<std::string> spare = spares_.take(spares_kept_from(id.section));
  if (!spare) return false;
  const auto file = disk_.open(*spare, OpenMode::kWrite);
  file->write(0, earlier.view());
  file->write(offset, events.view());
  file->sync();
  disk_.rename(*spare, path_of(id));
  in_spares_.insert(id);
  disk_.sync_directory(kFolder);
  disk_.sync_directory(SpareFiles::kFolder);
  return true;
}

void Store::allocate_spares() { spares_.fill(kSpares, kSpareBytes, 2 * kFreeBytesMin); }

Bytes Store::read(SegmentId id) {
  if (!inventory().contains(id)) return {};
  Extent& extent = inventory_->at(id);
  const Bytes segment = disk_.open(path_of(id), OpenMode::kRead)->read(0, extent.bytes);
  const uint64_t expected_bytes = std::exchange(extent, extent_of(segment)).bytes;
  if (extent.bytes != expected_bytes)
    throw Error(sqlstate::kDamaged, "file {} fails its checksum", path_of(id));
  return segment;
}

}  // namespace millrace::audit
