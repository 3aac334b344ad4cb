// What a message's records depend on, besides the table's columns. Under another rule they may have other
// keys, so a message that is read again goes by the rule that first made records of it.
#pragma once

#include "feed/sender.h"
#include "kafka/run.h"
#include "kafka/settings.h"

namespace millrace::query {
struct QueryPool;
class Transform;
}  // namespace millrace::query

namespace millrace::kafka {

using Rule = std::map<std::string, std::string>;

// Some of the subscription's options, and the table's zone.
Rule rule_of(const catalog::SourceDef& source, const catalog::State& state);
uint32_t number_of(const Rule& rule);

struct Means {
  Schemas schemas;
  std::shared_ptr<query::QueryPool> pool;
  format::MakeSpoolFile make_spool_file;
  size_t bytes_max;  // As for decode().
};

// A rule, for one definition of the table. Immutable, and safe on any thread.
class BoundRule {
 public:
  // Throws if its transform does not fit the table.
  BoundRule(const Rule& rule, partition::TableDef table);

  feed::Terms terms() const;

  // These throw format::MissingZone. `run` is the partition's, which is begun and ended as needed.
  Decoded read(const MessageList& messages, const TopicPartition& partition, const Means& means,
               std::shared_ptr<Run>& run) const;
  // The offsets of the messages that are invalid as a whole, whatever comes before and after them.
  std::set<int64_t> refused(const MessageList& messages, const TopicPartition& partition,
                            const Means& means) const;
  Decoded read_each(const MessageList& messages, const TopicPartition& partition, const Means& means) const;

 private:
  Formats formats_;
  format::ReadOptions options_;
  std::shared_ptr<const query::Transform> transform_;
};

// A rule that has made records of these offsets, and no longer applies.
struct EarlierRule {
  // Reads those messages, and gives back the others and the ones that it refuses.
  MessageList take(const MessageList& messages, const TopicPartition& partition, const Means& means,
                   Decoded& decoded) const;

  std::shared_ptr<const BoundRule>
      rule;  // Null if it no longer fits the table. All of its messages are then passed over.
  Stretch offsets;
};

}  // namespace millrace::kafka
