// Tells a loop's links when to read and write.
#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>

#include "runtime/outbox.h"
#include "runtime/poll_set.h"
#include "runtime/post_queue.h"
#include "runtime/stream.h"

namespace millrace {

class Link;

// Asio watches one descriptor for all the links that may wake the loop. Nobody watches the quiet ones, so
// their senders pay for no wake-up either, and one system call finds those that have anything.
class LinkPoller {
 public:
  enum class Watch : uint8_t { kNone, kQuietly, kForInput, kForInputAndRoom };

  LinkPoller(boost::asio::io_context& io, PostQueue& posts);
  ~LinkPoller();

  PauseWatch& pauses() { return posts_.pauses(); }

  // False if the kernel has no room, and the link is then not watched.
  [[nodiscard]] bool rewatch(Link& link, int socket, Watch before, Watch after);
  // Calls link->write() at the end of the turn.
  void write_soon(std::shared_ptr<Link> link);
  void collect();

  Stream::Scratch scratch;
  Parcel parcel;

 private:
  PollSet& set_for(Watch watch) { return watch == Watch::kQuietly ? quiet_ : waking_; }
  void await_events();
  // Returns how many were ready.
  size_t serve(const PollSet& set);

  PostQueue& posts_;
  PollSet waking_;
  PollSet quiet_;
  size_t quiet_count_ = 0;
  boost::asio::posix::stream_descriptor alarm_;
  std::vector<std::shared_ptr<Link>> to_write_;
};

}  // namespace millrace
