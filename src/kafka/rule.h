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

// Whether a reader has yet to close the last one.
inline bool is_being_read(const Passes& passes) {
  return !passes.empty() && !passes.back().last && passes.back().reader;
}

inline bool has_open_pass(const catalog::SourceDef& source) {
  return std::ranges::any_of(source.passes, [](const auto& entry) { return is_being_read(entry.second); });
}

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
  // The offsets of the messages of which it can make no record.
  std::set<int64_t> refused(const MessageList& messages, const TopicPartition& partition,
                            const Means& means) const;

 private:
  Formats formats_;
  format::ReadOptions options_;
  std::shared_ptr<const query::Transform> transform_;
};

// A pass that has been closed.
struct EarlierPass {
  uint32_t rule;
  Stretch offsets;
  // For the columns that the table had then, since a later rule may have read what it refused. Null if it no
  // longer fits the table.
  std::shared_ptr<const BoundRule> judge;
};

// Gives each message to the rule of the first pass that has it and does not refuse it, or else to `present`.
std::map<uint32_t, MessageList> by_rule(const MessageList& messages, const TopicPartition& partition,
                                        const Means& means, std::span<const EarlierPass> passes,
                                        uint32_t present);

}  // namespace millrace::kafka
