// The cluster's HTTP interface, used as any program would use it.
#pragma once

#include <simdjson.h>

#include <functional>
#include <memory>
#include <vector>

#include "base/access.h"
#include "base/network.h"
#include "base/time.h"
#include "runtime/tls.h"

namespace millrace::grid {

class Connection;

// How to reach the nodes' HTTP ports.
struct HttpAccess {
  std::vector<Address> nodes;
  TlsContext tls;  // May be null.
  Credentials credentials;
  bool accepts_gzip = false;  // For what it follows.
};

// Talks to one node until that fails, and then to the next. Calls block, and throw kUnavailable after moving
// on.
class HttpClient {
 public:
  struct Reply {
    unsigned status = 0;
    std::string body;
  };

  HttpClient(HttpAccess access, size_t first_node, Duration timeout);
  ~HttpClient();

  // Another client, for long statements. It begins at a node that has just answered, and not at a silent one.
  HttpClient patient(Duration timeout);

  Reply get(std::string_view target);
  Reply post(std::string_view target, std::string_view content_type, std::string_view body);
  // Hands over a streamed reply line by line, until `on_line` returns false or the stream fails.
  void follow(std::string_view target, const std::function<bool(std::string_view)>& on_line);

  // The statement's rows, valid until the next call. Tries again for `patience` while a retry can help.
  simdjson::dom::array sql(std::string_view statement, Duration patience = 30s);

 private:
  // `on_body` may consume the body so far, and returns whether to go on.
  Reply exchange(std::string_view method, std::string_view target, std::string_view content_type,
                 std::string_view body, const std::function<bool(std::string&)>& on_body);
  void move_on();

  HttpAccess access_;
  size_t node_;
  Duration timeout_;
  std::unique_ptr<Connection> connection_;
  simdjson::dom::parser json_;
};

// Repeats `attempt` while it throws kUnavailable and `go_on` says so.
void retry(const std::function<void()>& attempt, const std::function<bool()>& go_on);

std::string url_encode(std::string_view text);

}  // namespace millrace::grid
