// Preloaded into a node, this lets it create $COMPONENTS_MAX components. At the next it creates the file that
// $HUNG_FILE names, and hangs.
#define _GNU_SOURCE
#include <linux/fcntl.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int open(const char* path, int flags, unsigned mode) {
  static atomic_int created;
  if (strstr(path, ".component") && (flags & O_CREAT) && access(path, F_OK) != 0 &&
      ++created > atoi(getenv("COMPONENTS_MAX"))) {
    syscall(SYS_openat, AT_FDCWD, getenv("HUNG_FILE"), O_CREAT | O_WRONLY, 0600);
    for (;;) pause();
  }
  return (int)syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
