#include "window/source/mending.h"

#include "window/panes/removal.h"

namespace millrace::window {
namespace {

// The panes of a stretch of time that no other pane overlaps.
struct Stretch {
  TimeRange range;
  std::vector<SplitPane> had;
  std::vector<SplitPane> removed;
  std::vector<SplitPane> added;
  bool is_unknown = false;
};

constexpr std::array kKinds = {&Stretch::had, &Stretch::removed, &Stretch::added};

std::vector<Stretch> divided(const Stretch& all, const TimeRanges& unknown) {
  std::vector<Stretch> pieces;
  pieces.reserve(unknown.list.size() + all.had.size() + all.removed.size() + all.added.size());
  for (const TimeRange range : unknown.list) pieces.push_back({.range = range, .is_unknown = true});
  for (const auto kind : kKinds) {
    for (const SplitPane& pane : all.*kind) (pieces.emplace_back(pane[0].range).*kind).push_back(pane);
  }
  std::ranges::sort(pieces, {}, &Stretch::range);
  std::vector<Stretch> stretches;
  for (Stretch& piece : pieces) {
    if (stretches.empty() || stretches.back().range.end <= piece.range.begin)
      stretches.push_back({piece.range});
    Stretch& last = stretches.back();
    last.range = hull(last.range, piece.range);
    last.is_unknown |= piece.is_unknown;
    for (const auto kind : kKinds) std::ranges::move(piece.*kind, std::back_inserter(last.*kind));
  }
  return stretches;
}

std::vector<PackedPane> shard_of(std::span<const SplitPane> panes, size_t shard) {
  std::vector<PackedPane> some;
  some.reserve(panes.size());
  for (const SplitPane& pane : panes) some.push_back(pane[shard]);
  return some;
}

// Nothing if it must be read again.
std::optional<std::vector<SplitPane>> mended(const SharedPaneSet& set, Stretch stretch) {
  if (stretch.is_unknown) return std::nullopt;
  if (stretch.removed.empty()) {
    std::ranges::move(stretch.added, std::back_inserter(stretch.had));
    return std::move(stretch.had);
  }
  SplitPane whole;
  for (size_t shard = 0; shard < stretch.removed[0].size(); ++shard) {
    PaneStore store(set);
    store.add(shard_of(stretch.had, shard));
    const StretchPanes panes{.stored = stretch.range, .deltas = shard_of(stretch.added, shard)};
    const std::optional<Removal> removal =
        plan_removal(store, *store.snapshot(), stretch.range, shard_of(stretch.removed, shard), panes);
    if (!removal || removal->lost.rows > 0) return std::nullopt;
    store.patch(panes.deltas);
    store.remove({&*removal, 1});
    store.compact(stretch.range, {.in_any_order = true});
    const SharedPanes left = store.snapshot();
    invariant(left->list.size() == 1, "panes that overlap have no edge between them");
    whole.push_back(std::move(left->packed(left->list).front()));
  }
  return std::vector(whole[0].records > 0 ? 1 : 0, whole);
}

struct Outcome {
  std::vector<SplitPane> panes;
  TimeRanges to_read;
};

Outcome mended(const SharedPaneSet& set, const Stretch& all, const TimeRanges& unknown) {
  Outcome outcome;
  for (Stretch& stretch : divided(all, unknown)) {
    const TimeRange range = stretch.range;
    if (auto panes = mended(set, std::move(stretch))) {
      std::ranges::move(*panes, std::back_inserter(outcome.panes));
    } else {
      outcome.to_read.add(range);
    }
  }
  // As if they had just been read. See note_corrections().
  for (PackedPane& shard : std::views::join(outcome.panes)) shard.changes = 0;
  return outcome;
}

// For some of the pass's time, from the start of each log.
Pass part_of(const Pass& pass, TimeRange range) {
  const auto cuts = [range, within = pass.cuts](Timestamp time) {
    return intersection(within(time), around(time, range));
  };
  Pass part{pass.compiled_set, range, pass.after, cuts, pass.shard_count};
  for (auto& [partition, position] : part.after) position = 0;
  part.is_unprivileged = pass.is_unprivileged;
  part.cost = pass.cost;
  return part;
}

std::vector<SplitPane> take_panes(Pass& part, Pass& whole) {
  whole.is_too_much |= part.is_too_much;
  whole.is_slow |= part.is_slow;
  return std::move(part.panes);
}

// Mends sets that agree on their positions and their changed time, and so share all scans.
class Mender {
 public:
  Mender(const Context& context, std::span<Mending> mendings, Priority priority, Growth& growth)
      : context_(context), priority_(priority), growth_(growth) {
    for (Mending& mending : mendings) jobs_.push_back({std::move(mending)});
  }

