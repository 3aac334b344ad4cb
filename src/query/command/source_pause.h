// Stopping the readers of Kafka subscriptions for a statement that changes how they read, and starting them.
#pragma once

#include "query/command/command.h"

namespace millrace::query {

// For the change that enables `source`. A reader whose term is missing can only be slower to finish.
Task<catalog::SourceDef::Terms> reader_terms(Engine& engine, catalog::SourceDef source,
                                             partition::TablePtr table);

// Enables a subscription that is still paused. If that fails, the nodes try again after catalog::kPauseMax.
Task<> resume(catalog::Service& catalog, std::string name);

// The statement saves resuming() with its own change. If it fails before that, this enables them again.
class SourcePause {
 public:
  SourcePause(SessionState& session, Environment& environment)
      : session_(session), environment_(environment) {}
  SourcePause(const SourcePause&) = delete;
  ~SourcePause();

  // Pauses those that are enabled, gives all their readers some seconds to finish, and brings the
  // environment's catalog up to date. A name may be that of a dropped subscription. It does nothing in a
  // transaction block, or after other changes of the same transaction. The statement must then check that the
  // passes are closed.
  Task<> begin(std::vector<std::string> names);
  // A change for each that was paused.
  Task<std::vector<catalog::AlterSource>> resuming() const;
  // Call once those changes are the transaction's.
  void end() { paused_.clear(); }

 private:
  SessionState& session_;
  Environment& environment_;
  std::vector<std::string> paused_;
};

}  // namespace millrace::query
