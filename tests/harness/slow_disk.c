// Preloaded into a node, this makes every write and sync as slow as those of a worn, shared disk.
// Syncs also wait for as long as the file that $STALL_FILE names exists.
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kSyncMicros = 40000, kBytesPerMicro = 2 };

ssize_t pwrite(int file, const void* data, size_t size, off_t offset) {
  usleep(size / kBytesPerMicro);
  return syscall(SYS_pwrite64, file, data, size, offset);
}

int fdatasync(int file) {
  const char* stall = getenv("STALL_FILE");
  do {
    usleep(kSyncMicros);
  } while (stall && access(stall, F_OK) == 0);
  return (int)syscall(SYS_fdatasync, file);
}
