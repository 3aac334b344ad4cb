// The one log of a node. It writes the changes of all GroupLogs in frames, one sync each, keeps the witness
// up to date, reads entries back, and recycles segments. A failed write or sync halts the node.
#pragma once

#include <boost/container/flat_map.hpp>

#include "base/async.h"
#include "base/spare_files.h"
#include "consensus/log/replay.h"
#include "consensus/log/sync_pacer.h"

namespace millrace::consensus {

class SharedLog {
 public:
  // Replays the log and starts a segment, blocking. Unless the witness vouches for the disk, the node takes a
  // new lineage. `on_synced` is called for each group that a write has advanced.
  SharedLog(Runtime& runtime, uint64_t segment_bytes, std::function<void(GroupId)> on_synced);

  Lineage lineage() const { return node_.lineage; }
  // The present lineage, and the last frame that is known to be synced.
  Witness position() const { return {node_.lineage, synced_sequence_}; }
  // Whether the witness vouched for the disk at the start.
  bool was_vouched_for() const { return was_vouched_for_; }
  // Only if the start found a sound log and no witness at all: where that log ended.
  const std::optional<Witness>& found_without_witness() const { return found_without_witness_; }
  // The next write, which it starts, records this.
  void take_lineage(Lineage lineage);
  // Syncs nothing more, ever. Returns once position() is final.
  Task<> close();

  // Made blank if it is new. The reference lasts until forget().
  GroupLog& group(GroupId id);
  // Likewise, for one that is known never to have been forgotten.
  void note_new(GroupId id);
  const std::map<GroupId, GroupLog>& groups() const { return groups_; }
  // Forgets a group's entries, and keeps its ballot.
  void clear(GroupId id);
  void forget(GroupId id);

  // Notes that a group has something unwritten. write() then starts a write, now or soon.
  void note_change(GroupId id, const GroupLog& log);
  void write();
  // Returns once the changes that were noted so far are synced, or at the deadline.
  Task<> sync(Instant deadline);
  // How long the write in flight has taken so far.
  Duration write_delay() const { return writing_ ? runtime_.now() - write_started_at_ : Duration::zero(); }
  // How long the last write took. Zero once that is no longer news.
  Duration last_write_delay() const;

  struct Loaded {
    std::vector<Entry> entries;  // From the first that was asked for. Fewer if the log changed meanwhile.
    bool damaged = false;        // The entry after those is unreadable.
  };
  // Reads synced entries back from disk.
  Task<Loaded> load(GroupId id, LogIndex first, LogIndex last);

  uint64_t bytes() const;
  uint64_t unsynced_bytes() const;
  // Every start begins a segment, so one segment's room is held for starts on a full disk, in a few parts.
  bool lacks_room_for_starts() const {
    return room_for_starts_->bytes() < segment_bytes_ / kStarts * kStarts;
  }
  Task<> allocate_room_for_starts(uint64_t kept_bytes);
  // While the file system has next to no room, the log allocates a little ahead of its writes.
  void set_disk_full(bool is_full) { is_disk_full_ = is_full; }
  // Removes a released segment that has not been reused for a while. Call it regularly.
  void trim_spares(bool short_of_room);
  // Starts a new segment if the present one is that old, so that a quiet log can let go of it too.
  void end_segment_older_than(Duration age);
  // Starts a new one with the next write, if the present one is the only one and that large.
  void end_segment_larger_than(uint64_t bytes);
  // Returns once the files of the present segments and spares are deleted, and none has been reused. Its
  // owner must release them meanwhile.
  Task<> purge();
  bool is_to_be_purged(const Segment& segment) const { return segment.name.number <= purged_through_; }
  // The segment to release next, if it is complete and no release is under way.
  const Segment* oldest_segment() const;
  // Copies to the head of the log what the groups still hold in the oldest segment, then recycles that.
  // Returns without releasing if an entry is unreadable, and names it.
  Task<std::optional<std::pair<GroupId, LogIndex>>> release_oldest_segment();
  // False while copying would cost more than the fresh writes since the last copy, as when all of the log is
  // live.
  bool may_copy() const { return copy_credit_bytes_ >= 0; }

 private:
  struct Move {
    GroupId group;
    LogIndex index = 0;
    Place from;
    Bytes data;
  };
  struct Spare {
    std::string path;
    Instant released_at;
    uint64_t number;  // Of its last segment.
  };
  struct WriteJob;

  static constexpr size_t kStarts = 4;

  void start_segment();
  bool witness_vouches_for(const LogContents& contents);
  Task<> run_write();
  WriteJob prepare_write();
  void add_states();
  void add_moves();
  void add_entries();
  Place add_entry(GroupId id, const GroupLog& log, LogIndex index, Bytes data, bool moved);
  void finish_write(const WriteJob& job);
  bool lies_at(GroupId id, LogIndex index, const Place& place) const;
  Task<std::vector<Bytes>> read(std::vector<Place> places, Priority priority);

  Runtime& runtime_;
  uint64_t segment_bytes_;
  std::function<void(GroupId)> on_synced_;
  std::shared_ptr<SpareFiles> room_for_starts_;
  NodeRecord node_;
  std::map<GroupId, GroupLog> groups_;
  std::deque<Segment> segments_;
  std::deque<Spare> spares_;
  uint64_t sequence_ = 0;
  uint64_t synced_sequence_ = 0;
  uint64_t purged_through_ = 0;  // The number of a segment.
  bool was_vouched_for_ = false;
  std::optional<Witness> found_without_witness_;
  bool closed_ = false;
  bool is_disk_full_ = false;

  // For the next frame.
  boost::container::flat_map<GroupId, uint64_t> changed_;  // With the bytes that wait.
  bool urgent_ = false;                                    // A vote or a reset holds up messages.
  std::vector<GroupId> dropped_;
  std::vector<Move> moves_;
  bool checkpoint_due_ =
      true;  // It restates the node and every group, so that older frames are not needed for that.
  bool release_due_ = false;
  bool segment_end_due_ = false;
  GroupId first_served_;  // Groups take turns at going first, for when a frame cannot hold them all.

  FrameBuilder frame_;
  std::vector<GroupId> in_frame_;
  bool frame_is_for_tables_ = false;  // It has a new command of a table's group.
  bool writing_ = false;
  bool releasing_ = false;
  Instant write_started_at_;
  Instant write_ended_at_;
  Duration write_took_{};
  SyncPacer pacer_;
  int64_t copy_credit_bytes_ = 0;
  Timer hold_;
  Signal written_;
  Metrics::Value& syncs_;
  Metrics::Value& bytes_written_;
  Metrics::Value& table_bytes_written_;
  TaskScope tasks_;
};

}  // namespace millrace::consensus
