// From Kafka messages to records.
#pragma once

#include "column/builder.h"
#include "format/readers/record_reader.h"
#include "kafka/contents.h"

namespace millrace::kafka {

struct Decoded {
  // Records that would take much memory as columns, as the short ones of a wide table do.
  struct Packed {
    Bytes records;  // An encoded Batch.
    format::Spellings spellings;
  };

  // The message's offset will be committed, so all of `raw` is kept, in as many rows as that takes.
  void reject(int64_t offset, std::string_view raw, std::string_view cause, std::string_view key = {});
  void reject(int64_t offset, const format::InvalidRecord& record);
  bool has_records() const { return !earlier.empty() || records.rows > 0; }

  std::vector<Packed> earlier;  // These come before `records`.
  Batch records;                // In the order of the messages.
  format::Spellings spellings;
  std::vector<std::string> invalid;
  std::vector<std::string> causes;  // One for each of those.
  std::set<int64_t> invalid_offsets;
};

// As JSON, a message's value is an object, several on separate lines, or an array of them. Whatever else it
// holds is invalid, and never changes how another message is read. A message's records are packed once they
// take `bytes_max`. Throws format::MissingZone.
Decoded decode(const MessageList& messages, Contents& contents, format::ReadOptions options,
               size_t bytes_max = SIZE_MAX);

}  // namespace millrace::kafka
