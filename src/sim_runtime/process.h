// One run of a program on a simulated machine.
#pragma once

#include <deque>

#include "base/reserving_disk.h"
#include "sim_runtime/machine.h"
#include "sim_runtime/processor.h"

namespace millrace::sim {

class Process final : public Runtime, private Network {
 public:
  explicit Process(Machine& machine);

  const Address& name() const { return machine_.address(); }
  bool ended() const { return ended_; }
  void end() { ended_ = true; }
  void pause();
  void resume();
  // Runs an event of this process, keeps it until the process is neither paused nor busy, or drops it.
  void handle(Callback callback);

  void receive(const Address& from, Bytes message);
  void receive_break(const Address& peer);
  // Takes its part in opening a link, and returns how long from now that will take.
  Duration shake_hands();
  Duration time_on_link(size_t bytes) const;

  Instant now() const override;
  Timestamp wall_time() const override;
  uint64_t random() override;
  Duration uptime() const override;
  Duration time_since_boot() const override { return uptime(); }
  uint64_t machine_generation() const override { return machine_.generation; }
  Pause last_pause() override { return last_pause_; }
  void note_pause(Instant began) override { last_pause_.add(began, now()); }
  void post(Callback callback) override;
  Timer after(Duration delay, Callback callback) override;
  void submit(Priority priority, Callback work, Callback done) override;
  size_t worker_count() const override { return machine_.options_.workers; }
  void halt(std::string_view why) override;
  Network& network() override { return *this; }
  Disk& disk() override { return *reserving_disk_; }
  MemoryBudget& memory() override { return memory_; }
  Metrics& metrics() override { return metrics_; }

 private:
  struct Job {
    Callback work;
    Callback done;
  };

  const Address& self() const override { return self_; }
  void set_receiver(Receiver receiver) override { receiver_ = std::move(receiver); }
  void send(const Address& to, Pieces pieces, Lane lane) override;
  size_t queued_bytes(const Address& to) const override;
  const Credentials* credentials(const Address& peer) const override;

  bool can_run() const;
  void run(Callback callback);
  void run_held();
  void charge_message(size_t bytes);

  void start_waiting_job();
  void start_job(Job job, int64_t slowness = 1);
  void finish_job(Duration delay, uint64_t operations, Callback done);
  void start_log_job();

  Machine& machine_;
  World& world_;
  Address self_;
  Instant origin_;
  std::shared_ptr<MemoryDisk> disk_;
  std::unique_ptr<Disk> reserving_disk_ = with_reserve(disk_);
  MemoryBudget memory_;
  Metrics metrics_;
  Metrics::Value& messages_sent_ = metrics_["network_sent_messages_total"];
  Metrics::Value& bytes_sent_ = metrics_["network_sent_bytes_total"];
  Metrics::Value& links_opened_ = metrics_["network_links_opened_total"];
  Receiver receiver_{[](const Address&, Bytes) {}, [](const Address&) {}};
  bool ended_ = false;
  bool paused_ = false;
  Instant paused_at_;
  Pause last_pause_;
  std::deque<Callback> held_;
  std::deque<Job> log_jobs_;  // The first is running.

  // Only on a machine that has costs.
  std::optional<Processor> processor_;
  bool awaits_loop_ = false;
  std::multimap<Priority, Job> waiting_jobs_;
  Duration links_open_at_{};
};

}  // namespace millrace::sim
