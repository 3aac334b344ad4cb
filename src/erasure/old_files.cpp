#include "erasure/old_files.h"

#include "consensus/snapshots.h"
#include "partition/host/hosted_table.h"

namespace millrace::erasure {

using partition::TableId;

std::vector<std::string> list_trees(Disk& disk, const std::set<TableId>& tables) {
  std::vector<std::string> directories;
  for (const TableId table : tables) {
    const std::string parent = partition::directory_of(table);
    for (const std::string& tree : disk.list(parent)) {
      if (std::isdigit(tree.front()) != 0) directories.push_back(fmt::format("{}/{}", parent, tree));
    }
  }
  return directories;
}

std::set<std::string> list_components(Disk& disk, const std::set<TableId>& tables) {
  std::set<std::string> paths;
  const auto add = [&](std::string_view directory, const auto& is_wanted) {
    for (const std::string& name : disk.list(std::string(directory))) {
      if (is_wanted(name)) paths.insert(fmt::format("{}/{}", directory, name));
    }
  };
  for (const TableId table : tables) {
    add(consensus::Snapshots::kStagingDirectory,
        [prefix = fmt::format("{}-", table)](std::string_view name) { return name.starts_with(prefix); });
  }
  for (const std::string& tree : list_trees(disk, tables))
    add(tree, [](std::string_view name) { return name.ends_with(".component"); });
  add(lsm::Storage::kTrash, [](std::string_view /*any*/) { return true; });
  return paths;
}

std::set<std::string> remains_of(Disk& disk, std::set<std::string> paths) {
  bool may_have_moved = false;
  std::erase_if(paths, [&](const std::string& path) {
    if (disk.exists(path)) return false;
    may_have_moved |= !path.starts_with(lsm::Storage::kTrash);
    return true;
  });
  if (may_have_moved) paths.merge(list_components(disk, {}));
  return paths;
}

}  // namespace millrace::erasure
