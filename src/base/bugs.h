// Keeping a bug in the work for one view, publication or query from ending the node.
//
// Such a bug shows as an exception that is no Error, or as an Error that leaves a spawned task. An invariant
// of the layers that only compute throws one too. Nothing that writes the log or stored data catches them.
#pragma once

#include <functional>

#include "base/async.h"

namespace millrace {

// A node does. Until then any bug ends the process, so that no test or simulation can miss it.
void set_survives_bugs(bool survives);
bool survives_bugs();

// Logs and counts the bug, and returns what the work that met it fails with.
Error note_bug(Runtime& runtime, const std::exception& thrown,
               std::source_location where = std::source_location::current());
// For where an Error is no bug.
Error as_error(Runtime& runtime, const std::exception& thrown,
               std::source_location where = std::source_location::current());

// For spawning. `on_bug` must not destroy the task's scope.
Task<> guarded(Runtime& runtime, Task<> task, std::function<void(const Error&)> on_bug = {},
               std::source_location where = std::source_location::current());
// For a task that looks after the work of many. After a bug it pauses, and starts it again.
Task<> keep_running(Runtime& runtime, std::function<Task<>()> start,
                    std::source_location where = std::source_location::current());

// A TaskScope whose tasks are all guarded().
class GuardedScope {
 public:
  GuardedScope(Runtime& runtime, std::function<void(const Error&)> on_bug)
      : runtime_(runtime), on_bug_(std::move(on_bug)) {}

  void spawn(Task<> task, std::source_location where = std::source_location::current()) {
    tasks_.spawn(guarded(runtime_, std::move(task), std::cref(on_bug_), where));
  }
  size_t size() const { return tasks_.size(); }
  void cancel() { tasks_.cancel(); }

 private:
  Runtime& runtime_;
  std::function<void(const Error&)> on_bug_;
  TaskScope tasks_;
};

}  // namespace millrace
