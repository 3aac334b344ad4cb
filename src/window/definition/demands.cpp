#include "window/definition/demands.h"

#include "catalog/access/fence.h"
#include "catalog/model/lakes.h"
#include "catalog/model/rollups.h"
#include "catalog/model/stacked_views.h"
#include "partition/clock/client.h"
#include "partition/table/dimension.h"
#include "window/definition/erasures.h"
#include "window/definition/plan.h"

namespace millrace::window {
namespace {

// With its reach. A plan that this release cannot read holds back as much as any could.
Duration window_size_of(const catalog::ViewDef& view) {
  try {
    return window_of(view.plan).longest() + view.reach;
  } catch (const Error&) {
    return WindowSpec::kSizeMax + view.reach;
  }
}

using partition::ViewWindows;

std::optional<WindowSpec> spec_of(const catalog::ViewDef& view) {
  try {
    return window_of(view.plan);
  } catch (const Error&) {
    return std::nullopt;
  }
}

ViewWindows::Divide divider_of(const std::optional<WindowSpec>& spec, Duration reach) {
  if (!spec) return nullptr;
  try {
    return [windows = Windows(*spec), reach](Timestamp cutoff) {
      const auto with_reach = [reach](TimeRange window) {
        return TimeRange{window.begin - reach, window.end};
      };
      return ViewWindows::Division{with_reach(windows.last_starting_by(cutoff + reach - 1us)),
                                   with_reach(windows.first_starting_from(cutoff + reach))};
    };
  } catch (const Error&) {
    return nullptr;
  }
}

void add_published(ViewWindows& windows, const catalog::PublicationDef& publication,
                   const catalog::ViewDef& view) {
  if (ViewWindows::Divide divide = divider_of(spec_of(view), view.reach))
    windows.of_publication[publication.id] = {std::move(divide), publication.from, publication.retained_from};
}

void add_published(ViewWindows& windows, const catalog::PublicationDef& publication,
                   const catalog::Lake& lake) {
  const auto divide = [period = lake.period](Timestamp cutoff) {
    const Timestamp cut = floor_to(cutoff - 1us, period);
    return ViewWindows::Division{{cut, cut + period}, {cut + period, cut + 2 * period}};
  };
  windows.of_publication[publication.id] = {divide, publication.from, publication.retained_from};
}

// A lake needs of the clock what a published view needs whose windows are its periods.
void add_lake(partition::ViewDemands& demands, ViewWindows& windows,
              const catalog::PublicationDef& publication, const catalog::Lake& lake) {
  const std::string title = "publication " + publication.name;
  add_published(windows, publication, lake);
  windows.kinds.push_back({title, lake.period, windows.of_publication.at(publication.id).divide});
  demands.publications.push_back(
      {publication.id, publication.name, lake.period, publication.from, publication.hold_max});
  if (publication.is_enabled)
    windows.changes_due_within = std::min(windows.changes_due_within, lake.rewrite_every);
  if (lake.period <= demands.window_size) return;
  demands.longest_view = title;
  demands.window_size = lake.period;
}

using Stacks = std::vector<partition::WindowEnds::Stack>;

void add_stack(Stacks& stacks, const catalog::State& state, const catalog::ViewDef& view,
               const catalog::ViewDef& source) {
  const std::optional<Duration> retention =
      catalog::saved_windows_of(state, source.id)->options.deletes_after();
  try {
    stacks.push_back({view.plan_id(), source.plan_id(), retention.value_or(kEndOfTime - Timestamp()),
                      [windows = Windows(window_of(view.plan))](Timestamp cutoff) {
                        return windows.last_starting_by(cutoff - 1us).end;
                      }});
  } catch (const Error&) {
    return;  // Its source then keeps all its windows.
  }
}

// It reads the plans of just the views that have changed.
class WindowSizes {
 public:
  void follow(const catalog::State& state) {
    state.views.for_each_change_since(known_,
                                      [&](const catalog::Views::Ptr& old, const catalog::Views::Ptr& view) {
                                        if (old) remove(*old);
                                        if (old) stacked_.erase(old->id);
                                        if (view) add(view);
                                        if (view && view->source != 0) stacked_[view->id] = view;
                                      });
    known_ = state.views;
    // Their sources can become roll-ups at any time.
    sizes_on_rollups_.clear();
    stacks_.clear();
    for (const auto& [id, view] : stacked_) {
      add(view);
      const catalog::Views::Ptr source = catalog::rollup_under(state, *view);
      if (!source) continue;
      add_stack(stacks_[view->table], state, *view, *source);
      remove(*view);
      Duration& size = sizes_on_rollups_[view->table];
      size = std::max(size, window_size_of(*view));
    }
  }

