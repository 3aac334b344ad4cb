// What work costs a simulated node, so that too much of it makes the node slow, as it would a real one.
#pragma once

#include <map>
#include <string>

#include "base/time.h"

namespace millrace::sim {

using Cost = std::chrono::nanoseconds;

// The defaults are near what a small virtual machine takes, with TLS. Clients pay nothing.
struct Costs {
  // With one, the workers get only what the loop leaves. With more, the loop has one to itself.
  size_t cores = 1;

  // On the loop.
  Cost event = 2us;
  Cost message = 15us;   // To send one, and again to receive it.
  Cost byte = 2ns;       // Likewise.
  Cost handshake = 2ms;  // At each end of a new link.

  // On workers. Real code takes no simulated time, so it is priced by the metrics that count it.
  Cost job = 20us;
  std::map<std::string, Cost> counted;

  // On the network. A node opens or accepts one link at a time.
  Cost opening = 20ms;
  Cost reaching = 0ms;  // What a new link then waits, beside any others.
  Cost byte_on_link = 8ns;
};

}  // namespace millrace::sim
