// What a route is given, and the routes themselves.
#pragma once

#include "catalog/access/login.h"
#include "server/http/connection.h"

namespace millrace::server::http {

// A request whose sender has been let in. A route responds, or throws Error before it has begun to.
struct Call {
  const Services& services;
  Connection& connection;
  const Request& request;
  catalog::Login login;
  Instant arrived_at = services.runtime.now();

  audit::Actor actor() const;
  // Tells the audit log, if the error is a refusal.
  void audit_failure(std::string_view action, const Error& error) const;

  // Throws unless the user has the right now.
  void require(Right right, uint32_t relation, std::string_view name) const;

  // The catalog, which is confirmed first unless it gives the user the right on a relation of that name. So a
  // refusal never rests on an old copy.
  Task<std::shared_ptr<const catalog::State>> catalog_for(Right right, std::string relation) const;
};

Task<> post_sql(const Call& call);
Task<> post_records(const Call& call, std::string table);
Task<> get_subscribe(const Call& call);
bool asks_for_events(const Request& request);
// In place of a 503, since a browser's EventSource gives up for good at any status but 200.
Task<> ask_to_subscribe_again(Connection& connection, Error error);
Task<> get_views(const Call& call);
Task<> get_metrics(const Call& call);
// The console's file at the request's path. False if there is none.
Task<bool> get_console(const Call& call);

// {"code": ..., "message": ...}
std::string to_json(const Error& error);
// The status and the headers that go with an error.
Response response_for(const Error& error);
// The same for a request whose login may have been refused, or have ended.
Response response_for(const Error& error, const Request& request);
Task<> respond_with(Connection& connection, Error error, Response response);

}  // namespace millrace::server::http
