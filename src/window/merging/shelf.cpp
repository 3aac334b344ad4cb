#include "window/merging/shelf.h"

#include <spdlog/spdlog.h>

namespace millrace::window {
namespace {

// Raise it with any change to PaneSetDef, PaneCopy or a saved aggregate state. It is part of each directory's
// name too, so that other versions are never read, and are removed.
constexpr uint32_t kFormat = 2;
constexpr std::string_view kRoot = "panes";
// A window no longer than this is quick to read again.
constexpr Duration kShortWindowMax = 1min;
constexpr Duration kUnsavedSpanMax = 30s;

std::string prefix_of(FamilyId family) { return fmt::format("{}/{}-{:016x}-", kRoot, kFormat, family); }

std::vector<std::string> paths_in(Disk& disk, const std::string& directory) {
  std::vector<std::string> paths = disk.list(directory);
  for (std::string& path : paths) path = fmt::format("{}/{}", directory, path);
  return paths;
}

template <class T>
std::optional<T> read(Disk& disk, const std::string& path) {
  try {
    if (const std::optional<Bytes> bytes = read_document(disk, path, kFormat)) return from_bytes<T>(*bytes);
  } catch (const Error& error) {
    spdlog::warn("cached panes will be computed again: {}", error.message());
  }
  return {};
}

// Each file is written from a window's edge on, and so replaces the end of the one before.
bool append(PaneCopy& all, PaneCopy more) {
  const Timestamp seam = more.range.begin;
  const auto is_across = [seam](const PackedPane& pane) {
    return pane.range.begin < seam && seam < pane.range.end;
  };
  if (more.restated != all.restated || seam > all.range.end || std::ranges::any_of(all.panes, is_across))
    return false;
  while (!all.panes.empty() && all.panes.back().range.begin >= seam) all.panes.pop_back();
  std::ranges::move(more.panes, std::back_inserter(all.panes));
  all.range.end = more.range.end;
  return true;
}

}  // namespace

Shelf::Shelf(Disk& disk, FamilyId family, SharedPaneSet set)
    : disk_(&disk), set_(std::move(set)), directory_(fmt::format("{}{:016x}", prefix_of(family), set_->id)) {}

std::vector<SharedPaneSet> Shelf::sets_of(Disk& disk, FamilyId family) {
  std::vector<SharedPaneSet> sets;
  for (const std::string& directory : paths_in(disk, std::string(kRoot))) {
    if (!directory.starts_with(prefix_of(family))) continue;
    if (std::optional<PaneSetDef> def = read<PaneSetDef>(disk, directory + "/set"))
      sets.push_back(std::make_shared<PaneSet>(std::move(*def)));
  }
  return sets;
}

void Shelf::remove_all_but(Disk& disk, const std::set<std::string>& directories) {
  for (const std::string& directory : paths_in(disk, std::string(kRoot))) {
    if (!directories.contains(directory)) disk.remove(directory);
  }
}

// Names sort as their times do.
std::string Shelf::path_of(Timestamp begin) const {
  return fmt::format("{}/{:016x}.panes", directory_,
                     static_cast<uint64_t>(micros(begin)) ^ uint64_t{1} << 63);
}

std::vector<std::string> Shelf::pane_files() const {
  std::vector<std::string> paths = paths_in(*disk_, directory_);
  std::erase_if(paths, [](const std::string& path) { return !path.ends_with(".panes"); });
  return paths;
}

bool Shelf::is_due(const Holding& holding, ShelfMark saved) const {
  if (std::ranges::all_of(set_->def.windows,
                          [](const WindowSpec& spec) { return spec.size <= kShortWindowMax; }))
    return false;
  if (holding.sealed.end == kBeginningOfTime) return false;
  if (holding.restated != saved.restated) return true;
  const bool has_new_records = !holding.panes->within({saved.through, holding.sealed.end}).empty() ||
                               holding.panes->across(saved.through);
  return has_new_records && holding.sealed.end >= saved.through + kUnsavedSpanMax;
}

void Shelf::save(const Holding& holding, ShelfMark saved) const {
  const bool is_first = saved.through == kBeginningOfTime;
  PaneCopy copy = copy_panes(
      holding, is_first ? kBeginningOfTime - 1us : set_->between_edges(saved.through).begin, saved.restated);
  if (!copy.continues || !disk_->exists(directory_)) {
    disk_->remove(directory_);
    disk_->make_directory(directory_);
    write_document(*disk_, directory_ + "/set", kFormat, set_->encoded.view());
  }
  const std::vector<std::string> files = pane_files();
  const std::string needed = path_of(held_from(*set_, holding.sealed.end));
  for (size_t i = 0; i < files.size(); ++i) {
    const bool is_passed =
        i + 1 < files.size() && files[i + 1] <= std::min(needed, path_of(copy.range.begin));
    if (is_passed || files[i] > path_of(copy.range.begin)) disk_->remove(files[i]);
  }
  while (true) {
    write_document(*disk_, path_of(copy.range.begin), kFormat, to_bytes(copy).view());
    if (!copy.has_more) return;
    copy = copy_panes(holding, copy.range.end, holding.restated);
  }
}

std::optional<PaneCopy> Shelf::load() const {
  std::optional<PaneCopy> all;
  for (const std::string& path : pane_files()) {
    std::optional<PaneCopy> copy = read<PaneCopy>(*disk_, path);
    if (!copy || (all && !append(*all, std::move(*copy)))) break;
    if (!all) all = std::move(copy);
  }
  if (!all || all->range.begin > set_->needed_from(all->range.end)) return {};
  all->continues = all->has_more = false;
  return all;
}

}  // namespace millrace::window
