#include "window/source/recent_scans.h"

#include <ranges>

#include "base/bugs.h"
#include "base/handle.h"
#include "window/source/deltas.h"

namespace millrace::window {
namespace {

using partition::Snapshot;

constexpr Duration kTendEvery = 1s;
// After its last use.
constexpr Duration kKeptFor = 12s;
constexpr Duration kKeptWhenShortFor = 2s;
// A base waits for a shard that lags, which would have it read again and be slower still. No change log could
// bring an older one up to date.
constexpr Duration kAwaitedFor = partition::ChangeLogTuning().kept_for;
// A shard's next merger may ask for it again.
constexpr Duration kSliceKeptFor = 40s;
// Mergers pull several times within this.
constexpr Duration kSetKeptFor = 45s;
constexpr Duration kNeededWithin = 5s;
constexpr size_t kPaneOverheadBytes = 128;

// For the governor, while the result is held.
std::shared_ptr<void> count_as_job(Runtime& runtime, std::span<const RecentScans::SharedPart> parts) {
  std::vector<SharedSetCost> costs;
  for (const RecentScans::SharedPart& part : parts)
    costs.emplace_back(part->pass.cost)->begin_job(runtime.now());
  return on_release([&runtime, costs = std::move(costs)] {
    for (const SharedSetCost& cost : costs) cost->end_job(runtime.now());
  });
}

}  // namespace

Origin::Origin(std::span<const Snapshot> views) : cut(cut_of(views)) {
  for (const Snapshot& view : views) {
    traced_before = std::min(traced_before, std::max(view.header.seal, view.header.read_mark));
    losses += view.last_loss + view.header.last_loss + view.header.restored_at;
  }
}

bool Origin::leads_to(const Origin& later, TimeRange time) const {
  return losses == later.losses && time.end <= traced_before &&
         std::ranges::equal(cut, later.cut, [](const auto& one, const auto& other) {
           return one.first == other.first && one.second.doubted_in == other.second.doubted_in &&
                  one.second.index <= other.second.index;
         });
}

bool RecentScans::Part::has(TimeRange time) const {
  const auto is_cut_at = [this](Timestamp at) {
    return at == pass.range.begin || at == pass.range.end ||
           (pass.range.contains(at) && pass.cuts(at).begin == at);
  };
  return is_cut_at(time.begin) && is_cut_at(time.end);
}

RecentScans::RecentScans(const Context& context, ScanQueue& queue)
    : context_(context), queue_(queue), charge_(context) {
  tasks_.spawn(keep_running(context_.runtime, [this] { return tend(); }));
}

RecentScans::Set& RecentScans::of(partition::TableId table, PaneSetId set) {
  Set& found = sets_[{table, set}];
  found.used_at = context_.runtime.now();
  return found;
}

std::shared_ptr<const RecentScans::Changes> RecentScans::changes_since(
    const partition::TableDef& table, const Standing& after, const std::shared_ptr<const Origin>& origin,
    std::span<const Snapshot> views, const PaneSet& set) {
  // The sets of one pull mostly ask alike, so the newest come first.
  auto found = std::ranges::find_if(logged_ | std::views::reverse, [&](const Logged& one) {
    return one.table == table.id && (one.origin == origin || *one.origin == *origin) &&
           one.changes->after == after && one.changes->added->dimensions == set.dimensions &&
           one.changes->reach == set.reach && one.changes->added->types.size() == table.schema.size();
  });
  Logged& logged =
      found != logged_.rend()
          ? *found
          : logged_.emplace_back(table.id, origin,
                                 std::make_shared<Changes>(
                                     ChangesSince(table, after, views, set.dimensions, set.reach), after));
  logged.used_at = context_.runtime.now();
  return logged.changes;
}

void RecentScans::start(const PullTerms& terms, std::vector<SharedPart> parts, std::vector<Snapshot> views) {
  if (parts.empty()) return;
  ScanQueue::Order order{terms.table, parts[0]->urgency, terms.is_apart, std::move(views)};
  order.is_for_mergers = true;
  const auto ending = std::make_shared<Ending>(Signal(context_.runtime));
  for (const SharedPart& part : parts) {
    part->ending = ending;
    of(terms.table, part->set->id).parts.push_back(part);
    order.passes.emplace_back(part, &part->pass);
  }
  std::erase_if(running_, [](const Running& running) { return running.task.size() == 0; });
  Running& running = running_.emplace_back(std::move(parts));
  running.task.spawn(run(std::move(order), running.parts));
}

Task<> RecentScans::run(ScanQueue::Order order, std::span<const SharedPart> parts) {
  using enum ScanQueue::Urgency;
  const partition::TableId table = order.table;
  std::shared_ptr<void> working = order.urgency == kFinals ? count_as_job(context_.runtime, parts) : nullptr;
  // A base is falling behind only if it takes longer than its slice lasted, and finals are about to need it.
  const auto watch = [&](TimeRange slice) -> Task<> {
    const auto clock = context_.partitions.clock(table);
    co_await sleep(context_.runtime, slice.end - slice.begin);
    while (clock->reading().marks.seal() + kNeededWithin < slice.begin) co_await clock->changed().wait();
    working = count_as_job(context_.runtime, parts);
  };
  TaskScope watching;
  if (order.urgency == kBases) watching.spawn(watch(parts[0]->pass.range));

  Result<> outcome;
  try {
    co_await cancel_out_rows(table, parts, order.urgency == kHistory ? Priority::kScan : Priority::kPane);
    co_await queue_.read(order);
    for (const SharedPart& part : parts) {
      if (!part->changes) note_corrections(*part->set, order.views, part->pass.panes);
    }
  } catch (const std::exception& thrown) {
    const Error error = as_error(context_.runtime, thrown);
    outcome = std::unexpected(for_caller(error));
  }
  for (const SharedPart& part : parts) {
    Pass& pass = part->pass;
    pass.logged = nullptr;
    part->used_at = context_.runtime.now();
    Set& set = of(table, part->set->id);
    if (pass.is_slow || pass.is_still_slow) set.slow_until = context_.runtime.now() + kSlowFor;
    if (!outcome || pass.is_too_much) {
      std::erase(set.parts, part);
      continue;
    }
    for (const PackedPane& pane : pass.panes | std::views::join)
      part->bytes += kPaneOverheadBytes + pane.cells.size();
    bytes_ += part->bytes;
  }
  charge_.set(bytes_);
  parts[0]->ending->outcome = outcome;
  parts[0]->ending->signal.notify();
}

// Gives the parts their rows.
Task<> RecentScans::cancel_out_rows(partition::TableId table, std::span<const SharedPart> parts,
                                    Priority priority) const {
  for (const SharedPart& first : parts) {
    if (!first->changes || first->pass.logged) continue;
    std::array rows{first->changes->added, first->changes->removed};
    if (!rows[1]->entries.empty() && !first->changes->series) {
      rows = co_await offload(
          context_.runtime, priority,
          [rows, def = context_.router.table(table), bytes = context_.runtime.memory().limit_bytes()] {
            const auto added = std::make_shared<LoggedRows>(*rows[0]);
            const auto removed = std::make_shared<LoggedRows>(*rows[1]);
            cancel_out(*added, *removed, *def, bytes);
            return decltype(rows){added, removed};
          });
    }
    for (const SharedPart& part : parts) {
      if (part->changes != first->changes) continue;
      part->pass.logged = rows[part->is_of_removed ? 1 : 0];
      part->pass.series = first->changes->series;
    }
  }
}

bool RecentScans::is_wanted(const Part& part) const {
  if (part.users > 0) return true;
  const Duration unused = context_.runtime.now() - part.used_at;
  if (!part.is_done()) {
    if (!part.is_apart) return unused <= kKeptFor;
    // Its scan may take any time, so it ends soon once its views have been dropped.
    const auto is_served = [&](const SharedView& view) { return window::bind(view, *part.set) != nullptr; };
    return unused <= kKeptWhenShortFor ||
           (unused <= kKeptFor &&
            std::ranges::any_of(context_.views.of_table(part.set->def.table), is_served));
  }
  if (charge_.is_excessive()) return false;
  const bool is_fetched = part.fetched_by.size() >= part.pass.shard_count;
  if (context_.memory->is_short()) return !is_fetched && unused <= kKeptFor;
  const bool is_base = !part.changes && part.pass.work == SetCost::Work::kScanning;
  if (is_base && !is_fetched) return unused <= kAwaitedFor;
  return unused <= (part.urgency == ScanQueue::Urgency::kBases ? kSliceKeptFor : kKeptFor);
}

void RecentScans::trim() {
  const Instant now = context_.runtime.now();
  for (auto& [key, set] : sets_) {
    std::erase_if(set.parts, [&](const SharedPart& part) {
      if (part->users > 0) set.used_at = now;
      if (is_wanted(*part)) return false;
      part->is_forgotten = part->pass.is_too_much = true;  // A scan then leaves it out.
      if (part->bytes > 0) charge_.set(bytes_ -= part->bytes);
      return true;
    });
  }
  std::erase_if(sets_, [&](const auto& set) {
    return set.second.parts.empty() && now - set.second.used_at > kSetKeptFor;
  });
  std::erase_if(logged_, [&](const Logged& logged) { return now - logged.used_at > kKeptFor; });
  std::erase_if(running_, [](const Running& running) {
    return running.task.size() == 0 || std::ranges::all_of(running.parts, &Part::is_forgotten);
  });
}

Task<> RecentScans::tend() {
  while (true) {
    co_await sleep(context_.runtime, kTendEvery);
    trim();
  }
}

}  // namespace millrace::window
