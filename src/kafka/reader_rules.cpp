// How a reader turns messages into records, each by its rule.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "kafka/blocking.h"
#include "kafka/reader.h"

namespace millrace::kafka {
namespace {

// How to read what one partition has given.
struct Plan {
  std::vector<EarlierPass> earlier;
  std::vector<uint32_t> rules;  // Those of the passes, and last the present one.
};

}  // namespace

// The closed passes that have any of these messages. The last ones are left out if they are of the
// present rule.
Passes Reader::earlier_passes(const TopicPartition& partition, const MessageList& messages) const {
  const Position& position = positions_.at(partition);
  if (!position.passes) throw Error(kStartAgain, "");
  Passes passes = *position.passes;
  while (!passes.empty() && passes.back().rule == rule_number_) passes.pop_back();
  std::erase_if(passes, [&](const Pass& pass) {
    return messages.size() == 0 || pass.last < messages[0].offset ||
           pass.first > messages[messages.size() - 1].offset;
  });
  return passes;
}

Task<> Reader::decode_into(Load& load, std::shared_ptr<const Polled> polled) {
  std::map<TopicPartition, Passes> passes;
  Formats formats = settings_.formats;
  const std::map<uint32_t, Rule> rules = source()->rules;
  for (const auto& [partition, some] : *polled) {
    passes[partition] = earlier_passes(partition, some.with_values);
    for (const Pass& pass : passes[partition]) {
      if (!rules.contains(pass.rule)) throw Error(kStartAgain, "");
      const Formats own = settings_of(rules.at(pass.rule)).formats;
      formats = {std::max(formats.value, own.value), std::max(formats.key, own.key)};
    }
  }
  const Means means{co_await find_schemas(polled, formats), query_pool_, queue_bytes_};

  // Taken after any wait, so that a message may use a column that was added meanwhile.
  load.table = router_.table(table_);
  if (bound_for_ != load.table) {
    bound_.clear();
    bound_for_ = load.table;
  }
  const Columns columns{load.table->schema.size(), load.table->options.open_column};
  std::map<uint32_t, std::shared_ptr<const BoundRule>> readers;
  readers[rule_number_] = co_await bound(rule_, columns);
  load.terms = readers[rule_number_]->terms();
  // A node that has missed the end of this reading learns of it when a partition refuses its old epoch.
  load.terms.authorise = [&catalog = catalog_, name = subscription_, reading = reading_, number = number_] {
    auto stored = catalog::find(catalog.state()->sources, name);
    if (!stored) stored = catalog::find(catalog.state()->dropped_sources, name);
    if (reading &&
        !(stored && stored->reading.number == reading && stored->reading.unfinished.contains(number)))
      throw Error(kStartAgain, "");
  };
  if (const auto def = source()) load.terms.author = {{}, "subscription " + def->name};
  std::map<TopicPartition, Plan> plans;
  for (const auto& [partition, earlier] : passes) {
    Plan& plan = plans[partition];
    for (const Pass& pass : earlier) {
      const Rule& rule = rules.at(pass.rule);
      readers[pass.rule] = co_await bound_if_it_fits(rule, columns);
      plan.earlier.push_back({pass.rule,
                              {pass.first, pass.last.value()},
                              co_await bound_if_it_fits(rule, {pass.columns, pass.open_column}),
                              readers[pass.rule]});
      if (pass.rule != rule_number_ && std::ranges::count(plan.rules, pass.rule) == 0)
        plan.rules.push_back(pass.rule);
    }
    plan.rules.push_back(rule_number_);
  }

  load.parcels = co_await offload(runtime_, Priority::kIntake, [polled, means, readers, plans] {
    std::vector<Parcel> parcels;
    for (const auto& [partition, some] : *polled) {
      const Plan& plan = plans.at(partition);
      Parcel& parcel = parcels.emplace_back(
          Parcel{.partition = partition, .first_message = some.first, .next_offset = *some.next_offset});
      std::map<uint32_t, MessageList> shares;
      if (!plan.earlier.empty())
        shares = by_rule(some.with_values, partition, means, plan.earlier, plan.rules.back(),
                         *readers.at(plan.rules.back()));
      for (const uint32_t rule : plan.rules) {
        if (!readers.at(rule)) continue;
        const MessageList& share = plan.earlier.empty() ? some.with_values : shares[rule];
        parcel.decoded.push_back(readers.at(rule)->read(share, partition, means));
        if (rule == plan.rules.back() && parcel.decoded.back().has_records())
          parcel.own = {share[0].offset, parcel.next_offset - 1};
      }
    }
    return parcels;
  });
  for (Parcel& parcel : load.parcels)
    parcel.follows_gap = std::exchange(positions_.at(parcel.partition).has_gap, false);
}

Task<std::shared_ptr<const BoundRule>> Reader::bound(Rule rule, Columns columns) {
  const std::pair key(catalog::number_of(rule), columns);
  if (!bound_.contains(key)) {
    bound_.emplace(key, co_await offload(runtime_, Priority::kIntake, [rule, columns, whole = bound_for_] {
                     partition::TableDef table = *whole;
                     table.schema.resize(std::min(table.schema.size(), columns.count));
                     std::erase_if(table.rules,
                                   [&](const auto& entry) { return entry.first >= columns.count; });
                     table.options.open_column = columns.open;
                     return std::make_shared<const BoundRule>(rule, std::move(table));
                   }));
  }
  co_return bound_.at(key);
}

Task<std::shared_ptr<const BoundRule>> Reader::bound_if_it_fits(Rule rule, Columns columns) {
  try {
    co_return co_await bound(rule, columns);
  } catch (const Error& error) {
    if (error.is(sqlstate::kOutOfMemory)) throw;
    spdlog::warn(
        "subscription {}: messages that an earlier transform has read are not read again, since it no longer "
        "fits the table: {}",
        subscription_, error.message());
    co_return bound_[{catalog::number_of(rule), columns}];
  }
}

}  // namespace millrace::kafka
