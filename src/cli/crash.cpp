#include "cli/crash.h"

#include <absl/debugging/symbolize.h>
#include <execinfo.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <span>
#include <tuple>

namespace millrace::cli {
namespace {

// The heap may be damaged, so nothing here allocates.
template <class... Arguments>
void print_line(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  std::array<char, 512> line{};
  char* end =
      fmt::format_to_n(line.data(), line.size() - 1, format, std::forward<Arguments>(arguments)...).out;
  *end++ = '\n';
  std::ignore = write(STDERR_FILENO, line.data(), end - line.data());
}

// Abseil's own handler follows frame pointers, which the system's libraries do not keep.
void on_crash(int signal) {
  constexpr unsigned kSecondsMax = 5;
  alarm(kSecondsMax);  // The thread may hold a lock that the unwinder needs.
  print_line("millrace: crashed with SIG{}", sigabbrev_np(signal));
  std::array<void*, 48> frames{};
  for (void* const frame : std::span(frames.data(), backtrace(frames.data(), frames.size()))) {
    std::array<char, 400> name{};
    print_line("  {} {}", frame, absl::Symbolize(frame, name.data(), name.size()) ? name.data() : "?");
  }
  raise(signal);
}

}  // namespace

void print_stack_at_crash() {
  if (__has_feature(address_sanitizer)) return;  // It prints more.
  void* frame = nullptr;
  backtrace(&frame, 1);  // The first call loads a library.
  struct sigaction action{};
  action.sa_handler = on_crash;
  action.sa_flags = SA_RESETHAND;
  for (const int signal : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT}) sigaction(signal, &action, nullptr);
}

}  // namespace millrace::cli
