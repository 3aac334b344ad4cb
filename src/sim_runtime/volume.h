// The contents of a simulated disk.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "sim_runtime/inode.h"

namespace millrace::sim {

// Files by path. A change of name that its directory has not synced may be lost, whatever happens to others.
class Volume {
 public:
  using Files = std::map<std::string, std::shared_ptr<Inode>>;

  Volume() = default;
  Volume(Volume&&) = default;
  Volume& operator=(Volume&&) = default;

  // Shares nothing with this one.
  Volume copy() const;
  void lose_power(Random& random);

  const Files& files() const { return files_; }
  uint64_t used_bytes() const;
  bool is_directory(const std::string& path) const { return path.empty() || directories_.contains(path); }
  std::vector<std::string> list(const std::string& directory) const;

  std::shared_ptr<Inode> create(const std::string& path);
  void make_directory(const std::string& path);
  void rename(const std::string& from, const std::string& to);
  void remove(const std::string& path);
  void sync_directory(const std::string& path);

 private:
  // A creation has no `from`, and a removal no `to`.
  struct Renaming {
    std::string from;
    std::string to;
    std::shared_ptr<Inode> inode;

    void apply(Files& files) const;
  };

  void record(Renaming renaming);
  void rename_directory(const std::string& from, const std::string& to);
  template <class Covers>
  void settle(Covers covers);

  Files files_;
  Files durable_files_;
  std::set<std::string> directories_;
  std::vector<Renaming> unsynced_;
};

}  // namespace millrace::sim
