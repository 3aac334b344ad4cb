// Preloaded into a node, this makes reads and syncs wait for as long as the file that $STALL_FILE names exists.
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static void stall(void) {
  while (access(getenv("STALL_FILE"), F_OK) == 0) usleep(10000);
}

ssize_t pread(int file, void* data, size_t size, off_t offset) {
  stall();
  return syscall(SYS_pread64, file, data, size, offset);
}

int fdatasync(int file) {
  stall();
  return (int)syscall(SYS_fdatasync, file);
}
