// Preloaded into a node, this fails every call that needs another block, whatever has been deleted.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

static int has_blocks(int file, off_t end) {
  struct stat status;
  if (fstat(file, &status) != 0 || end <= status.st_size || end <= status.st_blocks * 512) return 1;
  errno = ENOSPC;
  return 0;
}

ssize_t pwrite(int file, const void* data, size_t size, off_t offset) {
  return has_blocks(file, offset + (off_t)size) ? syscall(SYS_pwrite64, file, data, size, offset) : -1;
}

int fallocate(int file, int mode, off_t offset, off_t size) {
  return has_blocks(file, offset + size) ? (int)syscall(SYS_fallocate, file, mode, offset, size) : -1;
}

int fstatvfs(int file, struct statvfs* info) {
  const int result = fstatvfs64(file, (struct statvfs64*)info);
  info->f_bavail = info->f_bfree = 0;
  return result;
}
