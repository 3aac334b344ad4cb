// A simulated computer: a disk, a clock, one process at a time, and the faults that strike them.
#pragma once

#include "base/runtime.h"
#include "sim_runtime/costs.h"
#include "sim_runtime/memory_disk.h"

namespace millrace::sim {

class Process;
class World;

struct MachineOptions {
  size_t memory_bytes = size_t{256} << 20;
  size_t workers = 2;
  // Costs show the overload that a fault can set off (journal/simulated-costs.md). They are off by default,
  // because a seed finds more orders of events when time is drawn at random. Give them to tests that bound
  // work or delay.
  std::optional<Costs> costs;
};

// Ends the process just before some change to the disk, in the middle of whatever is making it.
struct Crash {
  size_t writes_before = 0;
  std::string path_part;  // Only changes to paths that contain it count.
  bool power_lost = true;
  std::function<void()> on_crash = [] {};
};

struct DiskFaults {
  Duration latency{};  // Added to a job for each of its operations.
  double write_failure_chance = 0;
  double read_failure_chance = 0;
  std::optional<uint64_t> capacity_bytes;
  std::optional<std::string> unwritable_prefix;
  std::optional<Crash> crash;
};

class Machine {
 public:
  Machine(World& world, Address address, MachineOptions options, std::optional<Credentials> credentials);
  ~Machine();

  // A client's is the name that nodes know it by.
  const Address& address() const { return address_; }
  bool running() const;
  // The latest process's. It lasts as long as the World, but does nothing once the process has ended.
  Runtime& runtime();

  // Makes an object that lives as long as the process. Later ones are destroyed first.
  template <class T, class... Args>
  T& emplace(Args&&... args) {
    const auto object = std::make_shared<T>(std::forward<Args>(args)...);
    objects_.push_back(object);
    return *object;
  }

  // Begins a new, empty process, killing the last if it is running.
  void start();
  // These two end the process and destroy its objects, so don't call them from its own code. Power loss also
  // takes the witness, and drops or tears what was not synced.
  void kill();
  void lose_power();
  // Loses power just before the disk's nth next change. Zero takes that back.
  void lose_power_at_write(size_t n) {
    disk_faults.crash = n == 0 ? std::nullopt : std::optional(Crash{n - 1});
  }
  // Why the latest process halted itself. Empty if it did not.
  const std::string& halt_reason() const { return halt_reason_; }

  void pause();
  void resume();

  Duration clock_offset{};  // Of its wall clock. Change it for a jump.
  Duration uptime_lost{};   // Raise it for a time in which the whole machine stood still.
  uint64_t generation = 0;  // Raise it if the hypervisor tells of a rollback.
  Duration distance{};      // Added to each message that it sends or gets.
  int64_t slowness = 1;     // Its jobs, but for the log's, wait and take so many times as long as others'.
  DiskFaults disk_faults;

  Volume& volume() { return disk_->volume; }
  std::optional<Bytes>& witness() { return disk_->witness; }
  Volume copy_disk() const { return disk_->volume.copy(); }
  // These two kill the process. The witness stays, unless the power is lost too.
  void restore_disk(const Volume& copy);
  void wipe_disk() { restore_disk({}); }
  // All that a snapshot of a virtual machine holds, but for the process.
  struct Image {
    Volume disk;
    std::optional<Bytes> witness;
    std::optional<Bytes> witness_notes;
    uint64_t boot = 0;
    Duration uptime{};
  };
  Image take_image() const;
  // Kills the process.
  void roll_back(const Image& image);
  // These damage a random file whose path contains `part`, and return the path, or nothing if there is none.
  std::optional<std::string> flip_bit(std::string_view part = "");
  std::optional<std::string> spoil_sector(std::string_view part = "");
  std::optional<std::string> cut_file_short(std::string_view part = "");

 private:
  friend class Links;
  friend class Process;
  friend class World;

  Process& process() { return *processes_.back(); }
  // Safe within the process's own code, which runs on without effect until it returns to the loop.
  void end_process(bool power_lost);
  void destroy_objects();
  Fate decide_disk_operation(const std::string& path, bool changes);
  std::optional<std::string> damage(std::string_view part,
                                    const std::function<void(Inode&, uint64_t offset)>& harm);

  World& world_;
  Address address_;
  MachineOptions options_;
  std::optional<Credentials> credentials_;  // Only a client has them.
  bool powered_ = true;
  uint64_t disk_operations_ = 0;
  std::string halt_reason_;
  std::shared_ptr<MemoryDisk> disk_ = std::make_shared<MemoryDisk>();
  std::vector<std::unique_ptr<Process>> processes_;
  std::vector<std::shared_ptr<void>> objects_;
};

}  // namespace millrace::sim
