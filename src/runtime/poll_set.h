// Sockets that the kernel watches together.
#pragma once

#include <sys/epoll.h>

#include <algorithm>
#include <span>

#include "runtime/descriptor.h"

namespace millrace {

// Level-triggered: a socket is reported for as long as it is ready. Remove one before closing it.
class PollSet {
 public:
  // Readable while any of the sockets is ready.
  int descriptor() const { return set_.number(); }

  // False if the kernel has no room for it.
  [[nodiscard]] bool add(int socket, uint32_t events, void* owner) {
    epoll_event event{events, {.ptr = owner}};
    return epoll_ctl(descriptor(), EPOLL_CTL_ADD, socket, &event) == 0;
  }
  void remove(int socket) { epoll_ctl(descriptor(), EPOLL_CTL_DEL, socket, nullptr); }

  // Fills `events` with some of those that are ready, without waiting. They take turns.
  std::span<epoll_event> ready(std::span<epoll_event> events) const {
    return events.first(std::max(epoll_wait(descriptor(), events.data(), std::ssize(events), 0), 0));
  }

 private:
  Descriptor set_{epoll_create1(EPOLL_CLOEXEC)};
};

}  // namespace millrace
