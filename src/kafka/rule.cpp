#include "kafka/rule.h"

#include "format/readers/local_times.h"
#include "kafka/transform.h"
#include "server/record_stream.h"

namespace millrace::kafka {
namespace {

using catalog::kTableZone;

MessageList those_of(const MessageList& messages, const auto& is_wanted) {
  MessageList some;
  for (size_t i = 0; i < messages.size(); ++i) {
    if (is_wanted(messages[i].offset)) some.add(messages[i]);
  }
  return some;
}

}  // namespace

BoundRule::BoundRule(const Rule& rule, partition::TableDef table) {
  table.options.zone = rule.contains(kTableZone) ? std::optional(rule.at(kTableZone)) : std::nullopt;
  const Settings settings = settings_of(rule);
  formats_ = settings.formats;
  options_ = server::read_options_for(table, settings.values, settings.conventions);
  if (!settings.transform.empty())
    transform_ = std::make_shared<const query::Transform>(bind_transform(settings, table));
}

feed::Terms BoundRule::terms() const {
  feed::Terms terms = server::terms_for(options_);
  // A load that failed part way for a new zone would be read again in that.
  terms.takes_table_zone = false;
  if (transform_) terms.named_fields.reset();
  return terms;
}

std::set<int64_t> BoundRule::refused(const MessageList& messages, const TopicPartition& partition,
                                     const Means& means) const {
  const auto try_to_read = [&](const MessageList& some) -> std::optional<Decoded> {
    try {
      return read(some, partition, means);
    } catch (const format::MissingZone&) {
      return std::nullopt;
    }
  };
  const std::optional<Decoded> all = try_to_read(messages);
  std::set<int64_t> offsets;
  for (size_t i = 0; i < messages.size(); ++i) {
    if (all && !all->invalid_offsets.contains(messages[i].offset)) continue;
    MessageList one;
    one.add(messages[i]);
    const std::optional<Decoded> alone = try_to_read(one);
    if (!alone || (!alone->invalid.empty() && !alone->has_records()))
      offsets.insert(messages[i].offset);
  }
  return offsets;
}

Decoded BoundRule::read(const MessageList& messages, const TopicPartition& partition,
                             const Means& means) const {
  Contents contents(formats_, means.schemas, partition.topic);
  return transform_ ? transform(messages, partition, contents, *transform_, means.pool, means.bytes_max)
                    : decode(messages, contents, options_, means.bytes_max);
}

std::map<uint32_t, MessageList> by_rule(const MessageList& messages, const TopicPartition& partition,
                                        const Means& means, std::span<const EarlierPass> passes,
                                        uint32_t present) {
  std::map<int64_t, uint32_t> rules;
  for (const EarlierPass& pass : passes) {
    const MessageList own = those_of(messages, [&](int64_t offset) {
      return offset >= pass.offsets.first && offset <= pass.offsets.last && !rules.contains(offset);
    });
    const std::set<int64_t> refused =
        pass.judge ? pass.judge->refused(own, partition, means) : std::set<int64_t>();
    for (size_t i = 0; i < own.size(); ++i) {
      if (!refused.contains(own[i].offset)) rules[own[i].offset] = pass.rule;
    }
  }
  std::map<uint32_t, MessageList> shares;
  for (size_t i = 0; i < messages.size(); ++i)
    shares[rules.try_emplace(messages[i].offset, present).first->second].add(messages[i]);
  return shares;
}

}  // namespace millrace::kafka
