#include "runtime/cpu_meter.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cstring>
#include <fstream>

namespace millrace {
namespace {

constexpr std::array kWorkNames = {"log", "intake", "flush", "pane", "revision", "merge", "scan", "merge"};

int64_t read_micros(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * 1'000'000 + time.tv_nsec / 1000;
}

// getrusage() would count the peak of the process that started this one too.
int64_t resident_peak_bytes() {
  std::ifstream status("/proc/self/status");
  int64_t kib = 0;
  for (std::string word; kib == 0 && status >> word;) {
    if (word == "VmHWM:") status >> kib;
  }
  return kib * 1024;
}

// For a processor, while it could have run. Zero if the kernel does not count that.
int64_t waiting_micros(pid_t thread) {
  int64_t running_nanos = 0;
  int64_t waiting_nanos = 0;
  std::ifstream(fmt::format("/proc/self/task/{}/schedstat", thread)) >> running_nanos >> waiting_nanos;
  return waiting_nanos / 1000;
}

}  // namespace

size_t resident_bytes() {
  static const int kFile = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  std::array<char, 64> text{};
  std::ignore = pread(kFile, text.data(), text.size() - 1, 0);
  const char* const second_number = std::strchr(text.data(), ' ');
  return second_number == nullptr ? 0 : std::strtoul(second_number, nullptr, 10) * sysconf(_SC_PAGESIZE);
}

Duration thread_cpu_time() { return Duration(read_micros(CLOCK_THREAD_CPUTIME_ID)); }

CpuMeter::CpuMeter(Metrics& metrics) {
  for (size_t work = 0; work < work_micros_.size(); ++work) {
    work_micros_[work] = &metrics[fmt::format("cpu_micros_total{{work=\"{}\"}}", kWorkNames.at(work))];
  }
  clockid_t loop_clock{};
  pthread_getcpuclockid(pthread_self(), &loop_clock);
  metrics.before_read([&metrics, loop_clock, loop = gettid()] {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    metrics["cpu_micros_total{work=\"loop\"}"] = read_micros(loop_clock);
    metrics["loop_waiting_micros_total"] = waiting_micros(loop);
    metrics["process_cpu_micros_total"] = read_micros(CLOCK_PROCESS_CPUTIME_ID);
    metrics["process_page_faults_total"] = usage.ru_minflt + usage.ru_majflt;
    metrics["process_resident_bytes"] = static_cast<int64_t>(resident_bytes());
    metrics["process_resident_peak_bytes"] = resident_peak_bytes();
  });
}

void CpuMeter::charge(Priority priority) {
  thread_local int64_t charged_micros = 0;
  const int64_t used_micros = thread_cpu_time().count();
  *work_micros_[static_cast<size_t>(priority)] += used_micros - std::exchange(charged_micros, used_micros);
}

}  // namespace millrace
