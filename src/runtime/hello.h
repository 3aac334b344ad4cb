// The first message on a connection to the --listen port.
#pragma once

#include "base/runtime.h"

namespace millrace {

// The dialler's greeting. Its messages follow without waiting for the answer, which is a Refusal.
struct Hello {
  Address from;
  Address to;
  Credentials credentials;
};

}  // namespace millrace
