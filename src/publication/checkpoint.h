// One sender's hold on a publication, and the position that it leaves to the next.
#pragma once

#include <set>

#include "partition/clock/client.h"
#include "publication/topic_mark.h"

namespace millrace::publication {

// The table's clock stores it. Here as in all of this layer, a window is known by its end as that is shown.
struct Position {
  std::string cursor;  // The destination has all that came before it. Empty at first.
  // The rest is saved before the destination is sent what it describes.
  Timestamp first_end = kEndOfTime;  // No earlier window has been sent.
  // Of a webhook: the windows that may have been sent since the cursor, and the last batch.
  std::set<Timestamp> in_doubt;
  uint64_t batch = 0;
  uint64_t batch_digest = 0;
  Since<7> since_7;
  uint64_t incarnations = 0;  // How many the cluster had had by that batch.
  // Windows that start earlier may have been sent, and have expired, before a loss took the whole position.
  Timestamp spared_before = kBeginningOfTime;
  Since<8> since_8;
  TopicMark topic;
  Since<9> since_9;
  bool topic_has_message = false;  // See TopicSink::Progress.
};

class Checkpoint {
 public:
  Checkpoint(partition::Router& router, partition::TableId table, uint32_t publication)
      : router_(router), table_(table), publication_(publication) {}

  // Call it first. No earlier sender can save from then on.
  Task<> claim();
  Position& position() { return position_; }
  // As of the last claim() or save().
  const partition::PublicationMark& mark() const { return mark_; }
  // Lets retention go on, with the next save(). See partition::PublicationProgress.
  void release(Timestamp needed_from, uint32_t restated);
  bool is_saved() const;
  // Throws if another sender has claimed the publication. Calls may overlap.
  Task<> save();

 private:
  partition::Router& router_;
  partition::TableId table_;
  uint32_t publication_;
  partition::PublicationMark mark_;
  partition::PublicationProgress progress_;
  Position position_;
};

}  // namespace millrace::publication
