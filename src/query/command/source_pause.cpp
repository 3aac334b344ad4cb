#include "query/command/source_pause.h"

#include "base/finalized.h"
#include "catalog/model/source_rules.h"
#include "query/source_messages.h"

namespace millrace::query {
namespace {

constexpr Duration kFinishingPatience = catalog::kPauseMax / 3;

Task<> ask_for_terms(Rpc& rpc, Address node, ListReaderTerms request, catalog::SourceDef::Terms& terms) {
  constexpr Duration kPatience = 1s;
  const Result<ListReaderTerms::Reply> reply = co_await rpc.call(node, request, kPatience);
  for (const auto& [reader, term] : reply.value_or(ListReaderTerms::Reply()))
    terms[reader] = std::max(terms[reader], term);
}

bool has_finished(const catalog::State& state, const std::string& name) {
  if (const auto source = catalog::find(state.sources, name)) return !is_finishing(*source);
  const auto dropped = catalog::find(state.dropped_sources, name);
  return !dropped || dropped->reading.unfinished.empty();
}

}  // namespace

Task<catalog::SourceDef::Terms> reader_terms(Engine& engine, catalog::SourceDef source,
                                             partition::TablePtr table) {
  catalog::SourceDef::Terms terms;
  if (!engine.check_source || !has_layout_8() || !is_enabled(source)) co_return terms;
  const ListReaderTerms request{table->id, reader_count(source, *table)};
  std::set<Address> nodes;
  for (uint32_t reader = 0; reader < request.readers; ++reader)
    nodes.insert(table->replicas(reader).begin(), table->replicas(reader).end());
  // A table that has just been made may have no leaders yet.
  for (const Instant deadline = engine.runtime().now() + 2s;; co_await sleep(engine.runtime(), 50ms)) {
    std::vector<Task<>> calls;
    calls.reserve(nodes.size());
    for (const Address& node : nodes) calls.push_back(ask_for_terms(engine.rpc, node, request, terms));
    co_await when_all(engine.runtime(), std::move(calls));
    if (terms.size() == request.readers || engine.runtime().now() >= deadline) co_return terms;
  }
}

Task<> resume(catalog::Service& catalog, std::string name) {
  std::ignore = co_await catalog.change(catalog::Together{{catalog::resuming(name)}});
}

SourcePause::~SourcePause() {
  for (const std::string& name : paused_) session_.engine.tasks.spawn(resume(session_.engine.catalog, name));
}

Task<> SourcePause::begin(std::vector<std::string> names) {
  Engine& engine = session_.engine;
  if (names.empty() || !engine.check_source || session_.block || !session_.draft.empty()) co_return;
  session_.check_may_change();
  for (const std::string& name : names) {
    const auto source = catalog::find(environment_.catalog->sources, name);
    if (!source || !is_enabled(*source)) continue;
    paused_.push_back(name);
    or_throw(co_await engine.catalog.change(catalog::Together{{catalog::pausing(name)}}));
  }
  const auto is_done = [&](const std::string& name) { return has_finished(*engine.catalog.state(), name); };
  const Instant deadline = engine.runtime().now() + kFinishingPatience;
  while (!std::ranges::all_of(names, is_done) && engine.runtime().now() < deadline)
    co_await engine.catalog.changes().wait_for(100ms);
  environment_.catalog = engine.catalog.state();
  // Another statement has made its change first, so this one starts again.
  for (const std::string& name : names) {
    const auto source = catalog::find(environment_.catalog->sources, name);
    if (!source || !is_enabled(*source)) continue;
    std::erase(paused_, name);
    throw Error(sqlstate::kChangedMeanwhile, "subscription \"{}\" was enabled by another statement", name);
  }
}

Task<std::vector<catalog::AlterSource>> SourcePause::resuming() const {
  std::vector<catalog::AlterSource> changes;
  for (const std::string& name : paused_) {
    const auto source = catalog::find(environment_.catalog->sources, name);
    if (!source) continue;
    catalog::SourceDef resumed = *source;
    resumed.options["enabled"] = "true";
    catalog::AlterSource change = catalog::resuming(name);
    change.terms = co_await reader_terms(session_.engine, resumed,
                                         catalog::find(environment_.catalog->tables, source->table));
    changes.push_back(std::move(change));
  }
  co_return changes;
}

}  // namespace millrace::query
