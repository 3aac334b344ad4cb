// Preloaded into a node, this adds a byte to the file $SYNCS_FILE for each sync that blocks the event loop.
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

// The loop's thread has the program's name, and workers have that of their pool.
static int count_and_sync(long call, int file) {
  char thread[16] = "";
  prctl(PR_GET_NAME, thread);
  if (strcmp(thread, "millrace") == 0) {
    const int tally = open(getenv("SYNCS_FILE"), O_WRONLY | O_APPEND | O_CREAT, 0600);
    if (write(tally, ".", 1) != 1) abort();
    close(tally);
  }
  return (int)syscall(call, file);
}

int fsync(int file) { return count_and_sync(SYS_fsync, file); }
int fdatasync(int file) { return count_and_sync(SYS_fdatasync, file); }
