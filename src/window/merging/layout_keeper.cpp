#include "window/merging/layout_keeper.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "base/finalized.h"

namespace millrace::window {
namespace {

// The log takes a layout whole, and is needed only if all replicas restart. So a large one is logged seldom.
constexpr size_t kLoggedBytesPerSecond = 64 << 10;
constexpr Duration kLoggingPauseMax = 30s;
constexpr Duration kRetryDelay = 2s;

// Whether records leave sealed panes as a matter of course: by new versions, or by joining other rows.
bool expects_removals(const catalog::State& state, partition::TableId id) {
  for (const auto& [name, table] : state.tables) {
    if (table->id == id ? table->options.version_column.has_value() : table->colocate_with == id) return true;
  }
  return false;
}

}  // namespace

LayoutKeeper::LayoutKeeper(const Context& context, partition::TableId table,
                           std::shared_ptr<partition::ShardGroup> group, Layout adopted,
                           const std::function<void(const Error&)>& on_bug)
    : context_(context),
      table_(table),
      group_(std::move(group)),
      tenure_(context.runtime.random() | 1),
      layout_(Layout::parse(group_->note())),
      logged_version_(layout_.version),
      planned_(context.runtime),
      planning_(context.runtime, on_bug),
      logging_(context.runtime, on_bug) {
  if (adopted.version > layout_.version) layout_ = std::move(adopted);
  planner_ = std::make_shared<LayoutPlanner>(layout_);
}

void LayoutKeeper::stop() {
  is_stopped_ = true;
  planning_.cancel();
  logging_.cancel();
  planned_.notify();
}

Task<std::optional<GetLayout::Answer>> LayoutKeeper::answer(GetLayout request) {
  note(std::move(request.widenings));
  // A catalog that is behind the layout would take its newest views for dropped ones.
  if (const uint32_t next_id = context_.catalog.state()->next_id;
      next_id >= layout_.next_id && planning_.size() == 0) {
    changed_.merge(context_.views.take_changes(table_, known_));
    if (changed_.empty() && widenings_.empty()) {
      layout_.next_id = next_id;
    } else {
      planning_.spawn(plan());
    }
  }
  if (planning_.size() > 0) co_await planned_.wait();
  if (is_stopped_) co_return std::nullopt;
  if (layout_.next_id <= std::to_underlying(request.newest_view))
    throw Error(sqlstate::kBusy, "the merger has yet to hear of the view");
  co_return GetLayout::Answer{
      tenure_, layout_.changes_after(request.tenure == tenure_ ? request.version : 0).encoded()};
}

// Each shard of a set may ask for the same.
void LayoutKeeper::note(Widenings widenings) {
  if (widenings.empty()) return;
  for (const Layout::Set& set : std::views::values(layout_.sets)) {
    const auto found = widenings.find(set.site.id);
    if (found != widenings.end() && found->second.from == set.site &&
        std::has_single_bit(found->second.width))
      widenings_.insert(*found);
  }
}

Task<> LayoutKeeper::plan() {
  co_await sleep(context_.runtime,
                 std::max<Duration>(planned_at_ + kPlanningPause - context_.runtime.now(), 0s));
  const uint32_t next_id = context_.catalog.state()->next_id;
  changed_.merge(context_.views.take_changes(table_, known_));
  LayoutPlanner::Changes changes{.expects_removals = expects_removals(*context_.catalog.state(), table_)};
  const partition::TablePtr table = catalog::find(context_.catalog.state()->tables, table_);
  if (table && is_finalized())
    changes.first_width = table->shards.size() <= context_.tuning.few_shards ? context_.tuning.few_shards : 1;
  changes.widenings = std::exchange(widenings_, {});
  const bool widens = !changes.widenings.empty();
  for (const auto& [from, width, is_by_value] : std::views::values(changes.widenings)) {
    spdlog::debug("the pane sets of site {:08x} go from {} shards to {}, by {}", from.id >> 32, from.width,
                  width, is_by_value ? "value" : "group");
    ++context_.runtime.metrics()["window_pane_sets_widened_total"];
    if (is_by_value) ++context_.runtime.metrics()["window_pane_sets_divided_by_value_total"];
  }
  for (const ViewId id : std::exchange(changed_, {})) changes.views[id] = context_.views.find(id);
  layout_.revise(co_await offload(
      context_.runtime, Priority::kRevision,
      [planner = planner_, changes = std::move(changes)] { return planner->revise(changes); }));
  layout_.next_id = next_id;
  planned_at_ = context_.runtime.now();
  if (logging_.size() == 0) logging_.spawn(log());
  planned_.notify();
  if (widens) tell_replicas();
}

// One that misses this asks within seconds anyway, and sooner if a subscriber waits for it.
void LayoutKeeper::tell_replicas() const {
  const partition::TablePtr table = catalog::find(context_.catalog.state()->tables, table_);
  if (!table) return;
  std::set<Address> nodes;
  for (const partition::ShardDef& shard : table->shards)
    nodes.insert(shard.replicas.begin(), shard.replicas.end());
  for (const Address& node : nodes) context_.rpc.send(node, LayoutChanged{table_});
}

// A full log takes none, and views must go on.
Task<> LayoutKeeper::log() {
  while (logged_version_ < layout_.version) {
    const uint64_t version = layout_.version;
    const Bytes note = layout_.encoded();
    if (co_await group_->write_note(note)) logged_version_ = version;
    const Duration pause =
        std::min<Duration>(Duration(1s) * note.size() / kLoggedBytesPerSecond, kLoggingPauseMax);
    co_await sleep(context_.runtime, logged_version_ == version ? pause : kRetryDelay);
  }
}

}  // namespace millrace::window
