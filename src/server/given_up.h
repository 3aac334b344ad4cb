// A client that has closed its end may have given up, and run its statement again on another connection.
#pragma once

#include "query/statement.h"
#include "server/socket.h"

namespace millrace::server {

// Call it just before the statement begins. Others run all the same, for clients that send and leave.
inline void refuse_if_given_up(const query::Statement& statement, Socket& socket) {
  if (!statement.may_undo_later_work() || !socket.hung_up()) return;
  throw Error(sqlstate::kUnavailable,
              "the statement had yet to begin, and its connection was closed meanwhile; send it again");
}

}  // namespace millrace::server