  const std::map<partition::TableId, Duration>& sizes_on_rollups() const { return sizes_on_rollups_; }
  const std::map<partition::TableId, Stacks>& stacks() const { return stacks_; }

  partition::ViewDemands demands_on(partition::TableId table, uint64_t catalog_version) const {
    const auto longest = longest_first_.lower_bound({table, Duration::min(), std::nullopt, "", 0});
    if (longest == longest_first_.end() || std::get<0>(*longest) != table) return {catalog_version};
    partition::ViewDemands demands{catalog_version, std::get<std::string>(*longest),
                                   -std::get<Duration>(*longest)};
    for (const auto& [key, view] : std::ranges::subrange(shortened_.lower_bound({table, 0}),
                                                         shortened_.upper_bound({table, UINT32_MAX})))
      demands.shortened.push_back({view->id, view->plan_id(), view->former_size});
    return demands;
  }

  // The longest first.
  std::map<partition::TableId, ViewWindows> kinds() const {
    std::map<partition::TableId, ViewWindows> of_table;
    const Entry* last = nullptr;
    for (const Entry& entry : longest_first_) {
      const auto& [table, negated_size, spec, name, id] = entry;
      if (last == nullptr || std::get<0>(*last) != table || std::get<1>(*last) != negated_size ||
          std::get<2>(*last) != spec)
        of_table[table].kinds.push_back({name, -negated_size, divider_of(spec, known_.find(id)->reach)});
      if (negated_size == -1s && known_.find(id)->is_of_rows()) of_table[table].keeps_seconds_whole = true;
      last = &entry;
    }
    return of_table;
  }

 private:
  using Entry = std::tuple<partition::TableId, Duration, std::optional<WindowSpec>, std::string, uint32_t>;

  static Entry entry_of(const catalog::ViewDef& view) {
    return {view.table, -window_size_of(view), spec_of(view), view.name, view.id};
  }

  void add(const catalog::Views::Ptr& view) {
    longest_first_.insert(entry_of(*view));
    if (view->former_size > window_size_of(*view)) shortened_[{view->table, view->id}] = view;
  }

  void remove(const catalog::ViewDef& view) {
    longest_first_.erase(entry_of(view));
    shortened_.erase({view.table, view.id});
  }

