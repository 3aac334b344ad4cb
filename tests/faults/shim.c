// Preloaded into a node, this gives it the clock and the disk that the file SHIM_FILE describes, which may
// change at any time. libfaketime cannot do the first: its start-up and jemalloc's wait for each other.
#define _LARGEFILE64_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

// As SHIM_SETTINGS in victims.py. Zeros change nothing.
struct Settings {
  int64_t clock_shift_s;
  int64_t sync_ms;
  int64_t sync_errno;
  int64_t free_bytes;
};

static const struct Settings kSound;
static const volatile struct Settings* settings = &kSound;

__attribute__((constructor)) static void map_settings(void) {
  const int file = open(getenv("SHIM_FILE"), O_RDONLY);
  settings = mmap(NULL, sizeof *settings, PROT_READ, MAP_SHARED, file, 0);
  close(file);
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = (int)syscall(SYS_clock_gettime, clock, time);
  if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
    time->tv_sec += settings->clock_shift_s;
  }
  return result;
}

static int sync_as_set(long call, int file) {
  for (int64_t waited_ms = 0; waited_ms < settings->sync_ms; waited_ms += 10) usleep(10000);
  const int error = (int)settings->sync_errno;
  if (error == 0) return (int)syscall(call, file);
  errno = error;
  return -1;
}

int fsync(int file) { return sync_as_set(SYS_fsync, file); }
int fdatasync(int file) { return sync_as_set(SYS_fdatasync, file); }

// With SHIM_NO_RESERVE set, there is never room to allocate ahead, so the node has no reserve.
int fallocate(int file, int mode, off_t offset, off_t size) {
  if (mode == 0 || !getenv("SHIM_NO_RESERVE")) return (int)syscall(SYS_fallocate, file, mode, offset, size);
  errno = ENOSPC;
  return -1;
}

int fstatvfs(int file, struct statvfs* info) {
  const int result = fstatvfs64(file, (struct statvfs64*)info);
  const int64_t free_bytes = settings->free_bytes;
  if (result == 0 && free_bytes != 0) info->f_bavail = info->f_bfree = free_bytes / info->f_frsize;
  return result;
}
