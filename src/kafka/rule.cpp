#include "kafka/rule.h"

#include "format/print.h"
#include "format/readers/local_times.h"
#include "kafka/transform.h"
#include "server/record_stream.h"

namespace millrace::kafka {
namespace {

using catalog::kTableZone;
using format::HourPass;

MessageList list_of(const Message& message) {
  MessageList list;
  list.add(message);
  return list;
}

MessageList those_of(const MessageList& messages, const auto& is_wanted) {
  MessageList some;
  for (size_t i = 0; i < messages.size(); ++i) {
    if (is_wanted(messages[i].offset)) some.add(messages[i]);
  }
  return some;
}

}  // namespace

std::vector<TopicPartition> open_partitions(const catalog::SourceDef& source, const Settings& settings,
                                            uint32_t reader) {
  std::vector<TopicPartition> open;
  for (const auto& [feed, passes] : source.passes) {
    const auto partition = is_open(passes) ? partition_of_feed(feed, source.name, settings) : std::nullopt;
    if (partition && reader_of(*partition, settings) == reader) open.push_back(*partition);
  }
  return open;
}

bool has_to_finish(const catalog::SourceDef& source, const Settings& settings, uint32_t reader) {
  return is_finishing(source) &&
         (source.reading.unfinished.contains(reader) || !open_partitions(source, settings, reader).empty());
}

BoundRule::BoundRule(const Rule& rule, partition::TableDef table)
    : may_have_inferred_(rule.contains(catalog::kMayHaveInferred)) {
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

std::set<int64_t> BoundRule::flawed(const MessageList& messages, const TopicPartition& partition,
                                    const Means& means) const try {
  return read(messages, partition, means).invalid_offsets;
} catch (const format::MissingZone&) {
  if (messages.size() == 1) return {messages[0].offset};
  std::set<int64_t> offsets;
  for (size_t i = 0; i < messages.size(); ++i) offsets.merge(flawed(list_of(messages[i]), partition, means));
  return offsets;
}

BoundRule::Keys BoundRule::keys(const Message& message, const TopicPartition& partition, const Means& means,
                                HourPass pass) const try {
  BoundRule rule = *this;
  if (options_.conventions.repeated_hour == HourPass::kUnstated)
    rule.options_.conventions.repeated_hour = pass;
  const Decoded decoded = rule.read(list_of(message), partition, means);
  Keys keys;
  const auto add_keys = [&](const Batch& records) {
    for (size_t row = 0; row < records.rows; ++row) {
      std::vector<std::string> key;
      key.reserve(options_.key.size());
      for (const uint32_t column : options_.key) key.push_back(format::to_text(records.columns[column], row));
      keys.push_back(std::move(key));
    }
  };
  for (const Decoded::Packed& part : decoded.earlier) add_keys(from_bytes<Batch>(part.records));
  add_keys(decoded.records);
  return keys;
} catch (const format::MissingZone&) {
  return {};
}

// Release 0.5.1 inferred the pass from the order of the messages, and nothing tells where it did.
bool BoundRule::may_have_saved(const Message& message, const TopicPartition& partition,
                               const Means& means) const {
  return !keys(message, partition, means, HourPass::kFirstEnds).empty();
}

bool BoundRule::keeps_keys_of(const BoundRule& earlier, const Message& message,
                              const TopicPartition& partition, const Means& means) const {
  const Keys first = earlier.keys(message, partition, means, HourPass::kFirstEnds);
  const Keys second = earlier.keys(message, partition, means, HourPass::kSecond);
  // A zone with a fixed offset gives one of the two as well, but it was meant for later messages.
  // Nor does one pass for all messages tell where 0.5.1 has put this one.
  const bool states_pass = transform_ || (options_.conventions.repeated_hour != HourPass::kUnstated &&
                                          !earlier.may_have_inferred_);
  if (!states_pass && first != earlier.keys(message, partition, means, HourPass::kUnstated)) return false;
  Keys own = keys(message, partition, means, HourPass::kUnstated);
  std::ranges::sort(own);
  return std::ranges::equal(first, second, [&](const auto& in_first, const auto& in_second) {
    return std::ranges::binary_search(own, in_first) || std::ranges::binary_search(own, in_second);
  });
}

Decoded BoundRule::read(const MessageList& messages, const TopicPartition& partition,
                        const Means& means) const {
  Contents contents(formats_, means.schemas, partition.topic);
  return transform_ ? transform(messages, partition, contents, *transform_, means.pool, means.bytes_max)
                    : decode(messages, contents, options_, means.bytes_max);
}

std::map<uint32_t, MessageList> by_rule(const MessageList& messages, const TopicPartition& partition,
                                        const Means& means, std::span<const EarlierPass> passes,
                                        uint32_t present, const BoundRule& present_reader) {
  std::map<int64_t, uint32_t> rules;
  std::map<int64_t, const BoundRule*> read_in_part;  // By these, which have them so far.
  const auto keeps_keys = [&](const BoundRule& later, const Message& message) {
    return later.keeps_keys_of(*read_in_part.at(message.offset), message, partition, means);
  };
  for (const EarlierPass& pass : passes) {
    const MessageList own = those_of(messages, [&](int64_t offset) {
      return offset >= pass.offsets.first && offset <= pass.offsets.last &&
             (!rules.contains(offset) || read_in_part.contains(offset));
    });
    const std::set<int64_t> flawed =
        pass.judge ? pass.judge->flawed(own, partition, means) : std::set<int64_t>();
    for (size_t i = 0; i < own.size(); ++i) {
      const int64_t offset = own[i].offset;
      if (flawed.contains(offset) && !pass.judge->may_have_saved(own[i], partition, means)) continue;
      if (read_in_part.contains(offset) && pass.reader && !keeps_keys(*pass.reader, own[i])) continue;
      rules[offset] = pass.rule;
      read_in_part.erase(offset);
      if (flawed.contains(offset) && pass.reader) read_in_part[offset] = pass.reader.get();
    }
  }
  for (size_t i = 0; i < messages.size(); ++i) {
    if (read_in_part.contains(messages[i].offset) && keeps_keys(present_reader, messages[i]))
      rules.erase(messages[i].offset);
  }
  std::map<uint32_t, MessageList> shares;
  for (size_t i = 0; i < messages.size(); ++i)
    shares[rules.try_emplace(messages[i].offset, present).first->second].add(messages[i]);
  return shares;
}

}  // namespace millrace::kafka
