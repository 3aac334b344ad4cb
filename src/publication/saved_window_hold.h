// Keeps a roll-up's saved windows from its retention until a publication has sent their erasures.
//
// Saved windows expire by the clock of their own table, while erasures are numbered by that of the records.
// So the sender goes between the two. The first announces the windows that are due, and waits. The sender
// then asks the second for its last erasure, and releases those windows once the destination has that.
#pragma once

#include "catalog/service.h"
#include "partition/clock/publications.h"
#include "partition/routing/router.h"

namespace millrace::partition {
class Host;
}

namespace millrace::publication {

class SavedWindowHold {
 public:
  SavedWindowHold(catalog::Service& catalog, partition::Host& partitions, partition::Router& router,
                  const catalog::PublicationDef& publication, partition::TableId table);

  // It never ends.
  Task<> keep_releasing();
  // The destination has the changes through that restatement.
  void note_delivered(uint32_t restated);
  // Whether an erasure that is not delivered may have changed a window which has since outlived the hold.
  // `retired_end` is the end of a changed window that the view no longer shows.
  Task<bool> has_missed_erasure(Timestamp retired_end);

 private:
  // Null if the view shows none that an erasure can change.
  partition::TablePtr saved_table() const;
  Task<partition::PublicationProgress> read_progress(partition::TableId saved_in);
  Task<> follow(partition::TableId saved_in);
  Task<> release(partition::TableId saved_in, Timestamp before);

  catalog::Service& catalog_;
  partition::Host& partitions_;
  partition::Router& router_;
  const catalog::PublicationDef& publication_;
  partition::TableId table_;
  uint32_t delivered_through_ = 0;
  Signal delivered_;
};

}  // namespace millrace::publication