  catalog::Views known_;
  std::map<uint32_t, catalog::Views::Ptr> stacked_;
  std::map<partition::TableId, Duration> sizes_on_rollups_;
  std::map<partition::TableId, Stacks> stacks_;
  // These two have the views that need records.
  std::set<Entry> longest_first_;
  std::map<std::pair<partition::TableId, uint32_t>, catalog::Views::Ptr> shortened_;
};

void add_window_ends(partition::WindowEnds& ends, const catalog::ViewDef& view) {
  try {
    ends.of_view[view.plan_id()] = [windows = Windows(window_of(view.plan))](
                                       const partition::RollupMark& rollup, Timestamp cutoff) {
      if (rollup.saved.through < cutoff) return kBeginningOfTime;
      const TimeRange window =
          windows.last_ending_by(std::min(windows.last_starting_by(cutoff - 1us).end, rollup.saved.through));
      return window.begin >= rollup.from ? window.end : kBeginningOfTime;
    };
  } catch (const Error&) {
    return;  // Its size then stands in.
  }
}

Task<Result<>> tell_clock(partition::Router& router, const catalog::State& state, partition::TableId table) {
  try {
    partition::ViewDemands views = demands_of(state)[table];
    co_await partition::announce_views(router, table, std::move(views));
  } catch (const Error& error) {
    if (!error.is(sqlstate::kUnavailable)) throw;
    co_return std::unexpected(error);
  }
  co_return {};
}

}  // namespace

std::vector<Address> nodes_that_keep_time(const catalog::State& state) {
  using catalog::NodeState;
  std::vector<Address> nodes;
  for (const catalog::NodeDef& node : state.nodes) {
    if (node.state == NodeState::kActive ||
        (node.state == NodeState::kDraining && state.replicas_on(node.address) > 0))
      nodes.push_back(node.address);
  }
  return nodes;
}

partition::WindowEnds window_ends_of(const catalog::State& state, partition::TableId table) {
  partition::WindowEnds ends;
  for (const auto& [name, saved] : state.tables) {
    const auto view = saved->rollup ? catalog::find(state.views, saved->rollup->view) : nullptr;
    if (view && view->table == table) add_window_ends(ends, *view);
  }
  ViewWindows windows;
  for (const auto& [name, publication] : state.publications) {
    const auto view = catalog::find(state.views, publication->view);
    if (view && view->table == table && !catalog::rollup_under(state, *view))
      add_published(windows, *publication, *view);
    if (const auto lake = catalog::lake_of(*publication); lake && lake->table == table)
      add_published(windows, *publication, *lake);
  }
  if (!windows.of_publication.empty()) ends.views = std::make_shared<ViewWindows>(std::move(windows));
  return ends;
}

std::map<partition::TableId, partition::ViewDemands> demands_of(const catalog::State& state) {
  std::map<partition::TableId, partition::ViewDemands> demands;
  // Only the time that this takes depends on the state of the last call.
  static thread_local WindowSizes sizes;
  sizes.follow(state);
  for (const auto& [name, table] : state.tables)
    demands[table->id] = sizes.demands_on(table->id, state.version);
  for (const auto& [table, size] : sizes.sizes_on_rollups()) demands[table].size_on_rollups = size;
  for (const auto& [table, stacks] : sizes.stacks()) demands[table].window_ends.stacks = stacks;
  std::map<partition::TableId, ViewWindows> windows = sizes.kinds();
  for (const auto& [name, table] : state.tables) {
    if (!table->rollup) continue;
    const auto view = catalog::find(state.views, table->rollup->view);
    demands[table->id].saves_windows_of = view->table;
    add_window_ends(demands[view->table].window_ends, *view);
    demands[view->table].rollups.push_back(
        {.view = view->plan_id(),
         .name = view->name,
         .saved_in = table->id,
         .window_size = window_size_of(*view),
         .from = table->rollup->is_restored ? kBeginningOfTime : kEndOfTime,
         .meaning = table->rollup->meaning,
         .needs_records = !catalog::rollup_under(state, *view),
         .reach = view->reach});
    if (demands[view->table].rollups.back().needs_records)
      windows[view->table].of_rollup[view->plan_id()] = divider_of(spec_of(*view), view->reach);
  }
  for (const auto& [name, publication] : state.publications) {
    if (const auto lake = catalog::lake_of(*publication))
      add_lake(demands[lake->table], windows[lake->table], *publication, *lake);
    const auto view = catalog::find(state.views, publication->view);
    if (!view) continue;
    const Duration size = catalog::rollup_under(state, *view) ? 0s : window_size_of(*view);
    demands[view->table].publications.push_back(
        {publication->id, name, size, publication->from, publication->hold_max});
    if (size > 0s) add_published(windows[view->table], *publication, *view);
    if (const partition::TablePtr saved = erasable_windows_shown_by(state, *view))
      demands[saved->id].publications.push_back(
          {publication->id, name, 0s, publication->from, publication->hold_max});
  }
  for (auto& [table, of_views] : windows)
    demands[table].window_ends.views = std::make_shared<ViewWindows>(std::move(of_views));
  for (const auto& [name, table] : state.tables) {
    demands[table->id].options = table->options;
    demands[table->id].meaning = table->meaning;
    demands[table->id].ids_drawn = state.next_id;
    for (const partition::TableId id : state.views.dimensions_of(table->id)) {
      if (partition::is_small_dimension(*catalog::find(state.tables, id)))
        demands[table->id].small_dimensions.push_back(id);
    }
  }
  const size_t nodes = nodes_that_keep_time(state).size();
  for (auto& [table, views] : demands) views.nodes = nodes;
  return demands;
}

Task<bool> announce_views(partition::Router& router, const catalog::State& state, partition::TableId table) {
  co_return (co_await tell_clock(router, state, table)).has_value();
}

Task<bool> announce_views_or_fail(partition::Router& router, const catalog::State& state,
                                  partition::TableId table) {
  const Result<> told = co_await tell_clock(router, state, table);
  if (told || !router.table(table)->options.retention) co_return told.has_value();
  throw Error(sqlstate::kUnavailable, "{}, but records may expire that the view needs, for as long as {}",
              catalog::kChangeIsMade, told.error().message());
}

Task<bool> announce_options(partition::Router& router, const catalog::State& state,
                            partition::TableId table) {
  const Result<> told = co_await tell_clock(router, state, table);
  if (told) co_return true;
  throw Error(sqlstate::kUnavailable, "{}, but the watermark may move by the old options for as long as {}",
              catalog::kChangeIsMade, told.error().message());
}

}  // namespace millrace::window
