// A conversation's portals, by name.
#pragma once

#include <set>

#include "server/pg/runner.h"

namespace millrace::server::pg {

// Whoever runs a portal shares it, since its own statement may close it.
class PortalTable final : public query::Portals {
 public:
  PortalTable(Runtime& runtime, query::Session& session) : runtime_(runtime), session_(session) {
    session.set_portals(this);
  }
  PortalTable(const PortalTable&) = delete;
  ~PortalTable() override { session_.set_portals(nullptr); }

  // Throws if the name is taken, also by a cursor, or there are too many. The unnamed one replaces the last.
  void add(const std::string& name, Portal portal);
  // Throws if there is none.
  std::shared_ptr<Portal> at(const std::string& name) const;
  // Call after each message and statement. If that has failed, its client drops the rows that FETCH has given
  // it, so their portals must not go on.
  void end_fetches(bool has_failed);

  bool has(const std::string& name) const override { return portals_.contains(name); }
  std::unique_ptr<query::Execution> fetch(const std::string& name, uint64_t rows) override;
  void close(const std::string& name) override { portals_.erase(name); }
  void close_since(uint64_t number) override;

 private:
  Runtime& runtime_;
  query::Session& session_;
  std::map<std::string, std::shared_ptr<Portal>> portals_;
  std::set<std::string> fetched_;
};

}  // namespace millrace::server::pg
