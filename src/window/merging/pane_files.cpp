#include "window/merging/pane_files.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"

namespace millrace::window {
namespace {

constexpr std::string_view kRoot = "panes";
// A window no longer than this is quick to read again.
constexpr Duration kShortWindowMax = 1min;
constexpr Duration kUnsavedSpanMax = 30s;
constexpr size_t kFileBytes = size_t{16} << 20;
// A save leaves the one, and the cache goes below the other, before writes would be held back.
constexpr uint64_t kFreeBytesToSave = 1 << 30;
constexpr uint64_t kFreeBytesToKeep = 512 << 20;

std::vector<std::string> paths_in(Disk& disk, const std::string& directory) {
  std::vector<std::string> paths = disk.list(directory);
  for (std::string& path : paths) path = fmt::format("{}/{}", directory, path);
  return paths;
}

std::optional<PaneCopy> read(Disk& disk, const std::string& path) {
  try {
    if (const std::optional<Bytes> bytes = read_document(disk, path, kPaneFormat))
      return from_bytes<PaneCopy>(*bytes);
  } catch (const Error& error) {
    spdlog::warn("cached panes will be computed again: {}", error.message());
  }
  return {};
}

}  // namespace

// The format is part of the name, so that other versions are never read, and are removed.
PaneFiles::PaneFiles(Disk& disk, Shard shard, SharedPaneSet set)
    : disk_(&disk),
      set_(std::move(set)),
      directory_(fmt::format("{}/{}-{:016x}-{}-of-{}", kRoot, kPaneFormat, std::to_underlying(set_->id),
                             shard.index, shard.count)) {}

void PaneFiles::remove_all_but(Disk& disk, const std::set<std::string>& directories) {
  for (const std::string& directory : paths_in(disk, std::string(kRoot))) {
    if (!directories.contains(directory)) disk.remove(directory);
  }
}

void PaneFiles::remove_all_if_short_of_room(Disk& disk) {
  if (disk.free_bytes() < kFreeBytesToKeep) remove_all_but(disk, {});
}

// Names sort as their times do.
std::string PaneFiles::path_of(Timestamp begin) const {
  return fmt::format("{}/{:016x}.panes", directory_,
                     static_cast<uint64_t>(micros(begin)) ^ uint64_t{1} << 63);
}

std::vector<std::string> PaneFiles::pane_files() const {
  std::vector<std::string> paths = paths_in(*disk_, directory_);
  std::erase_if(paths, [](const std::string& path) { return !path.ends_with(".panes"); });
  return paths;
}

bool PaneFiles::is_due(const SealedPanes& sealed_set, Reach saved) const {
  const Reach reach = sealed_set.reach();
  const auto is_short = [](const WindowSpec& spec) { return spec.size <= kShortWindowMax; };
  if (std::ranges::all_of(set_->def.windows, is_short) || reach.through == kBeginningOfTime) return false;
  if (reach.restated != saved.restated) return true;
  return reach.through >= saved.through + kUnsavedSpanMax && !sealed_set.copy_after(saved, 0).panes.empty();
}

// Each save starts at a window's edge, because no pane crosses one however they have been joined since.
void PaneFiles::save(const SealedPanes& sealed_set, Reach saved) const {
  if (saved.through != kBeginningOfTime) saved.through = set_->between_edges(saved.through).begin;
  PaneCopy copy = sealed_set.copy_after(saved, kFileBytes);
  if (copy.range.begin <= copy.whole_from || !disk_->exists(directory_)) {
    disk_->remove(directory_);
    disk_->make_directory(directory_);
    copy = sealed_set.copy_after({}, kFileBytes);
  }
  const std::vector<std::string> files = pane_files();
  const std::string first = path_of(copy.range.begin);
  for (size_t i = 0; i < files.size(); ++i) {
    const bool is_passed = i + 1 < files.size() && files[i + 1] <= path_of(copy.whole_from);
    if (is_passed || files[i] > first) disk_->remove(files[i]);
  }
  while (true) {
    const Bytes bytes = to_bytes(copy);
    require_room(*disk_, bytes.size(), kFreeBytesToSave);
    write_document(*disk_, path_of(copy.range.begin), kPaneFormat, bytes.view());
    if (copy.range.end == sealed_set.reach().through) return;
    copy = sealed_set.copy_after({copy.restated, copy.range.end, copy.thinned_before}, kFileBytes);
  }
}

std::optional<SealedPanes> PaneFiles::load() const {
  std::optional<SealedPanes> sealed_set;
  for (const std::string& path : pane_files()) {
    std::optional<PaneCopy> copy = read(*disk_, path);
    if (!copy || (sealed_set && copy->restated != sealed_set->reach().restated)) break;
    const Timestamp end = copy->range.end;
    if (!sealed_set) copy->whole_from = copy->range.begin;
    (sealed_set ? *sealed_set : sealed_set.emplace(set_)).absorb(std::move(*copy));
    if (sealed_set->reach().through != end) break;
  }
  if (!sealed_set) return {};
  const TimeRange sealed = sealed_set->copy_after({}, 0).range;
  return sealed.begin > set_->needed_from(sealed_set->reach().through) ? std::nullopt : sealed_set;
}

}  // namespace millrace::window
