// Keeps a roll-up's saved windows from its retention until a publication has sent their erasures.
//
// Saved windows expire by the clock of their own table, which waits until it is told that the destination has
// the last erasure (partition/clock/erasure_marks.h).
#pragma once

#include "catalog/service.h"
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
  // Whether windows have outlived the hold, while they lacked an erasure that is still not delivered.
  Task<bool> has_missed_erasure();

 private:
  // Null if the view shows none that an erasure can change.
  partition::TablePtr saved_table() const;

  catalog::Service& catalog_;
  partition::Host& partitions_;
  partition::Router& router_;
  const catalog::PublicationDef& publication_;
  partition::TableId table_;
  uint32_t delivered_through_ = 0;
  Signal delivered_;
};

}  // namespace millrace::publication
