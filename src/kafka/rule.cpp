#include "kafka/rule.h"

#include "kafka/transform.h"
#include "server/record_stream.h"

namespace millrace::kafka {
namespace {

constexpr const char* kTableZone = "table_zone";

MessageList those_of(const MessageList& messages, const auto& is_wanted) {
  MessageList some;
  for (size_t i = 0; i < messages.size(); ++i) {
    if (is_wanted(messages[i].offset)) some.add(messages[i]);
  }
  return some;
}

}  // namespace

Rule rule_of(const catalog::SourceDef& source, const catalog::State& state) {
  Rule rule;
  for (const char* name : {"format", "key_format", "transform", "zone", "epoch"}) {
    if (source.options.contains(name)) rule[name] = source.options.at(name);
  }
  const std::optional<std::string> zone = catalog::find(state.tables, source.table)->options.zone;
  if (zone && !rule.contains("zone")) rule[kTableZone] = *zone;
  return rule;
}

uint32_t number_of(const Rule& rule) { return checksum(to_bytes(rule).view()); }

BoundRule::BoundRule(const Rule& rule, partition::TableDef table) {
  // A rule without a zone has waited at any message that needed one.
  if (rule.contains(kTableZone)) table.options.zone = rule.at(kTableZone);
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

Decoded BoundRule::read(const MessageList& messages, const TopicPartition& partition, const Means& means,
                        std::shared_ptr<Run>& run) const {
  if (!run) {
    Decoded decoded = read_each(messages, partition, means);
    if (!decoded.has_unplaced_times) return decoded;
    format::ReadOptions options = options_;
    options.make_spool_file = means.make_spool_file;
    run = std::make_shared<Run>(std::move(options));
  }
  Contents contents(formats_, means.schemas);
  Decoded decoded =
      messages.size() > 0 ? read_each(run->add(messages, contents), partition, means) : Decoded();
  run->take(decoded, means.bytes_max / 4);
  if (run->is_empty()) run.reset();
  return decoded;
}

std::set<int64_t> BoundRule::refused(const MessageList& messages, const TopicPartition& partition,
                                     const Means& means) const {
  std::set<int64_t> offsets = read_each(messages, partition, means).invalid_offsets;
  for (size_t i = 0; i < messages.size(); ++i) {
    if (!offsets.contains(messages[i].offset)) continue;
    MessageList one;
    one.add(messages[i]);
    const Decoded alone = read_each(one, partition, means);
    if (alone.has_records() || alone.has_unplaced_times) offsets.erase(messages[i].offset);
  }
  return offsets;
}

Decoded BoundRule::read_each(const MessageList& messages, const TopicPartition& partition,
                             const Means& means) const {
  Contents contents(formats_, means.schemas);
  return transform_ ? transform(messages, partition, contents, *transform_, means.pool, means.bytes_max)
                    : decode(messages, contents, options_, means.bytes_max);
}

MessageList EarlierRule::take(const MessageList& messages, const TopicPartition& partition,
                              const Means& means, Decoded& decoded) const {
  const auto is_within = [&](int64_t offset) { return offset >= offsets.first && offset <= offsets.last; };
  if (!rule) return those_of(messages, std::not_fn(is_within));
  const std::set<int64_t> refused = rule->refused(those_of(messages, is_within), partition, means);
  const auto is_taken = [&](int64_t offset) { return is_within(offset) && !refused.contains(offset); };
  decoded = rule->read_each(those_of(messages, is_taken), partition, means);
  return those_of(messages, std::not_fn(is_taken));
}

}  // namespace millrace::kafka
