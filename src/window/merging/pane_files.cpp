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

std::string name_of(uint64_t file) { return fmt::format("{:016x}.panes", file); }

std::vector<std::string> paths_in(Disk& disk, const std::string& directory) {
  std::vector<std::string> paths = disk.list(directory);
  for (std::string& path : paths) path = fmt::format("{}/{}", directory, path);
  return paths;
}

}  // namespace

// Adds sections to new files.
class PaneFiles::Writer {
 public:
  explicit Writer(PaneFiles& files) : files_(files) {}

  Section add(const PaneCopy& copy) {
    if (bytes_.size() >= kFileBytes) flush();
    Manifest& manifest = files_.manifest_;
    if (bytes_.empty()) ++manifest.last_file;
    manifest.pane_bytes[manifest.last_file] += copy.bytes();
    const Bytes encoded = to_bytes(copy.panes);
    Section section{manifest.last_file, bytes_.size(), encoded.size(), checksum(encoded.view())};
    for (const PackedPane& pane : copy.panes) section.ids.push_back(pane.id);
    bytes_.append(encoded.view());
    return section;
  }

  // The file's name becomes durable with the manifest's.
  void flush() {
    if (bytes_.empty()) return;
    Disk& disk = *files_.disk_;
    require_room(disk, bytes_.size(), kFreeBytesToSave);
    const std::string path = files_.path_of(name_of(files_.manifest_.last_file));
    disk.remove(path);
    const std::shared_ptr<File> file = disk.open(path, OpenMode::kWrite);
    file->write(0, std::exchange(bytes_, {}).view());
    file->sync();
  }

 private:
  PaneFiles& files_;
  Buffer bytes_;
};

// The format is part of the name, so that other versions are never read, and are removed.
std::string PaneFiles::directory_of(partition::TableId table, Shard shard) {
  return fmt::format("{}/{}-{}-{}-of-{}", kRoot, kPaneFormat, table, shard.index, shard.count);
}

PaneFiles::PaneFiles(Disk& disk, std::string directory) : disk_(&disk), directory_(std::move(directory)) {
  try {
    if (const std::optional<Bytes> bytes = read_document(disk, path_of(kManifest), kPaneFormat))
      manifest_ = bytes->view().starts_with(kLayoutMark) ? from_stored<Manifest>(*bytes)
                                                         : from_bytes<Manifest>(*bytes);
  } catch (const Error& error) {
    spdlog::warn("cached panes will be computed again: {}", error.message());
  }
}

void PaneFiles::remove_all_but(Disk& disk, const std::set<std::string>& directories) {
  for (const std::string& directory : paths_in(disk, std::string(kRoot))) {
    if (!directories.contains(directory)) disk.remove(directory);
  }
}

void PaneFiles::remove_all_if_short_of_room(Disk& disk) {
  if (disk.free_bytes() < kFreeBytesToKeep) remove_all_but(disk, {});
}

std::string PaneFiles::path_of(std::string_view name) const { return fmt::format("{}/{}", directory_, name); }

bool PaneFiles::suits(const SealedPanes& sealed_set) {
  const auto is_long = [](const WindowSpec& spec) { return spec.size > kShortWindowMax; };
  return std::ranges::any_of(sealed_set.set()->def.windows, is_long) &&
         sealed_set.reach().through != kBeginningOfTime;
}

bool PaneFiles::is_due(const SealedPanes& sealed_set, Reach saved) {
  const Reach reach = sealed_set.reach();
  if (reach.restated != saved.restated) return true;
  return reach.through >= saved.through + kUnsavedSpanMax &&
         std::ranges::any_of(sealed_set.panes(),
                             [&](const PackedPane& pane) { return pane.range.end > saved.through; });
}

std::optional<Reach> PaneFiles::reach_of(PaneSetId set) const {
  const auto found = manifest_.sets.find(set);
  return found == manifest_.sets.end() ? std::nullopt : std::optional(found->second.state.reach());
}

bool PaneFiles::has_time_before(PaneSetId set, Timestamp time) const {
  const auto found = manifest_.sets.find(set);
  return found != manifest_.sets.end() && !found->second.sections.empty() &&
         found->second.state.range.begin < time;
}

