// Preloaded into a node, this shifts its wall clock by the seconds in the file CLOCK_SHIFT_FILE, which may
// change at any time. libfaketime cannot do it: its start-up and jemalloc's wait for each other.
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t* shift_s;

__attribute__((constructor)) static void map_shift(void) {
  const int file = open(getenv("CLOCK_SHIFT_FILE"), O_RDONLY);
  shift_s = mmap(NULL, sizeof *shift_s, PROT_READ, MAP_SHARED, file, 0);
  close(file);
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = (int)syscall(SYS_clock_gettime, clock, time);
  if (result == 0 && shift_s != NULL && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
    time->tv_sec += *shift_s;
  }
  return result;
}
