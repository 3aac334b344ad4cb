// Watches the servers while they are loaded.
#pragma once

#include "grid/run/crew.h"
#include "grid/run/results.h"

namespace millrace::grid {

// Asking can take seconds when a node is down, so it has threads of its own. Thread-safe.
class Monitor {
 public:
  // Unless `active`, it leaves the servers alone and reports zeros for them.
  Monitor(Site& site, const Target& target, bool active) : site_(site), target_(target), active_(active) {}

  void start();
  void stop() { crew_.stop(); }

  // With the last figures that came from the servers.
  Sample recent() const;
  // Asks them first.
  Sample fresh();

 private:
  void read_usage();
  void read_storage(HttpClient& http);

  Site& site_;
  const Target& target_;
  bool active_;
  mutable std::mutex mutex_;
  Usage usage_;
  Storage storage_;
  Crew crew_;
};

}  // namespace millrace::grid