// The sections that `sets` still use, in those of the files `names` that are at least half in use.
PaneFiles::Manifest PaneFiles::worth_keeping(std::span<const SealedPanes> sets,
                                             const std::set<PaneSetId>& damaged,
                                             std::span<const std::string> names) const {
  Manifest kept{.last_file = manifest_.last_file};
  std::map<uint64_t, uint64_t> used_bytes;
  for (const SealedPanes& sealed_set : sets) {
    const PaneSetId id = sealed_set.key();
    Set& set = kept.sets[id] = {sealed_set.state()};
    if (manifest_.sets.contains(id) && !damaged.contains(id)) set.sections = manifest_.sets.at(id).sections;
    for (Section& section : set.sections) {
      std::erase_if(section.ids, [&, panes = sealed_set.panes()](PaneId pane_id) {
        const auto pane = std::ranges::lower_bound(panes, pane_id, {}, &PackedPane::id);
        if (pane == panes.end() || pane->id != pane_id) return true;
        used_bytes[section.file] += pane->memory_bytes();
        return false;
      });
    }
  }
  for (const auto& [file, bytes] : manifest_.pane_bytes) {
    if (2 * used_bytes[file] >= bytes && std::ranges::binary_search(names, name_of(file)))
      kept.pane_bytes[file] = bytes;
  }
  for (auto& [id, set] : kept.sets) {
    std::erase_if(set.sections, [&](const Section& section) {
      return section.ids.empty() || !kept.pane_bytes.contains(section.file);
    });
  }
  return kept;
}

// The old manifest stays true until the new one replaces it.
PaneFiles PaneFiles::save(std::span<const SealedPanes> sets, const std::set<PaneSetId>& damaged) const {
  disk_->make_directory(directory_);
  const std::vector<std::string> names = disk_->list(directory_);
  PaneFiles next = *this;
  next.manifest_ = worth_keeping(sets, damaged, names);
  Writer writer(next);
  for (const SealedPanes& sealed_set : sets) {
    std::vector<Section>& sections = next.manifest_.sets.at(sealed_set.key()).sections;
    std::vector<PaneId> saved;
    for (const Section& section : sections) std::ranges::copy(section.ids, std::back_inserter(saved));
    while (saved.size() < sealed_set.panes().size()) {
      std::ranges::sort(saved);
      sections.push_back(writer.add(sealed_set.copy_without(saved, kFileBytes / 4)));
      std::ranges::copy(sections.back().ids, std::back_inserter(saved));
    }
  }
  writer.flush();
  Bytes manifest = to_stored(next.manifest_);
  // Earlier releases read only a manifest that names no layout. Layouts 6 to 8 have the same fields for it.
  if (const Reader in = stored_reader(manifest); in.layout() < 9) manifest = Reader(in).bytes(in.remaining());
  require_room(*disk_, manifest.size(), kFreeBytesToSave);
  write_document(*disk_, path_of(kManifest), kPaneFormat, manifest.view());

  std::set<std::string> used{std::string(kManifest)};
  for (const auto& [file, bytes] : next.manifest_.pane_bytes) used.insert(name_of(file));
  for (const std::string& name : names) {
    if (!used.contains(name)) disk_->remove(path_of(name));
  }
  return next;
}

PaneFiles PaneFiles::remove() const {
  if (disk_->exists(directory_)) {
    disk_->remove(directory_);
    disk_->sync_directory(std::string(kRoot));
  }
  return {*disk_, directory_};
}

std::optional<PaneCopy> PaneFiles::load(PaneSetId set) const {
  const auto found = manifest_.sets.find(set);
  if (found == manifest_.sets.end()) return {};
  PaneCopy copy{found->second.state};
  for (const Section& section : found->second.sections) {
    const std::string path = path_of(name_of(section.file));
    if (!disk_->exists(path)) return {};
    const Bytes bytes = disk_->open(path, OpenMode::kRead)->read(section.offset, section.size);
    if (bytes.size() != section.size || checksum(bytes.view()) != section.checksum) {
      spdlog::warn("cached panes will be computed again: file {} fails its checksum", path);
      return {};
    }
    copy.ids.insert(copy.ids.end(), section.ids.begin(), section.ids.end());
    for (PackedPane& pane : from_bytes<std::vector<PackedPane>>(bytes)) {
      if (!std::ranges::binary_search(section.ids, pane.id)) continue;
      pane.cells = Bytes::copy_of(pane.cells.view());  // Or it would pin the panes that are out of use.
      copy.panes.push_back(std::move(pane));
    }
  }
  std::ranges::sort(copy.ids);
  return copy.panes.size() == copy.ids.size() ? std::optional(std::move(copy)) : std::nullopt;
}

}  // namespace millrace::window
