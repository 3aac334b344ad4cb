// From Kafka messages to records.
#pragma once

#include "format/readers/record_reader.h"

namespace millrace::kafka {

struct Decoded {
  // Records that would take much memory as columns, as the short ones of a wide table do.
  struct Packed {
    Bytes records;  // An encoded Batch.
    format::Spellings spellings;
  };

  std::vector<Packed> earlier;  // These come before `records`.
  Batch records;                // In the order of the messages.
  format::Spellings spellings;
  std::vector<std::string> invalid;
  std::string last_cause;  // Why the last of `invalid` is.
};

// A message is a JSON object, several on separate lines, or an array of them. Whatever else it holds is
// invalid, and never changes how another message is read. A message's records are packed once they take
// `bytes_max`. Throws format::MissingZone.
Decoded decode(std::span<const std::string> payloads, format::ReadOptions options,
               size_t bytes_max = SIZE_MAX);

}  // namespace millrace::kafka
