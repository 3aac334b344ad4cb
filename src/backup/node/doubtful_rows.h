// Tells which of a backup's invalid rows and saved windows a later erasure takes. Only its receipts are left,
// so some rows cannot be judged. Those fail the restore, unless the operator has said what becomes of them.
#pragma once

#include "backup/node/protocol.h"
#include "lsm/rows/receipts.h"

namespace millrace::backup {

// All of a table's keys that were erased after a backup. Every partition needs them, so each takes only eight
// bytes, where its receipt takes 48.
class ErasedKeyList {
 public:
  void add(const Batch& receipts);
  Bytes packed();

 private:
  std::vector<uint64_t> hashes_;
};

class ErasedInvalidRows {
 public:
  explicit ErasedInvalidRows(const LaterErasures& erasures)
      : hasher_(erasures.secret), keys_(erasures.erased_keys), doubtful_(erasures.doubtful) {}

  // Whether a row with that key, or without one, loses its text. Throws if it is for the operator to say.
  bool covers(const std::optional<Batch>& key) const;

 private:
  lsm::ErasedKeys hasher_;
  std::optional<Bytes> keys_;
  partition::DoubtfulRows doubtful_;
};

class ErasedWindows {
 public:
  explicit ErasedWindows(const LaterErasures& erasures)
      : whole_(erasures.secret), with_cut_(erasures.secret), doubtful_(erasures.doubtful) {}

  // From receipts_to_apply().
  void add(const Batch& receipts);

  // No window that ends from this time on is covered.
  Timestamp end() const { return taken().end(); }
  // Of the saved rows with these keys, those that are to be blank. Throws if it is for the operator to say.
  Rows among(const Batch& keys, const Column& window_ends) const;

 private:
  const lsm::ErasedKeys& taken() const {
    return doubtful_ == partition::DoubtfulRows::kKeep ? whole_ : with_cut_;
  }

  lsm::ErasedKeys whole_;     // The windows that lie before each erasure's end.
  lsm::ErasedKeys with_cut_;  // Also those that it cuts in two.
  partition::DoubtfulRows doubtful_;
};

}  // namespace millrace::backup
