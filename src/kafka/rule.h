// What a message's records depend on, besides the table's columns. Under another rule they may have other
// keys, so a message that is read again goes by the rule that first made records of it.
#pragma once

#include "catalog/model/source_rules.h"
#include "feed/sender.h"
#include "kafka/decode.h"
#include "kafka/settings.h"

namespace millrace::query {
struct QueryPool;
class Transform;
}  // namespace millrace::query

namespace millrace::kafka {

using Rule = catalog::SourceDef::Rule;
using Pass = catalog::SourceDef::Pass;
using Passes = std::vector<Pass>;

inline bool is_open(const Passes& passes) { return !passes.empty() && !passes.back().last; }

// The reader's partitions whose last pass is open.
std::vector<TopicPartition> open_partitions(const catalog::SourceDef& source, const Settings& settings,
                                            uint32_t reader);
// Whether the subscription is disabled, but this reader must still run until it can close its passes.
bool has_to_finish(const catalog::SourceDef& source, const Settings& settings, uint32_t reader);

struct Means {
  Schemas schemas;
  std::shared_ptr<query::QueryPool> pool;
  size_t bytes_max;  // As for decode().
};

// A rule, for one definition of the table. Immutable, and safe on any thread.
class BoundRule {
 public:
  // Throws if its transform does not fit the table.
  BoundRule(const Rule& rule, partition::TableDef table);

  feed::Terms terms() const;

  // Throws format::MissingZone.
  Decoded read(const MessageList& messages, const TopicPartition& partition, const Means& means) const;
  // The offsets of the messages of which it refuses any record.
  std::set<int64_t> flawed(const MessageList& messages, const TopicPartition& partition,
                           const Means& means) const;
  // Whether it makes a record of the message, or would if it knew the pass of the repeated hour.
  bool may_have_saved(const Message& message, const TopicPartition& partition, const Means& means) const;
  // Whether it gives each record that `earlier` may have saved of the message a key that it may have there.
  bool keeps_keys_of(const BoundRule& earlier, const Message& message, const TopicPartition& partition,
                     const Means& means) const;

 private:
  using Keys = std::vector<std::vector<std::string>>;  // Of a message's records, in order and as text.

  // `pass` serves if the rule states none.
  Keys keys(const Message& message, const TopicPartition& partition, const Means& means,
            format::HourPass pass) const;

  bool may_have_inferred_;  // As catalog::kMayHaveInferred.
  Formats formats_;
  format::ReadOptions options_;
  std::shared_ptr<const query::Transform> transform_;
};

// A pass that has been closed.
struct EarlierPass {
  uint32_t rule;
  Stretch offsets;
  // For the columns that the table had then, since a later rule may have read what it refused; and for those
  // that it has now. Null if it no longer fits the table.
  std::shared_ptr<const BoundRule> judge;
  std::shared_ptr<const BoundRule> reader;
};

// Gives each message to the rule of the first pass that has it and may have saved a record of it, or else to
// the present rule. If that pass refuses any of its records, a later rule that keeps its keys takes it over.
std::map<uint32_t, MessageList> by_rule(const MessageList& messages, const TopicPartition& partition,
                                        const Means& means, std::span<const EarlierPass> passes,
                                        uint32_t present, const BoundRule& present_reader);

}  // namespace millrace::kafka
