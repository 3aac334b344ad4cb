#include "node/auditing.h"

#include "audit/listing.h"
#include "base/client_event.h"
#include "node/node.h"
#include "partition/routing/audit_notes.h"
#include "query/parse/overloaded.h"

namespace millrace::node {
namespace {

using Actions = std::vector<audit::Action>;

constexpr const char* kCorrect = "CORRECT";

audit::Actor actor_of(const Caller& caller) {
  return {caller.user, host_of_client(caller.address), audit::Port::kListen};
}

Actions actions_of(const catalog::Administer& request, const catalog::State& state) {
  using namespace catalog;
  const auto restore = [](const std::string& name, const char* step) {
    return Actions{{"RESTORE", name, step}};
  };
  const auto name_of = [&](uint32_t id) {
    const auto schema = find(state.schemas, id);
    return schema ? schema->name : state.name_of(id).value_or("");
  };
  return std::visit(
      query::Overloaded{
          [](const SetNodeState& set) {
            return Actions{{"DRAIN", set.node, set.state == NodeState::kActive ? "undo" : ""}};
          },
          [](const RemoveNode& remove) { return Actions{{"DRAIN", remove.node, "remove"}}; },
          [](const FinalizeUpgrade& upgrade) {
            return Actions{{"FINALIZE UPGRADE", "", fmt::format("layout {}", upgrade.layout)}};
          },
          [](const SetLocked& set) {
            Actions actions;
            for (const std::string& user : set.users)
              actions.push_back({set.is_locked ? "LOCK" : "UNLOCK", user});
            return actions;
          },
          [&](const AddUsers& add) {
            Actions actions;
            for (const User& user : add.users) {
              if (!state.users.contains(user.name)) actions.push_back({"RESTORE", user.name, "create role"});
            }
            return actions;
          },
          [&](const CreateTable& create) { return restore(create.table.name, "create table"); },
          [&](const AlterTable& alter) { return restore(alter.table.name, "alter table"); },
          [&](const CreateReferenceTable& create) { return restore(create.table.name, "create table"); },
          [&](const CreateView& create) { return restore(create.view.name, "create materialized view"); },
          [&](const PutPlainView& put) { return restore(put.view.name, "create view"); },
          [&](const CreateSource& create) { return restore(create.source.name, "create subscription"); },
          [&](const CreateSchema& create) { return restore(create.name, "create schema"); },
          [&](const AlterSchema& alter) { return restore(name_of(alter.id), "alter schema"); },
          [&](const SetComments& set) { return restore(name_of(set.id), "comment"); },
          [&](const DropTable& drop) { return restore(drop.name, "drop table"); },
          [&](const DropView& drop) { return restore(drop.name, "drop view"); },
      },
      request.change);
}

void note(audit::Log& log, const ClientEvent& event) {
  audit::Actor actor{event.user, host_of_client(event.client), audit::Port::kListen};
  switch (event.kind) {
    case ClientEvent::Kind::kLogin:
      return event.refusal ? log.note_failed_login(std::move(actor), *event.refusal)
                           : log.note_login(std::move(actor));
    case ClientEvent::Kind::kRequest:
      return log.note_refusal(std::move(actor), "REQUEST", *event.refusal);
    case ClientEvent::Kind::kRecovery:
      return audit::Attempt(log, std::move(actor), {"RECOVER"}).succeed();
  }
}

audit::Action action_on(const audit::Log& log, partition::TableId table, std::string name,
                        const audit::Author& author) {
  return {std::move(name), log.state()->name_of(table).value_or(""), author.detail};
}

void count(audit::Log& log, const audit::Author& author, std::string action, partition::TableId table,
           audit::Outcome outcome) {
  log.fold(audit::Section::kEdits, author.actor, action_on(log, table, std::move(action), author), outcome,
           "");
}

// Gives the error unless all rows of edits are on two disks.
Task<std::optional<Error>> save_edits(audit::Log& log) {
  const std::set sections{audit::Section::kEdits};
  try {
    co_await log.require_saved(sections);
  } catch (const Error& error) {
    co_return error;
  }
  co_return std::nullopt;
}

}  // namespace

Auditing::Auditing(Node& node, audit::RunOnDisk run_on_disk, Duration scrub_every)
    : log(node.rpc, node.catalog, std::move(run_on_disk), {.scrub_every = scrub_every}) {
  using partition::AnnounceCorrections;
  using partition::NoteCorrection;
  using partition::NoteRequest;
  handlers_ = {
      node.rpc.listen<ClientEvent>([this, &node](const Address& from, const ClientEvent& event) {
        if (from == node.rpc.self()) note(log, event);
      }),
      node.rpc.listen<NoteCorrection>([this](const Address& /*from*/, const NoteCorrection& note) {
        count(log, note.author, kCorrect, note.table, audit::Outcome::kUnknown);
      }),
      node.rpc.serve<NoteCorrection>(
          [this](Caller /*caller*/, NoteCorrection note) -> Task<NoteCorrection::Reply> {
            count(log, note.author, kCorrect, note.table, audit::Outcome::kOk);
            co_await log.saved();
            co_return {};
          }),
      node.rpc.serve<NoteRequest>([this](Caller /*caller*/, NoteRequest note) -> Task<NoteRequest::Reply> {
        count(log, note.author, note.action, note.table, audit::Outcome::kUnknown);
        co_return co_await save_edits(log);
      }),
      node.rpc.serve<AnnounceCorrections>(
          [this](Caller /*caller*/, AnnounceCorrections note) -> Task<AnnounceCorrections::Reply> {
            const Duration lasts = log.announce(audit::Section::kEdits, note.author.actor,
                                                action_on(log, note.table, kCorrect, note.author)) -
                                   log.runtime().now();
            if (co_await save_edits(log)) co_return std::nullopt;
            co_return lasts;
          }),
  };
  node.catalog.wrap_commands(
      [this, &node](const Caller& caller, const catalog::Administer& request, Task<> change) {
        return audit::audited(&log, actor_of(caller), actions_of(request, *node.catalog.state()),
                              std::move(change));
      });
  node.queries.add_table(
      {"millrace", "audit_log", audit::columns(), nullptr, [&node](const query::Viewer& viewer) {
         return audit::list_rows(node.rpc, node.catalog, viewer.user);
       }});
}

void Auditing::note_backup(const Caller& caller, const backup::BackupStatus& status) {
  using enum backup::BackupStatus::State;
  // A command that is killed tells no outcome.
  constexpr size_t kRunningMax = 100;
  if (backups_.size() == kRunningMax && !backups_.contains(status.id)) backups_.erase(backups_.begin());
  audit::Attempt& attempt =
      backups_.try_emplace(status.id, log, actor_of(caller), audit::Action{"BACKUP"}).first->second;
  attempt.begin();
  if (status.state == kRunning) return;
  status.state == kSucceeded ? attempt.succeed() : attempt.fail(Error("58000", "the backup has failed"));
  backups_.erase(status.id);
}

}  // namespace millrace::node
