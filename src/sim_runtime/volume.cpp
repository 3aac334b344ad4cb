#include "sim_runtime/volume.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace millrace::sim {
namespace {

std::string parent_of(const std::string& path) {
  const size_t slash = path.rfind('/');
  return slash == std::string::npos ? "" : path.substr(0, slash);
}

bool is_within(const std::string& path, const std::string& root) {
  return path.starts_with(root) && (path.size() == root.size() || path[root.size()] == '/');
}

}  // namespace

void Volume::Renaming::apply(Files& files) const {
  files.erase(from);
  if (!to.empty()) files[to] = inode;
}

Volume Volume::copy() const {
  Volume copy;
  copy.files_ = files_;
  copy.durable_files_ = durable_files_;
  copy.directories_ = directories_;
  copy.unsynced_ = unsynced_;

  std::map<const Inode*, std::shared_ptr<Inode>> copies;
  const auto unshare = [&](std::shared_ptr<Inode>& inode) {
    auto& known = copies[inode.get()];
    if (!known) known = std::make_shared<Inode>(*inode);
    inode = known;
  };
  for (auto& [path, inode] : copy.files_) unshare(inode);
  for (auto& [path, inode] : copy.durable_files_) unshare(inode);
  for (Renaming& renaming : copy.unsynced_) unshare(renaming.inode);
  return copy;
}

void Volume::lose_power(Random& random) {
  for (const Renaming& renaming : std::exchange(unsynced_, {})) {
    if (random.chance(0.5)) renaming.apply(durable_files_);
  }
  files_ = durable_files_;
  for (const auto& [path, inode] : files_) {
    inode->lose_power(random);
    make_directory(parent_of(path));
  }
}

uint64_t Volume::used_bytes() const {
  uint64_t used = 0;
  for (const auto& [path, inode] : files_) used += inode->allocated_bytes();
  return used;
}

std::vector<std::string> Volume::list(const std::string& directory) const {
  std::vector<std::string> names;
  const auto consider = [&](const std::string& path) {
    if (parent_of(path) == directory) names.push_back(path.substr(path.rfind('/') + 1));
  };
  for (const auto& [path, inode] : files_) consider(path);
  std::ranges::for_each(directories_, consider);
  std::ranges::sort(names);
  return names;
}

std::shared_ptr<Inode> Volume::create(const std::string& path) {
  if (!is_directory(parent_of(path))) throw Error(sqlstate::kIo, "cannot create {}: no such directory", path);
  record({.to = path, .inode = std::make_shared<Inode>()});
  return files_[path];
}

void Volume::make_directory(const std::string& path) {
  if (is_directory(path)) return;
  make_directory(parent_of(path));
  // The files of an earlier directory of this name cannot reappear in the new one.
  settle([&](const std::string& name) { return is_within(name, path); });
  directories_.insert(path);
}

void Volume::rename(const std::string& from, const std::string& to) {
  if (is_directory(from)) return rename_directory(from, to);
  if (!files_.contains(from) || !is_directory(parent_of(to))) {
    throw Error(sqlstate::kIo, "cannot rename {} to {}: no such file or directory", from, to);
  }
  record({from, to, files_[from]});
}

void Volume::rename_directory(const std::string& from, const std::string& to) {
  if (!list(to).empty()) throw Error(sqlstate::kIo, "cannot rename {} to {}: it is not empty", from, to);
  for (const std::string& path : std::set(directories_)) {
    if (is_within(path, from)) make_directory(to + path.substr(from.size()));
  }
  for (const auto& [path, inode] : Files(files_)) {
    if (is_within(path, from)) record({path, to + path.substr(from.size()), inode});
  }
  remove(from);
  settle([&](const std::string& name) { return is_within(name, from); });
}

void Volume::remove(const std::string& path) {
  for (auto next = files_.lower_bound(path); next != files_.end() && next->first.starts_with(path);) {
    const auto [name, inode] = *next++;
    if (is_within(name, path)) record({.from = name, .inode = inode});
  }
  std::erase_if(directories_, [&](const std::string& name) { return is_within(name, path); });
}

void Volume::sync_directory(const std::string& path) {
  if (!is_directory(path)) throw Error(sqlstate::kIo, "cannot sync {}: no such directory", path);
  settle([&](const std::string& name) {
    // What was removed with a directory is gone once the nearest remaining one is synced.
    std::string directory = parent_of(name);
    while (!is_directory(directory)) directory = parent_of(directory);
    return directory == path;
  });
}

void Volume::record(Renaming renaming) {
  renaming.apply(files_);
  unsynced_.push_back(std::move(renaming));
}

template <class Covers>
void Volume::settle(Covers covers) {
  std::erase_if(unsynced_, [&](const Renaming& renaming) {
    const auto covered = [&](const std::string& name) { return !name.empty() && covers(name); };
    if (!covered(renaming.from) && !covered(renaming.to)) return false;
    renaming.apply(durable_files_);
    return true;
  });
}

}  // namespace millrace::sim
