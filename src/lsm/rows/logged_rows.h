// A tree's rows as a log entry holds them: an encoded Batch; or the frames that they came in, beside a
// list of the frames' rows that the tree did not take; or a Batch beside the keys that it hides; or
// such frames and then such a Batch; or an Erasure, perhaps after rows that it does not cover. See
// docs/internals/formats/partition.md.
#pragma once

#include "lsm/rows/arrival.h"
#include "lsm/rows/erasures.h"

namespace millrace::lsm {

// The offered rows whose verdict is kInserted.
struct FramedRows {
  Bytes logged;
  std::vector<RowFrame> frames;  // They lie in `logged`.
  // Where each of those rows is among the frames' rows, by its number as offered. Empty if that is the same.
  Rows places;
};

// A frame of which less than half is inserted is packed anew.
FramedRows frame_inserted(const Offered& offered, std::span<const Type> types);

struct LoggedRows {
  Batch batch;
  Rows rows;  // Those that count. They ascend.
  // The keys that get a tombstone: their sort columns, and a bigint that is as Tombstone::deleted_version.
  Batch hidden;
  std::shared_ptr<const Erasure> erasure;  // If there is one, `hidden` is empty.
};

Bytes encode_corrections(const Batch& added, const Batch& hidden);
// One entry's admitted rows and its corrections, either of which may be nothing. Both at once need layout 8.
// An erasure may stand for the corrections.
Bytes join_logged(const Bytes& admitted, const Bytes& corrections);
Bytes encode_erasure(const Erasure& erasure);

// `logged` is padded like a Buffer.
LoggedRows decode_logged(const Bytes& logged);

struct LoggedCounts {
  bool is_empty = true;
  uint64_t added = 0;
  uint64_t hidden = 0;
};

// `logged` may be nothing.
LoggedCounts count_logged(std::string_view logged);

}  // namespace millrace::lsm
