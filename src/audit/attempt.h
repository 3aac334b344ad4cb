// One change, from its statement to its outcome.
#pragma once

#include <vector>

#include "audit/event.h"
#include "base/error.h"
#include "base/task.h"

namespace millrace::audit {

// Once it has begun, its row has the outcome that it was last given, or else stays unknown.
class Attempt {
 public:
  Attempt(Log& log, Actor actor, Action action, bool edits_records = false);

  const Action& action() const { return event_.action; }
  void set_object(std::string name) { event_.action.object = std::move(name); }

  // It has been allowed, and may take effect from now on. So it gets a row of its own.
  void begin();
  // Likewise for the parts of one change, which must not be made if this throws: see Log::require_saved().
  static Task<> begin_all(std::vector<Attempt*> attempts);
  bool has_begun() const { return event_.id != 0; }

  // Await Log::saved() before telling the client.
  void succeed();
  void fail(const Error& error);
  void roll_back();

 private:
  void write(Outcome outcome, std::string_view sqlstate);

  Log* log_;
  Section section_;
  Event event_;
  bool is_held_back_ = false;  // By begin_all().
};

// Runs `change` as one attempt for each action. `log` may be null.
Task<> audited(Log* log, Actor actor, std::vector<Action> actions, Task<> change);

}  // namespace millrace::audit
