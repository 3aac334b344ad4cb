// Preloaded into a node, this fails every write that would lengthen a file.
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite(int file, const void* data, size_t size, off_t offset) {
  struct stat status;
  if (fstat(file, &status) != 0 || offset + (off_t)size <= status.st_size)
    return syscall(SYS_pwrite64, file, data, size, offset);
  errno = ENOSPC;
  return -1;
}