  Task<> mend(std::span<const partition::Snapshot> views, const RunPasses& run) {
    co_await find_difference(views);
    std::vector<Pass*> passes;
    for (Job& job : jobs_) {
      for (Pass* pass : {&job.removed, &job.added}) {
        if (!pass->logged->entries.empty()) passes.push_back(pass);
      }
    }
    co_await run(std::exchange(passes, {}));

    std::vector<Task<>> tasks;
    tasks.reserve(jobs_.size());
    for (Job& job : jobs_) tasks.push_back(apply_difference(job));
    co_await when_all(context_.runtime, std::move(tasks));

    for (Job& job : jobs_) {
      ++context_.runtime.metrics()[job.read_again.empty() ? "window_panes_mended_total"
                                                          : "window_panes_read_again_total"];
      for (Pass& pass : job.read_again) passes.push_back(&pass);
    }
    co_await run(std::move(passes));
    for (Job& job : jobs_) {
      Pass& whole = *job.mending.pass;
      for (Pass& pass : job.read_again)
        std::ranges::move(take_panes(pass, whole), std::back_inserter(whole.panes));
    }
  }

 private:
  struct Job {
    Mending mending;
    Pass removed;
    Pass added;
    std::vector<Pass> read_again;
  };

  Task<> find_difference(std::span<const partition::Snapshot> views) {
    const Mending& first = jobs_.front().mending;
    Compared compared{context_.router.table(first.set->def.table), first.changed};
    for (const Job& job : jobs_) {
      const CompiledPaneSet& set = *job.mending.pass->compiled_set;
      for (const uint32_t input : set.columns | std::views::filter(is_stored_input))
        compared.columns.insert(column_of_input(input));
      for (const auto& [input, attribute] : set.attributes)
        expr::add_columns_used(*attribute, compared.columns);
      compared.dimensions.insert(job.mending.set->dimensions.begin(), job.mending.set->dimensions.end());
    }
    const auto removed = std::make_shared<LoggedRows>(LoggedRows{.types = types_of(compared.table->schema)});
    const auto added = std::make_shared<LoggedRows>(*removed);
    const auto compare = [&](Contents earlier, Contents later) -> Task<> {
      Difference found = co_await offload(context_.runtime, priority_, [earlier, later, compared] {
        return difference_between(earlier, later, compared);
      });
      std::ranges::move(found.removed, std::back_inserter(removed->entries));
      std::ranges::move(found.added, std::back_inserter(added->entries));
      unknown_.add(found.unknown);
    };
    std::vector<Task<>> tasks;
    for (const auto& [partition, earlier] : *first.earlier) {
      const partition::Snapshot& view = view_of(views, partition);
      if (!has_only_gained(view, earlier.position, first.changed, !compared.dimensions.empty()))
        tasks.push_back(compare(earlier, Contents::of(view)));
    }
    co_await when_all(context_.runtime, std::move(tasks));

    for (Job& job : jobs_) {
      job.removed = job.added = part_of(*job.mending.pass, first.changed);
      job.removed.logged = removed;
      job.removed.is_of_removed = true;
      job.added.logged = added;
    }
  }

  Task<> apply_difference(Job& job) {
    Pass& whole = *job.mending.pass;
    Stretch all{whole.range, std::move(job.mending.panes), take_panes(job.removed, whole),
                take_panes(job.added, whole)};
    if (whole.is_too_much) co_return;
    std::ranges::move(whole.panes, std::back_inserter(all.had));
    size_t bytes = 0;
    for (const SplitPane& pane : all.had) bytes += bytes_to_unpack({job.mending.set}, pane);
    // A scan stays within the memory that there is.
    const TimeRanges unknown =
        context_.memory->has_room_for(bytes) ? unknown_ : TimeRanges{{job.mending.changed}};
    const std::shared_ptr<void> room = co_await growth_.reserve(bytes, true);
    Outcome outcome =
        co_await offload(context_.runtime, priority_,
                         [set = job.mending.set, all = std::move(all), unknown, cost = whole.cost] {
                           const CostTimer timer(cost.get(), SetCost::Work::kScanning);
                           return mended(set, all, unknown);
                         });
    whole.panes = std::move(outcome.panes);
    for (const TimeRange range : outcome.to_read.list) job.read_again.push_back(part_of(whole, range));
  }

  const Context& context_;
  Priority priority_;
  Growth& growth_;
  std::vector<Job> jobs_;
  TimeRanges unknown_;
};

}  // namespace

Task<> mend(const Context& context, std::vector<Mending> mendings, std::span<const partition::Snapshot> views,
            Priority priority, Growth& growth, RunPasses run) {
  std::map<std::pair<Positions, TimeRange>, std::vector<Mending>> alike;
  for (Mending& mending : mendings) {
    if (!mending.pass->is_too_much)
      alike[{mending.pass->after, mending.changed}].push_back(std::move(mending));
  }
  std::list<Mender> menders;
  std::vector<Task<>> tasks;
  tasks.reserve(alike.size());
  for (auto& [traits, some] : alike)
    tasks.push_back(menders.emplace_back(context, some, priority, growth).mend(views, run));
  co_await when_all(context.runtime, std::move(tasks));
}

}  // namespace millrace::window
