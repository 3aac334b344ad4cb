// How a reader turns messages into records, each by its rule, and keeps track of which rule that is.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "kafka/blocking.h"
#include "kafka/reader.h"

namespace millrace::kafka {
namespace {

using Pass = catalog::SourceDef::Pass;

constexpr size_t kPassesMax = 100;  // Of a partition.
// After so long at its end, a partition's history counts as whole.
constexpr Duration kEndOfHistory = 5s;

}  // namespace

// A partition's records may wait for later messages. Its offset then stays before all of those, so that a
// successor would read the same run.
Task<> Reader::decode_into(Load& load, std::shared_ptr<const Polled> polled) {
  std::map<TopicPartition, std::vector<Pass>> passes;
  Formats formats = settings_.formats;
  const std::map<uint32_t, Rule> rules = source()->rules;
  for (const auto& [partition, some] : *polled) {
    for (const Pass& pass : co_await earlier_passes(partition, some.with_values)) {
      if (!rules.contains(pass.rule)) throw Error(kStartAgain, "");
      passes[partition].push_back(pass);
      const Formats own = settings_of(rules.at(pass.rule)).formats;
      formats = {std::max(formats.value, own.value), std::max(formats.key, own.key)};
    }
  }
  const Means means{co_await find_schemas(polled, formats), query_pool_, make_spool_file_, queue_bytes_};

  // Taken after any wait, so that a message may use a column that was added meanwhile.
  load.table = router_.table(table_);
  if (bound_for_ != load.table) {
    const auto has_run = [](const auto& entry) { return entry.second.run != nullptr; };
    if (std::ranges::any_of(positions_, has_run) && bound_for_->epoch != load.table->epoch)
      throw Error(kStartAgain, "");
    bound_.clear();
    bound_for_ = load.table;
  }
  const std::shared_ptr<const BoundRule> present = co_await bound(rule_);
  load.terms = present->terms();
  std::map<TopicPartition, std::vector<EarlierRule>> earlier;
  std::map<TopicPartition, std::shared_ptr<Run>> runs;
  for (const TopicPartition& partition : std::views::keys(*polled)) {
    runs[partition] = positions_.at(partition).run;
    for (std::vector<EarlierRule>& own = earlier[partition]; const Pass& pass : passes[partition])
      own.push_back({co_await bound_if_it_fits(rules.at(pass.rule)), {pass.first, pass.last.value()}});
  }

  load.parcels = co_await offload(runtime_, Priority::kIntake, [polled, means, present, earlier, runs] {
    std::vector<Parcel> parcels;
    for (const auto& [partition, some] : *polled) {
      Parcel& parcel = parcels.emplace_back(
          Parcel{.partition = partition, .run = runs.at(partition), .next_offset = *some.next_offset});
      std::optional<MessageList> rest;
      for (const EarlierRule& rule : earlier.at(partition))
        rest = rule.take(rest ? *rest : some.with_values, partition, means, parcel.decoded.emplace_back());
      const MessageList& own = rest ? *rest : some.with_values;
      parcel.decoded.push_back(present->read(own, partition, means, parcel.run));
      if (own.size() > 0 && (parcel.run || parcel.decoded.back().has_records()))
        parcel.first_offset = own[0].offset;
    }
    return parcels;
  });
  for (const Parcel& parcel : load.parcels) positions_.at(parcel.partition).run = parcel.run;
}

Task<std::shared_ptr<const BoundRule>> Reader::bound(Rule rule) {
  const uint32_t number = number_of(rule);
  if (!bound_.contains(number)) {
    bound_.emplace(number, co_await offload(runtime_, Priority::kIntake, [rule, table = bound_for_] {
                     return std::make_shared<const BoundRule>(rule, *table);
                   }));
  }
  co_return bound_.at(number);
}

Task<std::shared_ptr<const BoundRule>> Reader::bound_if_it_fits(Rule rule) {
  try {
    co_return co_await bound(rule);
  } catch (const Error& error) {
    if (error.is(sqlstate::kOutOfMemory)) throw;
    spdlog::warn(
        "subscription {}: messages that an earlier transform has read are not read again, since it no longer "
        "fits the table: {}",
        subscription_, error.message());
    co_return bound_[number_of(rule)];
  }
}

// Those that have records ready, as if they had been polled.
Polled Reader::runs_to_take() {
  Polled ready;
  for (const auto& [partition, position] : positions_) {
    if (!position.run) continue;
    const bool is_at_end = position.end > 0 && position.end <= position.trail.next_offset() &&
                           runtime_.now() - position.fetched_at >= kEndOfHistory;
    const Timestamp now = runtime_.wall_time();
    if (!position.run->has_more() &&
        (position.run->is_premature(now) || (is_at_end && !position.run->is_under_way(now))))
      position.run->end();
    if (position.run->has_more()) ready[partition].next_offset = position.trail.next_offset();
  }
  return ready;
}

std::vector<Pass> Reader::passes_of(const TopicPartition& partition) const {
  const std::shared_ptr<const catalog::SourceDef> stored = source();
  const auto found = stored->passes.find(feed_of(partition));
  return found == stored->passes.end() ? std::vector<Pass>() : found->second;
}

// Those that have ended, over any of these messages. One whose last message is gone was over another log.
Task<std::vector<Pass>> Reader::earlier_passes(TopicPartition partition, const MessageList& messages) {
  constexpr Duration kPatience = 30s;
  std::vector<Pass> passes = passes_of(partition);
  std::erase_if(passes, [&](const Pass& pass) {
    return messages.size() == 0 || pass.last < messages[0].offset ||
           pass.first > messages[messages.size() - 1].offset;
  });
  while (!passes.empty() && passes.back().rule == rule_number_) passes.pop_back();
  std::vector<Pass> earlier;
  for (const Pass& pass : passes) {
    const Landmark last{*pass.last, pass.fingerprint};
    const Stretches wanted{{partition, Stretch{last.offset, last.offset}}};
    const auto found = co_await read_again(wanted, kPatience);
    if (found.empty()) throw Error(sqlstate::kUnavailable, "{} does not answer", feed_of(partition));
    if (found.at(partition).last == last) earlier.push_back(pass);
  }
  co_return earlier;
}

// A pass ends where the group's offset stands when the rule has changed, or before that is moved back.
Task<> Reader::end_passes(std::vector<TopicPartition> partitions, Bookmarks starts) {
  catalog::NoteReading note{.source = source_};
  for (const TopicPartition& partition : partitions) {
    std::vector<Pass> passes = passes_of(partition);
    if (!is_mine(partition) || passes.empty() || !starts.contains(partition)) continue;
    const auto& [offset, landmark] = starts.at(partition);
    Pass& newest = passes.back();
    if (!landmark && (newest.last || newest.first != offset)) {
      // Kafka's tools have moved it, so that the rest is read afresh.
      std::erase_if(passes, [&](const Pass& pass) { return pass.last >= offset; });
    } else if (landmark && !newest.last &&
               (newest.rule != rule_number_ || source()->rewinds.contains(feed_of(partition)))) {
      newest.last = landmark->offset;
      newest.fingerprint = landmark->fingerprint;
    }
    if (passes != passes_of(partition)) note.passes[feed_of(partition)] = std::move(passes);
  }
  if (!note.passes.empty()) or_throw(co_await catalog_.change(std::move(note)));
}

void Reader::begin_pass(const TopicPartition& partition, int64_t offset, catalog::NoteReading& note) const {
  if (catalog_.state()->layout < 7) return;
  std::vector<Pass> passes = passes_of(partition);
  // What came before was saved when no passes were kept yet, unless some of it was invalid.
  if (passes.empty() && !source()->first_invalid.contains(feed_of(partition)) &&
      !source()->rewinds.contains(feed_of(partition)))
    offset = 0;
  if (!passes.empty() && !passes.back().last) {
    if (passes.back().rule == rule_number_ && passes.back().first <= offset) return;
    passes.pop_back();
  }
  if (passes.size() == kPassesMax) passes.erase(passes.begin());
  passes.push_back({.rule = rule_number_, .first = offset});
  note.passes[feed_of(partition)] = std::move(passes);
  note.rules[rule_number_] = rule_;
}

}  // namespace millrace::kafka
