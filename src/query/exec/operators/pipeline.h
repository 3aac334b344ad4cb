// A line of stages, driven a step at a time.
#pragma once

#include "base/stoppable.h"
#include "query/exec/core/admission.h"
#include "query/exec/core/stage.h"

namespace millrace::query {

// How many steps to give a worker at once: enough that handing them over costs little, and so few that more
// urgent work waits only milliseconds.
class JobSize {
 public:
  size_t steps() const { return steps_; }

  // Time spent waiting for a worker counts too, so jobs shrink on a busy node.
  void note_duration(Duration took) {
    if (took < 2ms) steps_ = std::min(steps_ * 2, kStepsMax);
    if (took > 6ms) steps_ = std::max(steps_ / 2, kStepsMin);
  }

 private:
  static constexpr size_t kStepsMin = 32;
  static constexpr size_t kStepsMax = 1024;

  size_t steps_ = kStepsMin;
};

// Owns what a series of jobs works on. If the series is cut short, a worker frees that, since freeing
// millions of groups would hold up the event loop.
template <class Work>
class Jobs {
 public:
  Jobs(Runtime& runtime, Admission& admission, MemoryPtr query, std::shared_ptr<Work> work)
      : runtime_(runtime), admission_(admission), query_(std::move(query)), work_(std::move(work)) {}
  Jobs(const Jobs&) = delete;
  ~Jobs() {
    if (has_run_ && (running_ || !work_->ended()))
      runtime_.submit(Priority::kScan, [work = std::move(work_)]() mutable { work.reset(); }, [] {});
  }

  // Only between jobs.
  Work* operator->() const { return work_.get(); }
  // Of the latest job: its processor time, or a part of all its time if it mostly waited, as for the disk.
  Duration effort() const { return effort_; }

  // Calls `job(work, steps)` on a worker. It returns an optional, and stops early if it has a value.
  template <class Job>
  Task<std::invoke_result_t<Job, Work&, size_t>> run(Job job) {
    has_run_ = running_ = true;
    const Instant started = runtime_.now();
    const auto result = std::make_shared<std::invoke_result_t<Job, Work&, size_t>>();
    const Duration took = co_await admission_.run_job(
        query_, [result, work = work_, job, steps = size_.steps()] { *result = job(*work, steps); });
    running_ = false;
    const Duration lasted = runtime_.now() - started;
    effort_ = std::max(took, lasted / kWaitShare);
    if (!*result) size_.note_duration(lasted);
    co_return std::move(*result);
  }

 private:
  static constexpr int kWaitShare = 8;

  Runtime& runtime_;
  Admission& admission_;
  MemoryPtr query_;
  std::shared_ptr<Work> work_;
  JobSize size_;
  Duration effort_{};
  bool has_run_ = false;
  bool running_ = false;
};

// Use it on one thread at a time.
class Pipeline {
 public:
  // The joins among `ops` have their rows, and no correlations. `partition` is for the lookups, and may
  // change whenever the pipeline needs input.
  Pipeline(std::span<const Op> ops, std::vector<Type> input, const MemoryPtr& memory,
           const partition::Dimensions* partition = nullptr);

  bool needs_input() const { return needs_input_; }
  bool ended() const { return ended_; }
  // Whether a step is sure to be too short to hand to a worker.
  bool is_light() const;

  // The last stage's.
  const Column* cutoff() const { return stages_.back()->cutoff(); }
  std::optional<Batch> front_runners(size_t op) const { return stages_[stage_of_op_[op]]->front_runners(); }

  // Only if it needs input. Nothing marks the end. The work is left to step().
  void feed(std::optional<Batch> input);
  // Likewise, for what comes of a SummaryRoute that meets the records at this operator. It does that one's
  // work.
  void feed_summaries(Batch rows, size_t op);
  // Moves one chunk on by one stage. Returns it if it has left the last.
  std::optional<Batch> step();

 private:
  std::optional<Batch> hand_on(Chunk chunk, size_t stage);

  std::vector<std::unique_ptr<Stage>> stages_;
  std::vector<size_t> stage_of_op_;
  std::optional<Batch> input_;
  bool input_ended_ = false;
  size_t finished_ = 0;  // The stages before this have had all their input.
  bool needs_input_ = false;
  bool ended_ = false;
  size_t light_weight_max_;
  size_t weight_ = 0;  // Of all input so far.
  Holding holding_;
};

}  // namespace millrace::query
