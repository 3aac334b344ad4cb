// What a topic holds of a view's windows, so that a row is sent only if it differs, and a tombstone for each
// that has left. One thread at a time may use these, but not the event loop: they may wait for the disk.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>

#include "base/memory.h"
#include "base/spill_space.h"
#include "publication/destination.h"

namespace millrace::publication {

using Messages = std::vector<TopicMessage>;

// What may be held in memory, and where the rest goes.
struct Room {
  size_t bytes;
  std::shared_ptr<SpillSpace> disk;
};

// Pairs of strings, in the order in which they were added.
class PairLog {
 public:
  using Visit = std::function<void(std::string_view, std::string_view)>;

  void add(std::string_view first, std::string_view second);
  // Moves what it has in memory to the end of `file`, as one page.
  void spill(const std::shared_ptr<SpillFile>& file);

  size_t size() const { return size_; }
  uint64_t text_bytes() const { return text_bytes_; }
  size_t memory_bytes() const {
    return 2 * sizeof(*this) + last_page_.capacity() + last_first_.size() +
           spilled_.capacity() * sizeof(Page);
  }
  size_t pages() const { return spilled_.size() + 1; }
  void visit_page(size_t page, const Visit& visit) const;
  void visit_all(const Visit& visit) const;

 private:
  struct Page {
    std::shared_ptr<SpillFile> file;
    uint64_t offset;
    size_t bytes;
  };

  size_t size_ = 0;
  uint64_t text_bytes_ = 0;
  std::vector<Page> spilled_;
  Buffer last_page_;
  std::string last_first_;  // Within a page, each first string is stored as it differs from the one before.
};

// Turns the rows of a window that comes whole into the messages that the topic lacks. If the old keys do not
// fit in memory, it divides them and the rows by their hashes, again and again, until each share fits.
class Replacement {
 public:
  // `before` is from SentRows::take().
  Replacement(PairLog before, const Room& room);

  // Gives those of `rows` that are to be sent now.
  Messages filter(Messages rows);
  // After the last rows: some more to send, and nothing once there are none.
  std::optional<Messages> next();

 private:
  // The keys that some hashes have in common.
  struct Share {
    PairLog before;
    PairLog rows;
    size_t rooms = 1;    // How many its old keys would fill.
    uint64_t depth = 0;  // How often it has been divided.
  };

  void begin_share();
  // Into one of `parts_`.
  void divide(PairLog Share::* log, std::string_view key, std::string_view value);
  void spill_parts();
  // Whether it differs from the old row. Either way that has not left.
  bool match(TopicMessage& row);

  Room room_;
  uint64_t step_bytes_;         // As much as it has been given at once, or the room if that is more.
  std::optional<Share> share_;  // The one at hand.
  size_t next_page_ = 0;        // Of its rows.
  boost::unordered_flat_map<std::string, std::string> unmatched_;  // Its old rows, if they fit.
  std::vector<Share> parts_;                                       // Otherwise it is divided into these.
  std::shared_ptr<SpillFile> file_;                                // Theirs.
  uint64_t unspilled_bytes_ = 0;
  std::vector<Share> waiting_;
};

// Knows the messages of one range of windows. That shrinks to fit in its room, and in 64 times as much disk.
class SentRows {
 public:
  SentRows(TimeRange ends, Room room, MemoryBudget& budget)
      : room_(std::move(room)), known_(ends), charge_(budget) {}

  TimeRange known() const { return known_; }
  bool knows(Timestamp end) const { return known_.contains(end); }
  // The known ones that have had messages.
  std::set<Timestamp> windows_in(TimeRange ends) const;

  // Call it first, with the messages that the topic has of its windows, in order for each key. It keeps the
  // earliest windows, and at least one.
  void recall(Timestamp end, const TopicMessage& message);
  // Keeps only hashes of the keys that have left, since those may have been erased.
  void end_recall();

  // These have been written. It keeps their window, and the latest.
  void note(Timestamp end, const Messages& messages);
  // The keys and digests of a known window's messages, which it forgets. note() must then be given all its
  // rows.
  PairLog take(Timestamp end);
  // The windows that end in `ends` have no rows any more.
  void clear(TimeRange ends);
  // Drops those that would change nothing in a known window, and marks those that replace a row. If the
  // window `is_partial`, Kafka may have deleted the message of any key that is not known.
  void drop_repeats(Timestamp end, bool is_partial, Messages& messages) const;

 private:
  void add(Timestamp end, std::string_view key, std::string_view digest);
  void recall(Timestamp end, std::string_view key, std::string_view digest);
  void recall_remaining(Timestamp end, const PairLog& log, size_t shares);
  bool is_too_large();
  void forget_first();
  void forget_last();

  Room room_;
  size_t spill_above_ = room_.bytes;
  TimeRange known_;
  std::map<Timestamp, PairLog> windows_;
  std::map<Timestamp, size_t> tombstone_bytes_;    // What a hash map would take for those that were recalled.
  std::vector<std::shared_ptr<SpillFile>> files_;  // Oldest first.
  MemoryCharge charge_;
};

}  // namespace millrace::publication
