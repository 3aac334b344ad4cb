// How a node tells its own audit log of changes that are no statements. Those that are alike share a row.
#pragma once

#include "base/actor.h"
#include "base/rpc.h"
#include "partition/routing/router.h"

namespace millrace::partition {

// One that has the cluster's secret presents no credentials.
bool is_client(const Network& network, const Address& peer);
// Nothing for a node.
std::optional<audit::Author> author_of(const Rpc& rpc, const Caller& caller);

// An administrator's request is about to change a table. It must not, if the reply has an error.
struct NoteRequest {
  static constexpr std::string_view kName = "audit.note_request";
  using Reply = std::optional<Error>;

  audit::Author author;
  TableId table = 0;
  std::string action;
};

// Throws if the request must not run. It does nothing for a node's.
Task<> note_request(Rpc& rpc, Caller caller, TableId table, std::string_view action);

// A write is about to replace records by higher versions. The reply says for how long the row that has been
// saved for that stands for the author's corrections of this table, or is empty if none could be saved.
struct AnnounceCorrections {
  static constexpr std::string_view kName = "audit.announce_corrections";
  using Reply = std::optional<Duration>;

  audit::Author author;
  TableId table = 0;
};

// A write has replaced records by higher versions. As a one-way message, it may have.
struct NoteCorrection {
  static constexpr std::string_view kName = "audit.note_correction";
  using Reply = std::monostate;

  audit::Author author;
  TableId table = 0;
};

// Lives while a write that may correct records is under way. It does nothing without an author or versions.
//
// Nobody knows beforehand whether a write will correct a record. So leaders refuse the corrections of one
// that is not audited, and its sender then announces them and tries again. New records never wait for the
// audit log, and a steady stream of corrections does so once an hour.
class CorrectionWatch {
 public:
  CorrectionWatch(Router& router, const TableDef& table, const std::optional<audit::Author>& author);
  CorrectionWatch(const CorrectionWatch&) = delete;
  CorrectionWatch& operator=(const CorrectionWatch&) = delete;
  ~CorrectionWatch();

  // For OnConflict::is_audited.
  bool is_audited() const;
  // Has the row saved. False if the audit log does not take it.
  Task<bool> announce();
  // Await it before acknowledging the write. If that `is_in_doubt`, a try of it got no answer.
  Task<> finish(std::span<const Outcome> outcomes, bool is_in_doubt);

 private:
  Router& router_;
  std::string name_;                    // The table's, which the row has.
  std::optional<NoteCorrection> note_;  // Until it is known to be told, or needless.
};

}  // namespace millrace::partition
