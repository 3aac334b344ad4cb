// Preloaded into a node, this stands for a file system that allocates only what is written.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

int fallocate(int file, int mode, off_t offset, off_t size) {
  if (mode == 0) return (int)syscall(SYS_fallocate, file, mode, offset, size);  // The witness, in memory.
  errno = EOPNOTSUPP;
  return -1;
}
