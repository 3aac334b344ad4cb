#include "sim/machine.h"

#include "sim/process.h"
#include "sim/world.h"

namespace millrace::sim {

Machine::Machine(World& world, Address address, MachineOptions options,
                 std::optional<Credentials> credentials)
    : world_(world), address_(std::move(address)), options_(options), credentials_(std::move(credentials)) {
  start();
}

Machine::~Machine() = default;

bool Machine::running() const { return !processes_.empty() && !processes_.back()->ended(); }

Runtime& Machine::runtime() { return process(); }

void Machine::start() {
  kill();
  powered_ = true;
  halt_reason_.clear();
  processes_.push_back(std::make_unique<Process>(*this));
}

void Machine::kill() {
  end_process(false);
  destroy_objects();
}

void Machine::lose_power() {
  end_process(true);
  destroy_objects();
}

void Machine::pause() { process().pause(); }

void Machine::resume() { process().resume(); }

void Machine::restore_disk(const Volume& copy) {
  kill();
  disk_->volume = copy.copy();
}

std::optional<std::string> Machine::flip_bit(std::string_view prefix) {
  Volume::Files candidates = volume().files();
  std::erase_if(candidates, [&](const auto& file) {
    return !file.first.starts_with(prefix) || file.second->bytes().empty();
  });
  if (candidates.empty()) return std::nullopt;
  const auto& [path, inode] = world_.random().pick(candidates);
  inode->flip_bit(world_.random().below(inode->bytes().size() * 8));
  return path;
}

void Machine::end_process(bool power_lost) {
  if (running()) {
    // The ended process keeps the old disk, open files and all, so nothing more that it writes is seen.
    auto survivor = std::make_shared<MemoryDisk>();
    survivor->volume = disk_->volume.copy();
    survivor->witness = disk_->witness;
    disk_.swap(survivor);
    process().end();
    world_.links_.close_all(address_, power_lost);
    world_.schedule(0s, [this] {
      if (!running()) destroy_objects();
    });
  }
  if (!power_lost) return;
  powered_ = false;
  writes_until_power_loss_ = 0;
  disk_->volume.lose_power(world_.random());
  disk_->witness.reset();
}

void Machine::destroy_objects() {
  while (!objects_.empty()) objects_.pop_back();
}

void Machine::before_disk_operation(bool changes) {
  ++disk_operations_;
  disk_->capacity_bytes = disk_faults.full ? 0 : uint64_t{1} << 40;
  if (changes && writes_until_power_loss_ == 1) return end_process(true);
  if (changes && writes_until_power_loss_ > 1) --writes_until_power_loss_;
  const double failure_chance = changes ? disk_faults.write_failure_chance : disk_faults.read_failure_chance;
  if (failure_chance > 0 && world_.random().chance(failure_chance)) {
    throw Error(sqlstate::kIo, "input/output error");
  }
}

}  // namespace millrace::sim
