// Running a plan on the node that coordinates it.
#pragma once

#include "base/task.h"
#include "catalog/access/login.h"
#include "query/exec/core/memory.h"
#include "query/exec/core/scanned.h"
#include "query/plan/plan.h"

namespace millrace::query {

struct Engine;
struct SharedRows;

// What the parts of one running statement share. It outlives their streams.
struct Run {
  struct Statistics {
    uint64_t partitions = 0;
    Scanned scanned;
    uint64_t bytes_received = 0;
  };

  Engine& engine;
  std::optional<catalog::ReadRights> rights;  // A subscription checks them by itself.
  MemoryPtr memory;
  bool allow_incomplete = false;
  std::function<void(Error)> warn;
  std::function<bool(Duration)> has_read_within;  // Of the client.
  // The catalog as the session sees it, from this node's copy.
  std::function<Task<std::shared_ptr<const catalog::State>>()> catalog;
  Statistics statistics;
  std::map<uint32_t, std::shared_ptr<SharedRows>> shared;  // By Shared::number.
  Duration waited_for_turn{};                              // For its present one.
  std::map<uint32_t, Expr> scalars;  // What each Plan::Scalar has last given, by its parameter.
  std::optional<Error> eviction;     // Of one of its subscriptions. No row that is at hand may then be given.
  // When its subscription last had events to work on. Nothing while that waits for more.
  std::optional<Instant> working_since;
  // While it waits, it has no place among its user's queries.
  std::function<void()> leave_place = [] {};
  std::function<Task<>()> take_place = []() -> Task<> { co_return; };
};

// Lives on the event loop, and leaves real work to the workers.
class Stream {
 public:
  virtual ~Stream() = default;

  // Nothing at the end. After an exception or a cancellation, only destroy the stream.
  virtual Task<std::optional<Batch>> next() = 0;
};

// Optimizes and starts the plan when its first rows are asked for. Its batches are never empty.
std::unique_ptr<Stream> open_plan(Run& run, Plan plan);

// All of a plan's rows, which are added to `holding`.
Task<Batch> collect(Run& run, Plan plan, Holding& holding);

// Gives a join all of `rows`: as a batch, which is added to `holding`, or if they are many, as pages.
Task<> collect_right_side(Run& run, std::unique_ptr<Stream> rows, Join& join, Holding& holding);

// Passes `input` through operators that need nothing else.
std::unique_ptr<Stream> open_pipeline(Run& run, std::unique_ptr<Stream> input, std::vector<Type> types,
                                      std::span<const Op> ops);

}  // namespace millrace::query
