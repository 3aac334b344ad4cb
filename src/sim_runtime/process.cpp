#include "sim_runtime/process.h"

#include <spdlog/spdlog.h>

#include "sim_runtime/world.h"

namespace millrace::sim {

// Steady clocks start anywhere, so that code which compares two nodes' instants goes wrong.
Process::Process(Machine& machine)
    : machine_(machine),
      world_(machine.world_),
      self_(machine.credentials_ ? "" : machine.address()),
      origin_(world_.random().between(1h, 1000h)),
      disk_(machine.disk_),
      memory_(machine.options_.memory_bytes) {
  disk_->capacity_bytes = [this] { return machine_.disk_faults.capacity_bytes; };
  disk_->decide = [this](const std::string& path, bool changes) {
    return ended_ ? Fate::kSucceeds : machine_.decide_disk_operation(path, changes);
  };
  if (machine.options_.costs) processor_.emplace(*machine.options_.costs, metrics_);
}

void Process::pause() {
  if (!std::exchange(paused_, true)) paused_at_ = now();
}

void Process::resume() {
  if (std::exchange(paused_, false) && now() - paused_at_ > Pause::kLengthMin) note_pause(paused_at_);
  post([] {});
}

void Process::handle(Callback callback) {
  if (ended_) return;
  if (can_run() && held_.empty()) return run(std::move(callback));
  held_.push_back(std::move(callback));
  run_held();
}

bool Process::can_run() const {
  return !paused_ && !ended_ && (!processor_ || processor_->loop_free_at() <= world_.elapsed());
}

void Process::run(Callback callback) {
  callback();
  if (!processor_) return;
  processor_->charge_loop(world_.elapsed(), processor_->costs().event);
  processor_->charge_counted(world_.elapsed());
}

void Process::run_held() {
  while (can_run() && !held_.empty()) {
    Callback first = std::move(held_.front());
    held_.pop_front();
    run(std::move(first));
  }
  if (held_.empty() || paused_ || ended_ || std::exchange(awaits_loop_, true)) return;
  world_.schedule(processor_->loop_free_at() - world_.elapsed(), [this] {
    awaits_loop_ = false;
    run_held();
  });
}

void Process::charge_message(size_t bytes) {
  if (!processor_) return;
  const Costs& costs = processor_->costs();
  processor_->charge_loop(world_.elapsed(), costs.message + costs.byte * bytes);
}

Duration Process::shake_hands() {
  ++links_opened_;
  if (!processor_) return {};
  const Duration now = world_.elapsed();
  processor_->charge_loop(now, processor_->costs().handshake);
  links_open_at_ = std::max(links_open_at_, now) + std::chrono::ceil<Duration>(processor_->costs().opening);
  return links_open_at_ - now + std::chrono::ceil<Duration>(processor_->costs().reaching);
}

Duration Process::time_on_link(size_t bytes) const {
  return processor_ ? std::chrono::round<Duration>(processor_->costs().byte_on_link * bytes) : Duration();
}

void Process::receive(const Address& from, Bytes message) {
  post([this, from, message = std::move(message)] {
    charge_message(message.size());
    receiver_.on_message(from, message);
  });
}

void Process::receive_break(const Address& peer) {
  post([this, peer] { receiver_.on_link_broken(peer); });
}

Instant Process::now() const { return origin_ + world_.elapsed(); }

Duration Process::uptime() const { return world_.elapsed() - machine_.uptime_lost; }

Timestamp Process::wall_time() const { return world_.wall_time() + machine_.clock_offset; }

uint64_t Process::random() { return world_.random().next(); }

void Process::post(Callback callback) { world_.schedule(this, 0s, std::move(callback)); }

Timer Process::after(Duration delay, Callback callback) {
  auto timer = std::make_shared<Callback>(std::move(callback));
  world_.schedule(this, std::clamp<Duration>(delay, 0s, 1'000'000h), [weak = std::weak_ptr(timer)] {
    if (const auto alive = weak.lock()) std::exchange(*alive, {})();
  });
  return timer;
}

void Process::submit(Priority priority, Callback work, Callback done) {
  Job job{std::move(work), std::move(done)};
  if (priority == Priority::kLog) {
    log_jobs_.push_back(std::move(job));
    if (log_jobs_.size() == 1) start_log_job();
  } else if (processor_) {
    waiting_jobs_.emplace(priority, std::move(job));
    if (waiting_jobs_.size() == 1) start_waiting_job();
  } else {
    start_job(std::move(job), machine_.slowness);
  }
}

void Process::start_waiting_job() {
  const Duration wait = std::max(processor_->workers_free_at() - world_.elapsed(), Duration());
  world_.schedule(this, wait, [this] {
    processor_->charge_workers(world_.elapsed(), processor_->costs().job);
    start_job(std::move(waiting_jobs_.extract(waiting_jobs_.begin()).mapped()), machine_.slowness);
    if (!waiting_jobs_.empty()) start_waiting_job();
  });
}

void Process::start_job(Job job, int64_t slowness) {
  const Duration wait = slowness * world_.random().between(1us, world_.conditions.job_delay_max);
  world_.schedule(this, wait, [this, wait, job = std::move(job)]() mutable {
    const uint64_t operations_before = machine_.disk_operations_;
    std::exchange(job.work, {})();
    finish_job(world_.random().between(0s, wait), machine_.disk_operations_ - operations_before,
               std::move(job.done));
  });
}

// One operation at a time, so that a job is slow only for as long as its disk is.
void Process::finish_job(Duration delay, uint64_t operations, Callback done) {
  const Duration latency = machine_.disk_faults.latency;
  if (operations == 0 || latency == Duration::zero()) return world_.schedule(this, delay, std::move(done));
  world_.schedule(this, latency, [this, delay, operations, done = std::move(done)]() mutable {
    finish_job(delay, operations - 1, std::move(done));
  });
}

void Process::start_log_job() {
  start_job({std::move(log_jobs_.front().work), [this] {
               Callback done = std::move(log_jobs_.front().done);
               log_jobs_.pop_front();
               if (!log_jobs_.empty()) start_log_job();
               if (done) done();
             }});
}

void Process::halt(std::string_view why) {
  if (ended_) return;
  spdlog::critical("stopping: {}", why);
  machine_.halt_reason_ = why;
  machine_.end_process(false);
}

void Process::send(const Address& to, Pieces pieces, Lane lane) {
  Bytes message = joined(pieces);
  invariant(message.size() <= kMessageBytesMax, "a message fits the network's limit");
  if (ended_) return;
  ++messages_sent_;
  bytes_sent_ += std::ssize(message);
  charge_message(message.size());
  world_.links_.send(name(), to, std::move(message), lane == Lane::kApart ? Lane::kUrgent : lane);
}

size_t Process::queued_bytes(const Address& to) const { return world_.links_.queued_bytes(name(), to); }

const Credentials* Process::credentials(const Address& peer) const {
  const auto& credentials = world_.machine(peer).credentials_;
  return credentials ? &*credentials : nullptr;
}

}  // namespace millrace::sim
