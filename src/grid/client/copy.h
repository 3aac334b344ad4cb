// Just enough of PostgreSQL's protocol to COPY into a cluster that asks for no password.
#pragma once

#include "grid/client/connection.h"

namespace millrace::grid {

// Calls throw the server's error, or kUnavailable. After that the session is of no more use.
class CopySession {
 public:
  CopySession(const Address& address, Duration timeout);

  void execute(std::string_view statement);
  // Returns the server's warning, if it gives one.
  std::string copy(std::string_view statement, std::string_view data);

 private:
  // Returns the last warning before a message of this type.
  std::string read_until(char type);

  Connection connection_;
  std::string unread_;
};

}  // namespace millrace::grid
