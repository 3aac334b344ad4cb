#include "partition/routing/audit_notes.h"

#include "base/client_event.h"

namespace millrace::partition {

bool is_client(const Network& network, const Address& peer) {
  return network.credentials(peer) != nullptr || !host_of_client(peer).empty();
}

std::optional<audit::Author> author_of(const Rpc& rpc, const Caller& caller) {
  if (!is_client(rpc.runtime().network(), caller.address)) return std::nullopt;
  return audit::Author{{caller.user, host_of_client(caller.address), audit::Port::kListen}};
}

Task<> note_request(Rpc& rpc, Caller caller, TableId table, std::string_view action) {
  const std::optional<audit::Author> author = author_of(rpc, caller);
  if (!author) co_return;
  const NoteRequest note{*author, table, std::string(action)};
  // The call fails only in a process that has no log.
  const Result<NoteRequest::Reply> reply = co_await rpc.call(rpc.self(), note, 24h);
  if (reply && *reply) throw Error(**reply);
  // A client whose link has broken meanwhile has no credentials, and would pass for a node.
  if (!caller.user.empty() && rpc.runtime().network().credentials(caller.address) == nullptr)
    throw Error(sqlstate::kUnavailable, "the client has left");
}

CorrectionWatch::CorrectionWatch(Router& router, const TableDef& table,
                                 const std::optional<audit::Author>& author)
    : router_(router) {
  // A restore has rows of its own.
  if (!author || !table.options.version_column || table.is_restoring) return;
  note_ = {*author, table.id};
  name_ = table.name;
}

CorrectionWatch::~CorrectionWatch() {
  if (note_) router_.rpc().send(router_.rpc().self(), *note_);
}

bool CorrectionWatch::is_audited() const {
  if (!note_) return true;
  const Router::Announced& announced = router_.announced_corrections();
  const auto found = announced.find(std::tie(name_, note_->author.actor, note_->author.detail));
  return found != announced.end() && router_.runtime().now() < found->second;
}

Task<bool> CorrectionWatch::announce() {
  if (is_audited()) co_return true;
  Rpc& rpc = router_.rpc();
  const Instant began = rpc.runtime().now();
  const AnnounceCorrections request{note_->author, note_->table};
  // The call fails only in a process that has no log.
  const AnnounceCorrections::Reply lasts = (co_await rpc.call(rpc.self(), request, 24h)).value_or(1h);
  if (!lasts) co_return false;
  Router::Announced& announced = router_.announced_corrections();
  std::erase_if(announced, [&](const auto& each) { return each.second <= began; });
  announced[{name_, request.author.actor, request.author.detail}] = began + *lasts;
  co_return true;
}

Task<> CorrectionWatch::finish(std::span<const Outcome> outcomes, bool is_in_doubt) {
  if (!note_) co_return;
  if (std::ranges::count(outcomes, Outcome::kCorrected) > 0) {
    if (co_await router_.rpc().call(router_.rpc().self(), *note_, 1min)) note_.reset();
  } else if (!is_in_doubt) {
    note_.reset();
  }
}

}  // namespace millrace::partition
