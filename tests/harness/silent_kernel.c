// Preloaded, it hides both ways in which the kernel says who owns a socket.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>

int socket(int domain, int type, int protocol) {
  if (domain != AF_NETLINK) return ((__typeof__(&socket))dlsym(RTLD_NEXT, "socket"))(domain, type, protocol);
  errno = EAFNOSUPPORT;
  return -1;
}

FILE* fopen64(const char* path, const char* mode) {
  if (strstr(path, "/proc/net/") != path)
    return ((__typeof__(&fopen64))dlsym(RTLD_NEXT, "fopen64"))(path, mode);
  errno = ENOENT;
  return NULL;
}
