#include "window/read/unsaved_changes.h"

namespace millrace::window {
namespace {

// The patch is of the view that shows its states.
SharedWindowVersion with_patch(const WindowVersion& saved, const SavedLayout& layout, Batch patch) {
  patch.columns.resize(layout.types().size());
  if (saved.saved) {
    SavedPages pages = *saved.saved;
    if (pages.patch) pages.patch = layout.newest(std::array{*pages.patch, patch});
    return as_window_version(std::move(pages));
  }
  const Batch rows = layout.patched(layout.rows_of(saved.result), patch, 0, patch.rows);
  return std::make_shared<WindowVersion>(layout.result_of(slice_of(saved.result, 0, 0), rows), saved.basis);
}

}  // namespace

void UnsavedChanges::forget() {
  patched_ = {};
  patches_.clear();
  charge_.set(0);
}

Task<> UnsavedChanges::find(TimeRange ends, partition::ClockState marks, ReadDemands of_source) {
  const partition::RollupMark& rollup = *marks.rollups.of_view(view_->def->plan_id());
  const SharedView shown = showing_states(view_, *context_.router.table(view_->table()));
  tried_.add_windows(ends, view_->windows);
  forget();
  CollectedChanges changes(context_, shown, rollup.saved.restated, of_source.pin);
  Patcher patcher(context_, shown, rollup.saved_in, changes, marks, std::move(of_source), 0);
  EndSet known;
  known.add_windows(ends, view_->windows);
  size_t bytes = 0;
  try {
    co_await changes.collect_all(ends, marks);
    known = known.without(changes.unknown());
    for (TimeRange rest : known.ranges()) {
      while (!is_empty(rest)) {
        Patcher::Stretch stretch = co_await patcher.patch_some(rest);
        for (Patch& patch : stretch.patches) {
          charge_.set(bytes += patch.rows.memory_bytes());
          const Timestamp end = patch.window.record.window_end;
          patches_.emplace(end, std::move(patch));
        }
        rest = stretch.rest;
        if (charge_.is_excessive()) co_return forget();
      }
    }
  } catch (const Error& error) {
    // Whoever computes those windows finds out whether the read can go on.
    if (error.is(sqlstate::kUnavailable)) co_return forget();
    throw;
  }
  patched_ = known.without(patcher.to_compute());
  context_.runtime.metrics()["window_patched_reads_total"] += std::ssize(patches_);
}

Task<std::vector<SharedWindowVersion>> UnsavedChanges::load(SavedReader& reader, partition::TableId saved_in,
                                                            std::vector<SavedWindow> windows,
                                                            GroupTerms groups) {
  std::map<size_t, Batch> by_place;
  for (size_t place = 0; place < windows.size(); ++place) {
    const auto patch = patches_.find(windows[place].record.window_end);
    if (patch == patches_.end()) continue;
    windows[place] = patch->second.window;  // The saver may have given it a newer head since.
    if (patch->second.rows.rows > 0) by_place[place] = patch->second.rows;
  }
  std::vector<SharedWindowVersion> loaded =
      co_await reader.load(saved_in, std::move(windows), std::move(groups));
  if (by_place.empty() || loaded.empty()) co_return loaded;
  co_return co_await offload(
      context_.runtime, Priority::kScan,
      [view = view_, loaded = std::move(loaded), by_place = std::move(by_place)]() mutable {
        const SavedLayout layout(view->plan);
        for (auto& [place, patch] : by_place)
          loaded[place] = with_patch(*loaded[place], layout, std::move(patch));
        return std::move(loaded);
      });
}

}  // namespace millrace::window
