#include "kafka/service.h"

#include <spdlog/spdlog.h>

#include "kafka/system_view.h"
#include "partition/clock/client.h"
#include "partition/table/placement.h"
#include "query/command/source_pause.h"
#include "runtime/limits.h"

namespace millrace::kafka {
namespace {

constexpr Duration kPlacingPeriod = 200ms;
// Long enough for the other nodes to stop their readers, whose next request would open a feed again.
constexpr Duration kClosingDelay = 2s;

Rule rule_in(const catalog::State& state, const catalog::SourceDef& source) {
  return catalog::rule_of(source, *catalog::find(state.tables, source.table));
}

Task<Result<>> confirm_leading(consensus::Host& groups, consensus::GroupId id, consensus::Term term) {
  consensus::Group* group = groups.find(id);
  if (group == nullptr || group->term() != term)
    co_return fail(sqlstate::kUnavailable, "the reader has moved to another node");
  if (const auto index = co_await group->read_index(); !index) co_return std::unexpected(index.error());
  co_return {};
}

}  // namespace

Service::Service(catalog::Service& catalog, consensus::Host& groups, feed::Client& feeds,
                 query::Service& queries, std::optional<Vault> vault)
    : catalog_(catalog),
      groups_(groups),
      feeds_(feeds),
      runtime_(feeds.router().runtime()),
      vault_(vault),
      surroundings_{catalog, feeds, std::make_shared<Handles>(port_connections_max() * 4 / 5),
                    queries.memory_pool()} {
  Rpc& rpc = feeds.router().rpc();
  serving_ = {
      rpc.serve<AskReader>([this](const Caller&, AskReader request) { return answer(request); }),
      rpc.serve<query::ListReaderTerms>(
          [this](const Caller&, query::ListReaderTerms request) { return list_terms(request); }),
      rpc.serve<ListSettingAside>([this](const Caller&, ListSettingAside) { return list_setting_aside(); })};
  queries.add_table(subscriptions_view(rpc, catalog));
  queries.check_sources_with(
      [this](catalog::SourceDef& source, const catalog::State& state) { prepare(source, state, vault_); });
  runtime_.metrics()["kafka_errors_total"] = 0;
  runtime_.metrics()["kafka_losses_total"] = 0;
  runtime_.metrics()["kafka_readers_started_total"] = 0;
  runtime_.metrics()["kafka_set_aside_total"] = 0;
  runtime_.metrics()["kafka_threads_max"] = surroundings_.handles->threads_max();
  tasks_.spawn(keep_placing());
}

Task<> Service::keep_placing() {
  Metrics::Value& lag = runtime_.metrics()["kafka_lag_messages"];
  while (true) {
    follow(*catalog_.state());
    divide_memory();
    uint64_t messages = 0;
    uint64_t setting_aside = 0;
    for (auto& [id, subscription] : subscriptions_) {
      place_readers(subscription);
      resume_if_abandoned(subscription);
      for (const auto& [number, reader] : subscription.readers) {
        messages += reader.status().lag.value_or(0);
        setting_aside += reader.status().sets_most_aside ? 1 : 0;
      }
    }
    lag = messages;
    runtime_.metrics()["kafka_readers_setting_aside"] = setting_aside;
    const size_t threads = surroundings_.handles->threads();
    runtime_.metrics()["kafka_threads"] = threads;
    if (subscriptions_.empty() && finishing_.empty() && catalog_.state()->publications.empty() &&
        threads == 0) {
      co_await catalog_.changes().wait();
    } else {
      co_await catalog_.changes().wait_for(kPlacingPeriod);
    }
  }
}

void Service::follow(const catalog::State& state) {
  std::erase_if(finishing_, [](const Subscription& old) {
    return std::ranges::all_of(old.readers, [](const auto& entry) { return entry.second.has_finished(); });
  });
  std::erase_if(begun_, [&](const auto& entry) { return !catalog::find(state.sources, entry.first.first); });
  for (auto next = subscriptions_.begin(); next != subscriptions_.end();) {
    const auto entry = next++;
    const Subscription& subscription = entry->second;
    const auto source = catalog::find(state.sources, entry->first);
    if (source && source->options == subscription.source->options &&
        source->reading.number == subscription.source->reading.number &&
        rule_in(state, *source) == subscription.rule)
      continue;
    // Each replica of the first reader's partition sees to it, since any of them may stop.
    if (!source && groups_.find(partition::group_id(subscription.source->table, 0)) != nullptr)
      tasks_.spawn(keep_closing_feeds(subscription.source));
    finish_readers(std::move(subscriptions_.extract(entry).mapped()));
  }
  for (const auto& [name, source] : state.sources) {
    if (subscriptions_.contains(source->id)) continue;
    Subscription& subscription =
        subscriptions_[source->id] = {source, {.readers = 0}, rule_in(state, *source)};
    try {
      subscription.settings = settings_of(*source, state);
    } catch (const Error& error) {
      spdlog::error("subscription {} cannot run here: {}", name, error.message());
    }
  }
}

void Service::finish_readers(Subscription subscription) {
  if (subscription.readers.empty()) return;
  for (auto& [number, reader] : subscription.readers) reader.finish();
  finishing_.push_back(std::move(subscription));
}

// A reader runs where this is led.
consensus::GroupId Service::group_of(partition::TableId id, uint32_t reader) const {
  const partition::TablePtr table = catalog::find(catalog_.state()->tables, id);
  return partition::group_id(table->colocate_with != 0 ? table->colocate_with : table->id, reader);
}

// Among all the readers that elections could bring here, so that a failover changes nobody's share.
void Service::divide_memory() {
  size_t readers = 0;
  for (const auto& [id, subscription] : subscriptions_) {
    const bool may_read = subscription.settings.is_enabled || !subscription.readers.empty();
    for (uint32_t number = 0; may_read && number < subscription.settings.readers; ++number)
      readers += groups_.find(group_of(subscription.source->table, number)) != nullptr ? 1 : 0;
  }
  const size_t share = runtime_.memory().limit_bytes() / 8 / std::max<size_t>(std::bit_ceil(readers), 8);
  surroundings_.queue_bytes = std::clamp(share, size_t{32} << 10, size_t{128} << 20);
}

void Service::place_readers(Subscription& subscription) {
  const auto came_before = [&](const Subscription& old) {
    return old.source->name == subscription.source->name;
  };
  if (std::ranges::any_of(finishing_, came_before)) return;
  const auto connection = [this, source = subscription.source] {
    return whole_connection(*source, offsets_owner(*catalog_.state()), vault_);
  };
  const auto stored = catalog::find(catalog_.state()->sources, subscription.source->id);
  std::erase_if(subscription.readers, [](const auto& entry) { return entry.second.has_finished(); });
  for (uint32_t number = 0; number < subscription.settings.readers; ++number) {
    const consensus::GroupId id = group_of(stored->table, number);
    const consensus::Group* group = groups_.find(id);
    const consensus::Term term = group != nullptr && group->leading() ? group->term() : 0;
    // In a new term, another node may have led meanwhile.
    if (std::exchange(subscription.terms[number], term) != term) subscription.readers.erase(number);
    const bool has_work =
        subscription.settings.is_enabled || has_to_finish(*stored, subscription.settings, number);
    if (const auto running = subscription.readers.find(number); running != subscription.readers.end()) {
      if (!has_work && !running->second.is_finishing()) subscription.readers.erase(running);
      continue;
    }
    if (term == 0 || !has_work) continue;
    subscription.readers.try_emplace(number, surroundings_, *stored, subscription.settings, subscription.rule,
                                     connection, number, is_first(*stored, number, term),
                                     [this, id, term] { return confirm_leading(groups_, id, term); });
  }
}

// The statement that paused it may have died with its node.
void Service::resume_if_abandoned(Subscription& subscription) {
  if (!is_paused(*subscription.source) || subscription.resumes_at > runtime_.now()) return;
  if (std::exchange(subscription.resumes_at, runtime_.now() + catalog::kPauseMax))
    tasks_.spawn(query::resume(catalog_, subscription.source->name));
}

// Call once for each reader that starts. Without a reading, every reader opens a pass before it writes.
bool Service::is_first(const catalog::SourceDef& source, uint32_t reader, consensus::Term term) {
  const auto unfinished = source.reading.unfinished.find(reader);
  if (unfinished == source.reading.unfinished.end()) return true;
  return std::exchange(begun_[{source.id, reader}], source.reading.number) != source.reading.number &&
         unfinished->second == term;
}

Task<query::ListReaderTerms::Reply> Service::list_terms(query::ListReaderTerms request) const {
  query::ListReaderTerms::Reply terms;
  const partition::TablePtr table = catalog::find(catalog_.state()->tables, request.table);
  for (uint32_t reader = 0; table && reader < std::min<size_t>(request.readers, table->partitions.size());
       ++reader) {
    const consensus::Group* group = groups_.find(group_of(table->id, reader));
    if (group != nullptr && group->leading()) terms[reader] = group->term();
  }
  co_return terms;
}

// Otherwise they would hold the watermark until they timed out.
Task<> Service::keep_closing_feeds(std::shared_ptr<const catalog::SourceDef> dropped) {
  while (true) {
    co_await sleep(runtime_, kClosingDelay);
    try {
      co_return co_await close_feeds(dropped);
    } catch (const Error& error) {
      if (!catalog::find(catalog_.state()->tables, dropped->table)) co_return;
      if (error.is(sqlstate::kUnavailable)) continue;
      spdlog::warn("the feeds of the dropped subscription {} stay open: {}", dropped->name, error.message());
      co_return;
    }
  }
}

Task<> Service::close_feeds(std::shared_ptr<const catalog::SourceDef> dropped) {
  const auto feeds = co_await partition::list_feeds(feeds_.router(), dropped->table);
  or_throw(co_await catalog_.sync());  // Or it could close those of a successor that it has not heard of.
  if (!catalog::find(catalog_.state()->tables, dropped->table)) co_return;
  const std::vector<std::string> own = settings_of(*dropped, *catalog_.state()).topics;
  const auto successor = catalog::find(catalog_.state()->sources, dropped->name);
  const std::vector<std::string> wanted = successor && successor->table == dropped->table
                                              ? settings_of(*successor, *catalog_.state()).topics
                                              : std::vector<std::string>();
  std::vector<std::string> unwanted;
  for (const partition::FeedStatus& feed : feeds) {
    const auto is_of = [&](const std::string& topic) { return is_feed_of(feed.feed, dropped->name, topic); };
    if (std::ranges::any_of(own, is_of) && std::ranges::none_of(wanted, is_of)) unwanted.push_back(feed.feed);
  }
  co_await partition::retire_feeds(feeds_.router(), dropped->table, std::move(unwanted));
}

Task<AskReader::Reply> Service::answer(AskReader request) const {
  const auto subscription = subscriptions_.find(request.source);
  if (subscription == subscriptions_.end()) co_return std::nullopt;
  const auto reader = subscription->second.readers.find(request.reader);
  if (reader == subscription->second.readers.end()) co_return std::nullopt;
  co_return reader->second.status();
}

Task<ListSettingAside::Reply> Service::list_setting_aside() const {
  ListSettingAside::Reply names;
  for (const auto& [id, subscription] : subscriptions_) {
    for (const auto& [number, reader] : subscription.readers) {
      if (reader.status().sets_most_aside) names.insert(subscription.source->name);
    }
  }
  co_return names;
}

}  // namespace millrace::kafka
