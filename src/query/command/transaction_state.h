// The changes to the catalog and to reference tables that a transaction has made, and only its own session
// sees. Nothing is locked: saving them fails if another transaction has got in their way.
#pragma once

#include "query/command/named_objects.h"
#include "query/command/session_audit.h"
#include "query/engine.h"

namespace millrace::query {

using CatalogPtr = std::shared_ptr<const catalog::State>;

// Cheap to copy, which is what a savepoint does.
class TransactionState {
 public:
  explicit TransactionState(Engine& engine) : engine_(&engine) {}

  bool empty() const { return edits_.empty(); }
  // Dates the request that will save it. See catalog::Service::change_for_request().
  void set_asked_at(Instant time) { asked_at_ = time; }

  // This node's copy of the catalog, with the draft's changes. Throws kChangedMeanwhile if they no longer
  // fit. It moves added rows onto the newest table, so it is not for the middle of a statement.
  Task<CatalogPtr> catalog();
  // The copy that catalog() has just built on. Null if there are no changes.
  CatalogPtr base() const { return empty() ? nullptr : base_; }

  // Adds all the steps, or throws. `seen` is what catalog() last gave. Only the first step may create
  // anything. From then on the draft is good only while `authority` holds in the committed catalog.
  // `statement` is their number in the session's audit.
  void add(const CatalogPtr& seen, std::vector<catalog::Step> steps, catalog::Authority authority,
           uint64_t statement);
  // Unlike other changes to a reference table, this does not conflict with those of other transactions.
  Task<> add_rows(CatalogPtr seen, uint32_t reference_table, Batch rows, catalog::Author actor);

  // What saving it now would drop, beyond what its steps name. From then on it fails rather than drop more.
  Task<std::vector<catalog::Dropped>> cascaded();
  // Makes the changes in the catalog, as one. After kUnavailable they may or may not have been made. It runs
  // to its end even if the caller stops waiting.
  Task<> save() &&;
  // Whether a stream table's definition differs from the catalog's.
  bool defines(partition::TableId table) const;
  // Saves only that definition, so that records can be written. Returns the table as the catalog has it. A
  // new table brings its schema, its views and their retentions. A shorter retention stays in the draft,
  // since other changes may be what makes it safe.
  Task<partition::TablePtr> save_definition(partition::TablePtr table, SessionAudit& audit);

 private:
  struct Edit {
    catalog::Step step;
    uint32_t created = 0;  // The draft id that it takes, if any.
    // If it only adds rows to a reference table: how many that had.
    std::optional<size_t> rows_before;
    std::shared_ptr<Holding> holding;
    bool only_shortens_retention = false;
    std::set<uint64_t> statements;  // That it comes from.
    NamedObjects named;
  };
  using Edits = std::vector<std::shared_ptr<const Edit>>;

  void record(const CatalogPtr& seen, std::vector<Edit> edits, catalog::Authority authority);
  void keep(Edit edit);
  Task<Edit> with_rows(catalog::ReferenceTable table, Batch added) const;
  Task<> move_added_rows_to(const catalog::State& state);
  catalog::Together change(const catalog::State& state) const;
  Task<> propose();
  Task<> announce_views() const;
  Task<partition::TablePtr> save_alteration(partition::TablePtr table, SessionAudit& audit);
  Task<partition::TablePtr> save_new_table(partition::TablePtr table, SessionAudit& audit);
  // `state` after a part of this draft. Throws 0A000 if that needs the rest, or gets in its way.
  catalog::State drafted_part(const catalog::State& state, TransactionState part,
                              const std::string& table) const;
  Task<> save_part(TransactionState part) const;

  Engine* engine_;
  Instant asked_at_ = Instant::max();
  Edits edits_;
  catalog::Authority authority_;
  std::optional<std::set<uint32_t>> may_drop_;  // As in catalog::Together.
  // The state that the edits were last applied to, and their result. Null if that must be done again.
  CatalogPtr base_;
  CatalogPtr result_;
};

}  // namespace millrace::query
