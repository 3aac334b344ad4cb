// The HTTP port: lets clients in, and hands each request to its route.
#pragma once

#include "server/access.h"
#include "server/http/call.h"

namespace millrace::server::http {

class Port {
 public:
  Port(const Services& services, TlsContext tls) : services_(services), tls_(std::move(tls)) {}

  Task<> serve(Socket& socket);

 private:
  Task<> serve_request(Connection& connection);
  Task<> answer(Connection& connection, const Request& request);
  Task<> log_in(Call& call, bool must_confirm);
  Task<catalog::Login> authenticate(std::string authorization, bool must_confirm);

  const Services& services_;
  TlsContext tls_;
  PasswordChecker passwords_;
};

}  // namespace millrace::server::http
