// A session's temporary tables.
//
// They are the reference tables of a small catalog of its own, whose only schema is pg_temp. Statements see
// that laid over the cluster's, so they need no rules of their own for these tables. Nothing of it is ever
// logged or stored.
#pragma once

#include "query/command/transaction_state.h"
#include "query/session_memory.h"

namespace millrace::query {

// Cheap to copy, which is how a transaction or a savepoint undoes its changes.
class TemporaryTables {
 public:
  enum class OnCommit : uint8_t { kPreserveRows, kDeleteRows, kDrop };

  bool operator==(const TemporaryTables& other) const { return contents_ == other.contents_; }

  // `shared` with these tables, which `user` owns there. Just `shared` if there are none.
  CatalogPtr laid_over(const CatalogPtr& shared, const std::string& user) const;

  // These three change nothing if they throw.
  void create(catalog::ReferenceTable table, OnCommit on_commit, SessionMemory& memory);
  // Makes those of the steps that are about these tables, and returns the others. Refuses any that would have
  // the cluster's catalog refer to one.
  std::vector<catalog::Step> take_steps(std::vector<catalog::Step> steps, SessionMemory& memory);
  void apply_on_commit();

  void drop_all();

 private:
  struct Table {
    OnCommit on_commit = OnCommit::kPreserveRows;
    SessionMemory::Held definition;
    SessionMemory::Held rows;
  };
  struct Contents {
    catalog::State catalog;
    std::map<uint32_t, Table> tables;
  };

  // A copy of the contents, with the steps made and no memory held for what they remove.
  std::shared_ptr<Contents> after(std::vector<catalog::Step> steps) const;
  void keep(std::shared_ptr<Contents> next, SessionMemory& memory);

  std::shared_ptr<const Contents> contents_;  // Null until the first is created.
};

}  // namespace millrace::query
