// Requests to other people's HTTP servers.
#pragma once

#include <map>
#include <optional>
#include <stop_token>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/time.h"

namespace millrace {

struct HttpRequest {
  std::string method = "GET";
  std::string url;                   // Of http or https. Redirects are not followed.
  std::vector<std::string> headers;  // Each as "Name: value".
  std::optional<Bytes> body;
  std::string user;
  std::string password;
  // As in "aws:amz:eu-west-1:s3". If it is given, the user and password sign the request, and are not sent.
  // The path and the query must be in AWS's canonical form already.
  std::string signed_for;
  std::string authorities;  // Certificates in PEM, to trust in place of the system's.
  Duration silence_max = 30s;
  std::optional<Duration> timeout;  // For the whole request.
  size_t response_bytes_max = size_t{16} << 20;
  bool needs_body = true;  // If not, a status is a whole response, however its body ends.
};

struct HttpResponse {
  int status = 0;
  Bytes body;
  std::map<std::string, std::string, std::less<>> headers;  // By their names in lower case.
};

// Blocks, on any thread, and keeps the connection for that thread's next request. Fails with kUnavailable if
// no whole response came, and with another code if asking again cannot help. It heeds `stop` within a second.
Result<HttpResponse> send_http(const HttpRequest& request, const std::stop_token& stop = {});

// Leaves only letters, digits, "-._~" and the characters of `kept` as they are.
std::string percent_encoded(std::string_view text, std::string_view kept = "");

}  // namespace millrace
