// Preloaded into a node, this fails every other call of one kind on the files under $FAILING_DATA, at random.
// The kind is the target of the link $FAILING_CALLS, while that exists. Each failure adds a byte to the file
// $FAILED_CALLS. The first such call always fails.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

static int tally;
static _Atomic int calls;

__attribute__((constructor)) static void open_tally(void) {
  tally = (int)syscall(SYS_openat, AT_FDCWD, getenv("FAILED_CALLS"), O_WRONLY | O_CREAT | O_APPEND, 0600);
}

// `path` is relative to `file`, unless it is absolute.
static int fails(const char* kind, int file, const char* path, int error) {
  char wanted[32] = "";
  if (readlink(getenv("FAILING_CALLS"), wanted, sizeof wanted - 1) < 0 || strcmp(wanted, kind) != 0) return 0;
  char name[64];
  char target[PATH_MAX] = "";
  snprintf(name, sizeof name, "/proc/self/fd/%d", file);
  if (path[0] != '/' && readlink(name, target, sizeof target - 1) > 0) path = target;
  if (strstr(path, getenv("FAILING_DATA")) != path) return 0;
  const int is_spared = random() % 2 == 0;
  if ((calls++ > 0 && is_spared) || write(tally, "x", 1) != 1) return 0;
  errno = error;
  return 1;
}

#define NEXT(call) ((__typeof__(&call))dlsym(RTLD_NEXT, #call))

static int open_or_fail(int at, const char* path, int flags, va_list more) {
  const int mode = flags & O_CREAT ? va_arg(more, int) : 0;
  return fails("open", at, path, EMFILE) ? -1 : (int)syscall(SYS_openat, at, path, flags, mode);
}

int open(const char* path, int flags, ...) {
  va_list more;
  va_start(more, flags);
  const int file = open_or_fail(AT_FDCWD, path, flags, more);
  va_end(more);
  return file;
}

int openat(int at, const char* path, int flags, ...) {
  va_list more;
  va_start(more, flags);
  const int file =
      flags & O_DIRECTORY && fails("list", at, path, EIO) ? -1 : open_or_fail(at, path, flags, more);
  va_end(more);
  return file;
}

int stat(const char* path, struct stat* status) {
  return fails("stat", -1, path, EIO) ? -1 : NEXT(stat)(path, status);
}

int fstat(int file, struct stat* status) {
  return fails("stat", file, "", EIO) ? -1 : NEXT(fstat)(file, status);
}

int fstatvfs(int file, struct statvfs* status) {
  return fails("statvfs", file, "", EIO) ? -1 : NEXT(fstatvfs)(file, status);
}

int mkdir(const char* path, mode_t mode) {
  return fails("mkdir", -1, path, ENOSPC) ? -1 : NEXT(mkdir)(path, mode);
}

int rename(const char* from, const char* to) {
  return fails("rename", -1, from, EIO) ? -1 : NEXT(rename)(from, to);
}

int remove(const char* path) { return fails("remove", -1, path, EIO) ? -1 : NEXT(remove)(path); }

int unlinkat(int at, const char* path, int flags) {
  return fails("remove", at, path, EIO) ? -1 : NEXT(unlinkat)(at, path, flags);
}

ssize_t pread(int file, void* to, size_t size, off_t offset) {
  return fails("read", file, "", EIO) ? -1 : NEXT(pread)(file, to, size, offset);
}

ssize_t pwrite(int file, const void* from, size_t size, off_t offset) {
  return fails("write", file, "", ENOSPC) ? -1 : NEXT(pwrite)(file, from, size, offset);
}
