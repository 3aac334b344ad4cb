// From Kafka messages to records.
#pragma once

#include "format/readers/record_reader.h"

namespace millrace::kafka {

struct Decoded {
  Batch records;  // In the order of the messages.
  format::Spellings spellings;
  std::vector<std::string> invalid;
  std::string last_cause;  // Why the last of `invalid` is.
};

// A message is a JSON object, several on separate lines, or an array of them. Whatever else it holds is
// invalid, and never changes how another message is read. Throws format::MissingZone.
Decoded decode(std::span<const std::string> payloads, format::ReadOptions options);

}  // namespace millrace::kafka
