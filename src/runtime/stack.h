// Stacks of a known size, whatever `ulimit -s` says. The limits on a statement's depth count on them.
#pragma once

#include <functional>

namespace millrace {

// Runs `body` on a new thread, and returns its result or throws its exception. That thread and all that the
// process starts later have such a stack.
int run_with_known_stacks(std::function<int()> body);

}  // namespace millrace
