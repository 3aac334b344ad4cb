// One file of a simulated disk.
#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "sim_runtime/random.h"

namespace millrace::sim {

// A file's bytes, and how to take back the writes that have not reached the disk.
class Inode {
 public:
  static constexpr uint64_t kSectorBytes = 512;

  const std::string& bytes() const { return bytes_; }
  bool can_read(uint64_t offset, uint64_t size) const;
  void write(uint64_t offset, std::string_view bytes);
  void allocate(uint64_t bytes) { allocated_bytes_ = std::max(allocated_bytes_, bytes); }
  uint64_t allocated_bytes() const { return std::max<uint64_t>(allocated_bytes_, bytes_.size()); }
  void sync();
  // As in Linux, what was unsynced stays readable but is taken for clean: no later sync writes it.
  void fail_sync();
  // As in a copy that was made by reading the file.
  void make_durable();
  // Keeps all of the unsynced writes, none, or some of their sectors, and may garble others.
  void lose_power(Random& random);

  // Damage. An unreadable sector stays so until it is written.
  void flip_bit(uint64_t bit) { bytes_[bit / 8] ^= static_cast<char>(1 << bit % 8); }
  void spoil_sector(uint64_t offset) { unreadable_.insert(offset / kSectorBytes); }
  void cut_short(uint64_t size);
  // The file's path when it was last damaged, for whoever did that to note.
  std::string damaged_as;

 private:
  struct Undo {
    uint64_t offset;
    std::string bytes;
  };

  template <class Visit>
  static void for_each_sector(const Undo& undo, Visit visit);

  std::string bytes_;
  uint64_t allocated_bytes_ = 0;
  uint64_t synced_size_ = 0;
  std::vector<Undo> unsynced_;
  std::map<uint64_t, std::string> abandoned_;  // By sector: what the disk has instead.
  std::set<uint64_t> unreadable_;
};

}  // namespace millrace::sim
