#include "sim_runtime/world.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "sim_runtime/process.h"

namespace millrace::sim {
namespace {

// Where this thread's simulation is, for the log.
thread_local Duration log_time;
thread_local const Process* log_process = nullptr;

class SimulatedLog final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& line) override {
    fmt::print(stderr, "{:11.6f} {} {}\n", log_time / 1.0s, log_process ? log_process->name() : "-",
               line.payload);
  }
  void flush_() override {}
};

void install_log() {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("sim", std::make_shared<SimulatedLog>()));
  const char* level = std::getenv("MILLRACE_LOG");
  spdlog::set_level(spdlog::level::from_str(level ? level : "off"));
}

}  // namespace

World::World(uint64_t seed) : random_(seed) {
  static std::once_flag once;
  std::call_once(once, install_log);
}

World::~World() {
  for (const auto& [address, machine] : machines_) machine->process().end();
  for (const auto& [address, machine] : machines_) machine->destroy_objects();
  // What an event owns may schedule another as it is destroyed.
  while (!events_.empty()) std::exchange(events_, {}).clear();
}

Machine& World::add_node(const Address& address, MachineOptions options) {
  invariant(!machines_.contains(address), "each machine has its own address");
  return *(machines_[address] = std::make_unique<Machine>(*this, address, options, std::nullopt));
}

Machine& World::add_client(Credentials credentials) {
  const Address name = fmt::format("client#{}", machines_.size());
  return *(machines_[name] =
               std::make_unique<Machine>(*this, name, MachineOptions{}, std::move(credentials)));
}

void World::schedule(Duration delay, Callback callback) { schedule(nullptr, delay, std::move(callback)); }

void World::schedule(Process* owner, Duration delay, Callback callback) {
  if (!callback || (owner && owner->ended())) return;
  events_.push_back({elapsed_ + delay, events_scheduled_++, owner, std::move(callback)});
  std::push_heap(events_.begin(), events_.end());
}

void World::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool World::run_until(const std::function<bool()>& done, Duration limit) {
  const Duration deadline = elapsed_ + limit;
  while (!done()) {
    if (events_.empty() || events_.front().due > deadline) {
      elapsed_ = deadline;
      return false;
    }
    run_next_event();
  }
  return true;
}

void World::run_next_event() {
  std::pop_heap(events_.begin(), events_.end());
  Event event = std::move(events_.back());
  events_.pop_back();
  log_time = elapsed_ = event.due;
  log_process = event.owner;
  if (event.owner) {
    event.owner->handle(std::move(event.callback));
  } else {
    event.callback();
  }
  log_process = nullptr;
}

void World::isolate(const Address& address) {
  for (const auto& [other, machine] : machines_) {
    cut(address, other);
    cut(other, address);
  }
}

}  // namespace millrace::sim
