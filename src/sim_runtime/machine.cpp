#include "sim_runtime/machine.h"

#include "sim_runtime/process.h"
#include "sim_runtime/world.h"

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
  if (disk_->boot == 0) disk_->boot = ++world_.boots_;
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
  for (const auto& [path, inode] : volume().files()) inode->make_durable();
}

std::optional<std::string> Machine::damage(std::string_view part,
                                           const std::function<void(Inode&, uint64_t offset)>& harm) {
  Volume::Files candidates = volume().files();
  std::erase_if(candidates,
                [&](const auto& file) { return !file.first.contains(part) || file.second->bytes().empty(); });
  if (candidates.empty()) return std::nullopt;
  const auto& [path, inode] = world_.random().pick(candidates);
  harm(*inode, world_.random().below(inode->bytes().size()));
  inode->damaged_as = path;
  return path;
}

std::optional<std::string> Machine::flip_bit(std::string_view part) {
  return damage(part,
                [&](Inode& file, uint64_t offset) { file.flip_bit(offset * 8 + world_.random().below(8)); });
}

std::optional<std::string> Machine::spoil_sector(std::string_view part) {
  return damage(part, &Inode::spoil_sector);
}

std::optional<std::string> Machine::cut_file_short(std::string_view part) {
  return damage(part, &Inode::cut_short);
}

Machine::Image Machine::take_image() const {
  return {copy_disk(), disk_->witness, disk_->witness_notes, disk_->boot, world_.elapsed() - uptime_lost};
}

void Machine::roll_back(const Image& image) {
  restore_disk(image.disk);
  disk_->witness = image.witness;
  disk_->witness_notes = image.witness_notes;
  disk_->boot = image.boot;
  uptime_lost = world_.elapsed() - image.uptime;
}

void Machine::end_process(bool power_lost) {
  if (running()) {
    // The ended process keeps the old disk, open files and all, so nothing more that it writes is seen.
    auto survivor = std::make_shared<MemoryDisk>();
    survivor->volume = disk_->volume.copy();
    survivor->witness = disk_->witness;
    survivor->witness_notes = disk_->witness_notes;
    survivor->boot = disk_->boot;
    disk_.swap(survivor);
    process().end();
    world_.links_.close_all(address_, power_lost);
    world_.schedule(0s, [this] {
      if (!running()) destroy_objects();
    });
  }
  if (!power_lost) return;
  powered_ = false;
  disk_faults.crash.reset();
  disk_->volume.lose_power(world_.random());
  disk_->witness.reset();
  disk_->witness_notes.reset();
  disk_->boot = 0;
  uptime_lost = world_.elapsed();
}

void Machine::destroy_objects() {
  while (!objects_.empty()) objects_.pop_back();
}

Fate Machine::decide_disk_operation(const std::string& path, bool changes) {
  ++disk_operations_;
  std::optional<Crash>& crash = disk_faults.crash;
  if (changes && crash && path.contains(crash->path_part) && crash->writes_before-- == 0) {
    const Crash due = *std::exchange(crash, std::nullopt);
    due.on_crash();
    end_process(due.power_lost);
    return Fate::kSucceeds;
  }
  if (changes && disk_faults.unwritable_prefix && path.starts_with(*disk_faults.unwritable_prefix))
    return Fate::kFails;
  const double failure_chance = changes ? disk_faults.write_failure_chance : disk_faults.read_failure_chance;
  if (failure_chance == 0 || !world_.random().chance(failure_chance)) return Fate::kSucceeds;
  return world_.random().chance(0.5) ? Fate::kFails : Fate::kFailsLate;
}

}  // namespace millrace::sim
