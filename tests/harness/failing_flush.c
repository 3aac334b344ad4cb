// Preloaded into a node, this fails every sync of a component, and none of the log. With $HANG, they never end.
#include <errno.h>
#include <fnmatch.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int file) {
  char name[PATH_MAX];
  char target[PATH_MAX] = "";
  snprintf(name, sizeof name, "/proc/self/fd/%d", file);
  if (readlink(name, target, sizeof target - 1) < 0 || fnmatch("*.component*", target, 0) != 0)
    return (int)syscall(SYS_fdatasync, file);
  while (getenv("HANG")) sleep(1);
  errno = EIO;
  return -1;
}
