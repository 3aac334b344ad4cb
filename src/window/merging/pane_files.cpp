#include "window/merging/pane_files.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"

namespace millrace::window {
namespace {

constexpr std::string_view kRoot = "panes";
constexpr std::string_view kManifest = "manifest";
// A window no longer than this is quick to read again.
constexpr Duration kShortWindowMax = 1min;
constexpr Duration kUnsavedSpanMax = 30s;
constexpr size_t kFileBytes = size_t{16} << 20;
// A save leaves the one, and the cache goes below the other, before writes would be held back.
constexpr uint64_t kFreeBytesToSave = 1 << 30;
constexpr uint64_t kFreeBytesToKeep = 512 << 20;

struct Manifest {
  struct File {
    uint64_t number = 0;
    uint64_t bytes = 0;       // Of all its panes.
    std::vector<PaneId> ids;  // Of those that are still in use, in order.
  };

  SealedState state;
  std::vector<File> files;
  uint64_t last_number = 0;
};

std::string name_of(const Manifest::File& file) { return fmt::format("{:016x}.panes", file.number); }

std::vector<std::string> paths_in(Disk& disk, const std::string& directory) {
  std::vector<std::string> paths = disk.list(directory);
  for (std::string& path : paths) path = fmt::format("{}/{}", directory, path);
  return paths;
}

template <class T>
std::optional<T> read(Disk& disk, const std::string& path) {
  try {
    if (const std::optional<Bytes> bytes = read_document(disk, path, kPaneFormat))
      return from_bytes<T>(*bytes);
  } catch (const Error& error) {
    spdlog::warn("cached panes will be computed again: {}", error.message());
  }
  return {};
}

void write(Disk& disk, const std::string& path, const Bytes& bytes) {
  require_room(disk, bytes.size(), kFreeBytesToSave);
  write_document(disk, path, kPaneFormat, bytes.view());
}

// Leaves it the ids that are among `panes`. False if those are less than half of the file.
bool is_worth_keeping(Manifest::File& file, std::span<const PackedPane> panes) {
  size_t bytes = 0;
  std::erase_if(file.ids, [&](PaneId id) {
    const auto pane = std::ranges::lower_bound(panes, id, {}, &PackedPane::id);
    if (pane == panes.end() || pane->id != id) return true;
    bytes += pane->memory_bytes();
    return false;
  });
  return 2 * bytes >= file.bytes;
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

std::string PaneFiles::path_of(std::string_view name) const { return fmt::format("{}/{}", directory_, name); }

bool PaneFiles::is_due(const SealedPanes& sealed_set, Reach saved) const {
  const Reach reach = sealed_set.reach();
  const auto is_short = [](const WindowSpec& spec) { return spec.size <= kShortWindowMax; };
  if (std::ranges::all_of(set_->def.windows, is_short) || reach.through == kBeginningOfTime) return false;
  if (reach.restated != saved.restated) return true;
  return reach.through >= saved.through + kUnsavedSpanMax &&
         std::ranges::any_of(sealed_set.panes(),
                             [&](const PackedPane& pane) { return pane.range.end > saved.through; });
}

// The old manifest stays true until the new one replaces it.
void PaneFiles::save(const SealedPanes& sealed_set) const {
  disk_->make_directory(directory_);
  const std::vector<std::string> names = disk_->list(directory_);
  Manifest manifest = read<Manifest>(*disk_, path_of(kManifest)).value_or(Manifest());
  manifest.state = sealed_set.state();
  std::vector<PaneId> saved;
  for (Manifest::File& file : std::exchange(manifest.files, {})) {
    if (!std::ranges::binary_search(names, name_of(file)) || !is_worth_keeping(file, sealed_set.panes()))
      continue;
    saved.insert(saved.end(), file.ids.begin(), file.ids.end());
    manifest.files.push_back(std::move(file));
  }
  while (saved.size() < sealed_set.panes().size()) {
    std::ranges::sort(saved);
    const PaneCopy copy = sealed_set.copy_without(saved, kFileBytes);
    Manifest::File& file = manifest.files.emplace_back(++manifest.last_number, copy.bytes());
    for (const PackedPane& pane : copy.panes) saved.push_back(file.ids.emplace_back(pane.id));
    write(*disk_, path_of(name_of(file)), to_bytes(copy.panes));
  }
  write(*disk_, path_of(kManifest), to_bytes(manifest));

  std::set<std::string> used{std::string(kManifest)};
  for (const Manifest::File& file : manifest.files) used.insert(name_of(file));
  for (const std::string& name : names) {
    if (!used.contains(name)) disk_->remove(path_of(name));
  }
}

void PaneFiles::remove() const {
  if (!disk_->exists(directory_)) return;
  disk_->remove(directory_);
  disk_->sync_directory(std::string(kRoot));
}

std::optional<PaneCopy> PaneFiles::load() const {
  const std::optional<Manifest> manifest = read<Manifest>(*disk_, path_of(kManifest));
  if (!manifest) return {};
  PaneCopy copy{manifest->state};
  for (const Manifest::File& file : manifest->files) {
    copy.ids.insert(copy.ids.end(), file.ids.begin(), file.ids.end());
    for (PackedPane& pane :
         read<std::vector<PackedPane>>(*disk_, path_of(name_of(file))).value_or(std::vector<PackedPane>())) {
      if (!std::ranges::binary_search(file.ids, pane.id)) continue;
      pane.cells = Bytes::copy_of(pane.cells.view());  // Or it would pin the panes that are out of use.
      copy.panes.push_back(std::move(pane));
    }
  }
  std::ranges::sort(copy.ids);
  if (copy.panes.size() == copy.ids.size()) return copy;
  disk_->remove(directory_);  // Or the next save would count on the file that is damaged.
  return {};
}

}  // namespace millrace::window
