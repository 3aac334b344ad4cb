#include "consensus/log/replay.h"

#include <spdlog/spdlog.h>

namespace millrace::consensus {
namespace {

struct FoundEntry {
  EntryId previous;
  LogIndex commit = 0;
  Entry entry;
  Place place;
};

struct FoundGroup {
  Ballot ballot;
  Base base;
  std::map<LogIndex, FoundEntry> entries;
};

// Each entry names the one before it, so the chain from the base is a true log whatever was lost around it.
GroupLog assemble(FoundGroup& found) {
  GroupLog log(found.ballot, found.base);
  for (auto& [index, next] : found.entries) {
    if (next.previous != log.last()) break;
    log.restore(std::move(next.entry), next.place);
    log.commit_through(std::min(next.commit, index));
  }
  const bool broken = log.last_index() - found.base.last.index < found.entries.size();
  if (broken) log.set_lapse(found.ballot.lapse + 1);
  if (log.last().term > found.ballot.term) log.set_term(log.last().term);
  return log;
}

class Replay {
 public:
  void read(SegmentName name, std::shared_ptr<File> file) {
    segment_ = {.name = name, .file = std::move(file)};
    const Bytes bytes = segment_.file->read(0, segment_.file->size());
    for (size_t offset = 0; offset < bytes.size();) {
      const std::optional<Frame> frame = parse_frame(bytes.slice(offset), name.salt);
      if (!frame || frame->header.sequence <= contents_.last_sequence) {
        offset += kDirectAlignment;
        continue;
      }
      read_frame(*frame, offset);
      offset += frame->padded_bytes;
      segment_.bytes = offset;
    }
    if (segment_.bytes > 0) contents_.segments.push_back(std::move(segment_));
  }

  LogContents finish() && {
    std::vector<FrameRange> lost;
    for (FrameRange gap : gaps_) {
      gap.first = std::max(gap.first, oldest_sequence_);
      if (gap.first >= gap.end) continue;
      lost.push_back(gap);
      const auto covers = [&](FrameRange known) { return known.first <= gap.first && gap.end <= known.end; };
      if (std::ranges::any_of(contents_.node.lost_frames, covers)) continue;
      spdlog::error("the log is damaged: writes {} to {} are unreadable", gap.first, gap.end - 1);
      contents_.damaged = true;
    }
    contents_.node.lost_frames = std::move(lost);
    for (auto& [id, found] : groups_) contents_.groups.emplace(id, assemble(found));
    return std::move(contents_);
  }

 private:
  void read_frame(const Frame& frame, size_t offset) {
    const uint64_t sequence = frame.header.sequence;
    if (sequence > contents_.last_sequence + 1) gaps_.push_back({contents_.last_sequence + 1, sequence});
    if (segment_.bytes == 0) segment_.first_sequence = sequence;
    contents_.last_sequence = sequence;
    contents_.last_frame_offset = offset;
    oldest_sequence_ = frame.header.oldest_sequence;

    for (Reader in(frame.body, frame.header.version); in.remaining() > 0;) {
      auto record = decode<Record>(in);
      record_end_ = offset + sizeof(FrameHeader) + frame.body.size() - in.remaining();
      std::visit([&](auto& held) { take(held); }, record);
    }
  }

  void take(NodeRecord& record) { contents_.node = std::move(record); }

  void take(DropRecord& record) {
    groups_.erase(record.group);
    contents_.node.note_forgotten(record.group);
  }

  void take(StateRecord& record) {
    FoundGroup& group = groups_[record.group];
    group.entries.erase(group.entries.begin(), record.reset
                                                   ? group.entries.end()
                                                   : group.entries.upper_bound(record.base.last.index));
    group.ballot = std::move(record.ballot);
    group.base = std::move(record.base);
  }

  void take(EntryRecord& record) {
    const LogIndex index = record.previous.index + 1;
    const std::string_view data = record.entry.data.view();
    const Place place{segment_.name.number, static_cast<uint32_t>(record_end_ - data.size()),
                      static_cast<uint32_t>(data.size()), 0, checksum(data)};
    record.entry.data = record.entry.kind == Entry::Kind::kMembership ? Bytes::copy_of(data) : Bytes();

    auto& entries = groups_[record.group].entries;
    if (!record.moved) entries.erase(entries.lower_bound(index), entries.end());
    entries[index] = {record.previous, record.commit, std::move(record.entry), place};
    LogIndex& last = segment_.last_indexes[record.group];
    last = std::max(last, index);
  }

  LogContents contents_;
  std::map<GroupId, FoundGroup> groups_;
  std::vector<FrameRange> gaps_;
  uint64_t oldest_sequence_ = 0;
  Segment segment_;
  size_t record_end_ = 0;
};

// After a crash of the process alone, the last frame may be readable and yet not durable. If it was its sync
// that failed, Linux may have marked its pages clean, so only writing it again makes another sync mean
// anything. No witness is no proof of a reboot: a new container has none either.
void settle_last_frame(Disk& disk, const LogContents& contents) {
  const Segment& last = contents.segments.back();
  const std::optional<Witness> witness = Witness::read(disk);
  const auto file = disk.open(last.name.path(), OpenMode::kWrite);
  if (!witness || witness->sequence != contents.last_sequence) {
    const uint64_t offset = contents.last_frame_offset;
    file->write(offset, file->read(offset, last.bytes - offset).view());
  }
  file->sync();
}

}  // namespace

LogContents replay_log(Disk& disk) {
  Replay replay;
  const std::vector<std::string> files = disk.list(kLogDirectory);
  for (const std::string& file : files) {
    if (const auto name = SegmentName::parse(file))
      replay.read(*name, disk.open(name->path(), OpenMode::kDirect));
  }
  LogContents contents = std::move(replay).finish();

  for (const std::string& file : files) {
    const auto name = SegmentName::parse(file);
    const auto holds_frames = [&](const Segment& segment) { return segment.name.salt == name->salt; };
    if (name ? std::ranges::none_of(contents.segments, holds_frames) : file.ends_with(kSpareSuffix)) {
      disk.remove(fmt::format("{}/{}", kLogDirectory, file));
    }
  }
  if (!contents.segments.empty()) settle_last_frame(disk, contents);
  return contents;
}

}  // namespace millrace::consensus
