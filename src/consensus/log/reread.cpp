// The part of SharedLog that reads entries back: for replay, for followers that lag, and to free old
// segments.
#include <spdlog/spdlog.h>

#include "consensus/log/shared_log.h"

namespace millrace::consensus {
namespace {

// An entry this large is worth a read of its own, which spares reading the other groups' entries around it.
constexpr uint32_t kDirectBytesMin = 32 << 10;

std::optional<Bytes> read_entry(const File& file, const Place& place, bool direct) {
  const size_t before = direct ? place.offset % kDirectAlignment : 0;
  try {
    const Bytes bytes =
        file.read(place.offset - before, direct ? aligned_for_direct(before + place.size) : place.size);
    if (bytes.size() < before + place.size) return std::nullopt;
    Bytes data = bytes.slice(before, place.size);
    if (checksum(data.view(), place.checksum_before) == place.checksum_after) return data;
  } catch (const Error& error) {
    spdlog::error("cannot read the log: {}", error.message());
  }
  return std::nullopt;
}

}  // namespace

bool SharedLog::lies_at(GroupId id, LogIndex index, const Place& place) const {
  const auto found = groups_.find(id);
  if (found == groups_.end()) return false;
  const GroupLog& log = found->second;
  return index > log.base().last.index && index <= log.last_index() && log.place(index) == place;
}

// Stops before the first place that does not hold what was written there.
Task<std::vector<Bytes>> SharedLog::read(std::vector<Place> places, Priority priority) {
  // A moved entry has its new place before the write that puts it there has ended.
  if (writing_ && releasing_) co_await written_.wait();

  std::vector<std::pair<std::shared_ptr<File>, Place>> reads;
  for (const Place& place : places) {
    const auto segment = std::ranges::lower_bound(segments_, place.segment, {},
                                                  [](const Segment& held) { return held.name.number; });
    if (segment == segments_.end() || segment->name.number != place.segment) break;
    reads.emplace_back(segment->file, place);
  }
  co_return co_await offload(runtime_, priority, [reads = std::move(reads)] {
    std::vector<Bytes> found;
    for (const auto& [file, place] : reads) {
      // The page cache reads ahead, but is not promised to agree with direct writes, so the disk has the last
      // word.
      std::optional<Bytes> data =
          place.size < kDirectBytesMin ? read_entry(*file, place, false) : std::nullopt;
      if (!data) data = read_entry(*file, place, true);
      if (!data) break;
      found.push_back(std::move(*data));
    }
    return found;
  });
}

Task<SharedLog::Loaded> SharedLog::load(GroupId id, LogIndex first, LogIndex last) {
  std::vector<Place> places;
  for (LogIndex index = first; index <= last; ++index) places.push_back(groups_.at(id).place(index));
  // Writes wait for a new leader's reads, and a leader whose flushes hang must still feed its successor.
  std::vector<Bytes> found = co_await read(places, Priority::kIntake);
  runtime_.metrics()["log_entries_reread_total"] += static_cast<int64_t>(found.size());

  Loaded loaded;
  for (size_t i = 0; i < places.size() && lies_at(id, first + i, places[i]); ++i) {
    loaded.damaged = i == found.size();
    if (loaded.damaged) break;
    const Entry& entry = groups_.at(id).at(first + i);
    loaded.entries.push_back({entry.term, entry.kind, std::move(found[i])});
  }
  co_return loaded;
}

const Segment* SharedLog::oldest_segment() const {
  const bool complete = segments_.size() > 2 || (segments_.size() == 2 && segments_.back().file);
  return complete && !releasing_ ? &segments_.front() : nullptr;
}

Task<std::optional<std::pair<GroupId, LogIndex>>> SharedLog::release_oldest_segment() {
  const uint64_t number = segments_.front().name.number;
  std::vector<Move> moves;
  std::vector<Place> places;
  for (const auto& [id, last] : segments_.front().last_indexes) {
    const auto found = groups_.find(id);
    if (found == groups_.end()) continue;
    const GroupLog& log = found->second;
    for (LogIndex index = log.base().last.index + 1; index <= std::min(last, log.written()); ++index) {
      if (log.place(index).segment != number) continue;
      moves.push_back({id, index, log.place(index)});
      places.push_back(log.place(index));
    }
  }

  releasing_ = true;
  std::vector<Bytes> found;
  if (!places.empty()) found = co_await read(std::move(places), Priority::kFlush);
  if (found.size() < moves.size()) {
    releasing_ = false;
    const Move& bad = moves[found.size()];
    co_return lies_at(bad.group, bad.index, bad.from) ? std::optional(std::pair(bad.group, bad.index))
                                                      : std::nullopt;
  }
  for (size_t i = 0; i < moves.size(); ++i) moves[i].data = std::move(found[i]);
  runtime_.metrics()["log_entries_moved_total"] += static_cast<int64_t>(moves.size());
  moves_ = std::move(moves);
  checkpoint_due_ = release_due_ = true;
  write();
  while (release_due_) co_await written_.wait();
  if (writing_) co_await written_.wait();
  releasing_ = false;
  ++runtime_.metrics()["log_segments_released_total"];
  co_return std::nullopt;
}

}  // namespace millrace::consensus
