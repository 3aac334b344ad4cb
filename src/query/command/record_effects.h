// What a session's statement and transaction may have done to records, which no failure undoes. Every error
// passes through this on its way to the client, so that its code says what happened and not where it arose.
#pragma once

#include <set>

#include "base/error.h"

namespace millrace::query {

class RecordEffects {
 public:
  // What is known of a statement before it writes.
  struct Statement {
    bool repeats_safely = true;  // Running it again after a part of it gives what one run does.
    bool is_load = true;         // Its errors never say that nothing was saved.
  };

  void end_statement() { describe_statement({}); }
  void end_transaction() { *this = {}; }

  // Call it once the table's definition is saved.
  void describe_statement(Statement statement) {
    statement_ = statement;
    has_written_ = false;
  }
  void note_unrepeatable() { statement_.repeats_safely = false; }
  void note_read(uint32_t table) { tables_read_.insert(table); }
  void forget_read(uint32_t table) { tables_read_.erase(table); }
  // Whether the transaction has. Once it changes such a table, a second run of it would read something else.
  bool has_read(uint32_t table) const { return tables_read_.contains(table); }
  // By a statement of the transaction that has ended.
  void note_use_of_now() { has_used_now_ = true; }
  bool has_used_now() const { return has_used_now_; }
  // Records have changed, or may yet.
  void note_write();
  bool has_statement_written() const { return has_written_; }

  // Gives 40003 in place of an error that would hide a change, or invite a retry that is harmful.
  Error as_told(const Error& error, bool in_block) const;

 private:
  Statement statement_;
  bool has_written_ = false;      // The statement.
  bool must_not_repeat_ = false;  // The transaction.
  bool has_used_now_ = false;
  std::set<uint32_t> tables_read_;
};

}  // namespace millrace::query
