// One client that has logged in: the simple and the extended query protocols.
#pragma once

#include "catalog/access/login.h"
#include "server/pg/insert_batch.h"
#include "server/pg/portal_table.h"

namespace millrace::server::pg {

class Conversation {
 public:
  Conversation(const Services& services, Wire& wire, catalog::Login login);

  query::Session& session() { return session_; }

  // Until the client leaves. Throws Error if it has to be sent away.
  Task<> run();

 private:
  // Of the messages since the last Sync, as a part of a driver's batch. See sync().
  struct Parts {
    size_t inserts = 0;
    bool has_others = false;
    bool is_later = false;
    bool awaits_next = false;  // Nothing has been bound since the last part.
  };

  Task<> converse();
  Task<> end_with_login();
  Task<> await_client();
  Task<Message> next_message();
  Task<> handle(Message message);
  Task<> sync();
  Task<> end_batch();
  Task<std::vector<query::Statement>> statements_to_prepare(std::string_view sql);
  Task<> run_simple(std::string_view sql);
  Task<> parse(Message message);
  Task<> bind(Message message);
  Task<> describe(Message message);
  Task<> execute(Message message);
  Task<> execute_cursor(std::string name, size_t rows_max);
  void close(Message& message);
  void report_ready();

  Runtime& runtime_;
  catalog::Service& catalog_;
  Wire& wire_;
  bool has_logged_in_;
  InputCharge parsed_{runtime_};
  std::optional<query::Statement> last_prepared_;  // See statements_to_prepare().
  query::Session session_;
  Runner runner_;
  Signal terminated_{runtime_};
  InsertBatch inserts_{wire_, session_, runner_};
  Parts parts_;
  bool is_idle_ = false;  // The client has had all its answers, and has sent nothing since.
  bool awaits_message_ = false;
  PortalTable portals_{runtime_, session_};
};

}  // namespace millrace::server::pg
