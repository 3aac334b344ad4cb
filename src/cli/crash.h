// What a process leaves behind when it crashes.
#pragma once

namespace millrace::cli {

// From now on, a fault or an abort prints the thread's stack to standard error, since few machines keep core
// files. The process still dies of the signal.
void print_stack_at_crash();

}  // namespace millrace::cli
