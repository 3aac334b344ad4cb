// One client that has logged in: the simple and the extended query protocols.
#pragma once

#include "catalog/login.h"
#include "server/pg/insert_batch.h"

namespace millrace::server::pg {

class Conversation {
 public:
  Conversation(const Services& services, Wire& wire, catalog::Login login);

  query::Session& session() { return session_; }

  // Until the client leaves. Throws Error if it has to be sent away.
  Task<> run();

  // Ends the running statement, if there is one.
  void cancel() { runner_.cancel(); }

 private:
  static constexpr size_t kPortalsMax = 10'000;

  Task<> converse();
  Task<Message> next_message();
  Task<> handle(Message message);
  Task<std::vector<query::Statement>> statements_of(std::string_view sql);
  Task<> run_simple(std::string_view sql);
  Task<> parse(Message message);
  void bind(Message& message);
  void check_room_for_portal() const;
  void describe(Message& message);
  Task<> execute(Message message);
  void close(Message& message);
  void report_ready();

  const query::Prepared& statement(const std::string& name);
  Portal& portal(const std::string& name);

  Runtime& runtime_;
  Wire& wire_;
  InputCharge parsed_{runtime_};
  query::Session session_;
  Runner runner_;
  Signal terminated_{runtime_};
  InsertBatch inserts_{wire_, session_, runner_};
  std::optional<query::Prepared> unnamed_;
  std::map<std::string, Portal> portals_;
  uint64_t blocks_ended_ = 0;
};

}  // namespace millrace::server::pg
