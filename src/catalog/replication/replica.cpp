#include "catalog/replication/replica.h"

#include <spdlog/spdlog.h>

#include "catalog/access/fence.h"
#include "partition/table/placement.h"

namespace millrace::catalog {
namespace {

constexpr const char* kPath = "catalog-replica";
// Far more than can be proposed in the few seconds for which a proposal is retried.
constexpr size_t kOutcomesKept = 4096;
// Between two rounds of updates, so that a burst of changes costs the cluster a bounded number of messages.
constexpr Duration kPausePerNode = 100us;
constexpr Duration kGatherPatience = 500ms;
constexpr Duration kPieceSizeLifetime = 10s;  // Links can get slower.

consensus::GroupOptions options_in(const State& state) {
  auto options = partition::group_options(state.keepers, state.keeper_history, state.first_lineages);
  // Its commands are rare, and dropping a table is a way to empty a full disk.
  options.essential = true;
  return options;
}

}  // namespace

CatalogReplica::CatalogReplica(Rpc& rpc, consensus::Host& groups, Copy& copy, Announcer& announcer,
                               Rules rules, const State& state)
    : rpc_(rpc),
      copy_(copy),
      announcer_(announcer),
      rules_(std::move(rules)),
      group_(groups, kGroup, options_in(state), kPath, *this) {}

bool CatalogReplica::must_hold(consensus::Host& groups, const State& state, const Address& self) {
  const consensus::GroupOptions options = options_in(state);
  groups.follow_options(kGroup, options);
  return state.is_keeper(self) || (state.cluster != 0 && groups.must_keep(kGroup, options));
}

void CatalogReplica::erase(consensus::Host& groups) {
  Disk& disk = groups.runtime().disk();
  if (disk.exists(kPath)) {
    disk.remove(kPath);
    disk.sync_directory("");
  }
  groups.drop(kGroup);
}

CatalogReplica::Pending::~Pending() {
  answer(fail(sqlstate::kUnavailable, "leadership changed before the outcome was known"));
}

void CatalogReplica::Pending::answer(const Verdict& verdict) const {
  for (const Future<Verdict>& waiter : waiters) waiter.set(verdict);
}

// A sender asks again whenever its link breaks. Even a full log would have to take each of those.
Task<CatalogReplica::Verdict> CatalogReplica::propose(Proposal proposal, Address origin) {
  if (const auto* outcome = outcome_of(proposal.id)) co_return *outcome;
  const bool is_statement = LastStatements::is_statement(proposal.change);
  const std::optional<uint64_t> judged_at = is_statement ? proposal.judged_at : std::nullopt;
  if (!pending_.contains(proposal.id) && is_stale(judged_at, origin)) co_return stale_request();
  const auto [pending, is_first] = pending_.try_emplace(proposal.id, proposal.expiry.at);
  const Future<Verdict> verdict = pending->second.waiters.emplace_back(rpc_.runtime());
  if (!is_first) co_return co_await verdict;
  pending->second.origin = origin;
  pending->second.is_statement = is_statement;
  pending->second.judged_at = judged_at;
  Bytes change = to_stored(proposal.change);
  if (rpc_.runtime().now() > piece_size_until_) piece_size_ = {};
  // The log itself refuses one that is too large.
  if (change.size() > std::max(kWholeBytesMax, piece_size_.bytes()) &&
      change.size() <= consensus::Group::kCommandBytesMax) {
    large_changes_.emplace_back(proposal.id, std::move(change));
    large_change_came_.notify();
  } else {
    const Result<Bytes> logged =
        co_await group_.propose(to_stored(Command(Proposed{proposal.id, origin, change})));
    // With a verdict, this keeper may be gone. Without one, the log has refused the proposal at
    // once.
    if (!logged && !verdict.ready()) {
      pending_.erase(proposal.id);
      if (logged.error().is(sqlstate::kUnavailable)) co_return std::unexpected(logged.error());
      co_return logged.error();
    }
  }
  co_return co_await verdict;
}

bool CatalogReplica::is_stale(std::optional<uint64_t> judged_at, const Address& origin) const {
  const auto may_be_second_try = [&](const Pending& other) {
    return other.is_statement && other.origin != origin;
  };
  return judged_at && (last_statements_.version_apart_from(origin) > *judged_at ||
                       std::ranges::any_of(std::views::values(pending_), may_be_second_try));
}

// Not in the proposer's task, which a broken link would end with the proposal pending for good.
Task<> CatalogReplica::log_large_changes() {
  for (;;) {
    if (!stored_.pieces.empty()) std::ignore = co_await group_.propose(to_stored(Command(Piece())));
    while (large_changes_.empty()) co_await large_change_came_.wait();
    auto [id, change] = std::move(large_changes_.front());
    large_changes_.pop_front();
    co_await log_in_pieces(id, std::move(change));
  }
}

Task<> CatalogReplica::log_in_pieces(uint64_t id, Bytes change) {
  std::string_view rest = change.view();
  for (uint32_t index = 0; !rest.empty(); ++index) {
    const Instant began = rpc_.runtime().now();
    const std::string_view bytes = rest.substr(0, piece_size_.bytes());
    rest.remove_prefix(bytes.size());
    const uint32_t count = index + (rest.empty() ? 1 : 2);  // At least.
    // Smaller changes overtake it, and one of them may be its sender's second try.
    const Pending& pending = pending_.at(id);
    if (began >= pending.expiry || is_stale(pending.judged_at, pending.origin) ||
        !co_await group_.propose(
            to_stored(Command(Piece{id, index, count, Bytes::copy_of(bytes), pending.origin})))) {
      pending_.erase(id);
      co_return;
    }
    if (bytes.size() == piece_size_.bytes()) piece_size_.note_time(rpc_.runtime().now() - began);
    piece_size_until_ = rpc_.runtime().now() + kPieceSizeLifetime;
  }
}

bool CatalogReplica::has_overdue_proposal() const {
  return std::ranges::any_of(pending_,
                             [&](const auto& each) { return each.second.expiry <= rpc_.runtime().now(); });
}

const std::optional<Error>* CatalogReplica::outcome_of(uint64_t id) const {
  for (const auto& [earlier, outcome] : stored_.outcomes) {
    if (earlier == id) return &outcome;
  }
  return nullptr;
}

Bytes CatalogReplica::apply(consensus::LogIndex /*index*/, Bytes command) {
  // What is decoded shares these bytes for as long as the state lives.
  const auto decoded = from_stored<Command>(Bytes::copy_of(command.view()));
  if (const auto* proposal = std::get_if<1>(&decoded)) {
    apply_proposal({proposal->first, {}, proposal->second});
    return {};
  }
  if (const auto* proposed = std::get_if<Proposed>(&decoded)) {
    apply_proposal(*proposed);
    return {};
  }
  if (const auto* piece = std::get_if<Piece>(&decoded)) {
    apply_piece(*piece);
    return {};
  }
  const auto after = [&](const auto& leap) {
    return std::make_shared<const State>(resumed(*stored_.state, leap));
  };
  const auto* resumption = std::get_if<Resumption>(&decoded);
  const auto* precaution = std::get_if<Precaution>(&decoded);
  const StatePtr whole = resumption   ? after(*resumption)
                         : precaution ? after(*precaution)
                                      : std::get<StatePtr>(decoded);
  if (!stored_.state || stored_.state->version < whole->version) copy_.advance(stored_.state = whole);
  return {};
}

// A leader begins each change at its first piece, so the log has no piece without those before it.
void CatalogReplica::apply_piece(Piece piece) {
  if (piece.index == 0) stored_.pieces.clear();
  if (piece.count == 0) return;
  stored_.pieces.push_back(std::move(piece.bytes));
  if (stored_.pieces.size() == piece.count)
    apply_proposal({piece.id, piece.origin, joined(std::exchange(stored_.pieces, {}))});
}

void CatalogReplica::apply_proposal(const Proposed& proposed) {
  const std::optional<Error> outcome = apply_once(proposed);
  if (const auto pending = pending_.extract(proposed.id)) pending.mapped().answer(outcome);
}

// The other nodes are sent only the changes that have passed. A restore logs no transactions: it brings back
// a view as its backup has it, valid or not.
Result<State> CatalogReplica::if_valid(const Bytes& change) const {
  Result<State> next = replayed(*stored_.state, change);
  Reader in = stored_reader(change);
  if (!next || in.layout() < 9 || !std::holds_alternative<Together>(decode<Change>(in))) return next;
  try {
    rules_.check_validity(*stored_.state, *next);
  } catch (const Error& error) {
    return std::unexpected(error);
  }
  return next;
}

std::optional<Error> CatalogReplica::apply_once(const Proposed& proposed) {
  const auto& [id, origin, change] = proposed;
  if (const auto* outcome = outcome_of(id)) return *outcome;
  Result<State> next = if_valid(change);
  if (next) {
    if (LastStatements::is_statement(from_stored<Change>(change)))
      last_statements_.note(next->version, origin);
    stored_.state = std::make_shared<State>(std::move(*next));
    copy_.absorb({.after = stored_.state->version - 1, .changes = {change}});
    copy_.advance(stored_.state);
  }
  if (stored_.outcomes.size() == kOutcomesKept) stored_.outcomes.pop_front();
  return stored_.outcomes.emplace_back(id, next ? std::nullopt : std::optional(next.error())).second;
}

void CatalogReplica::load(Bytes saved) {
  stored_ = from_stored<Stored>(std::move(saved));
  if (!stored_.state) return;
  last_statements_.note(stored_.state->version, {});
  copy_.advance(stored_.state);
}

void CatalogReplica::on_leading(bool leading) {
  leading_.cancel();
  pending_.clear();
  large_changes_.clear();
  if (!leading) return;
  leading_.spawn(lead());
  leading_.spawn(log_large_changes());
}

void CatalogReplica::hear_of_loss(consensus::Term term) {
  if (!leading() || !Precaution::is_all_that_followed(*stored_.state, term, group().members().last_loss))
    return;
  spdlog::error("the catalog has lost changes, since most of its replicas came back with old or empty disks");
  ++rpc_.runtime().metrics()["raft_losses_unaccepted_total"];
  proven_loss_ = term;
  copy_.advanced().notify();
}

std::optional<consensus::Term> CatalogReplica::pending_loss() const {
  const State& state = *stored_.state;
  const consensus::Term accepted = group().members().last_loss;
  if (accepted != 0 && std::ranges::count(state.losses, accepted, &Loss::term) == 0) return accepted;
  if (Resumption::is_due_after_upgrade(state)) return 0;
  if (Precaution::is_all_that_followed(state, proven_loss_, accepted)) return proven_loss_;
  return std::nullopt;
}

// What is newer in a node's copy would be given up by skipping ahead.
Task<> CatalogReplica::gather_copies() {
  const StatePtr state = copy_.newest();
  co_await for_each_index(rpc_.runtime(), state->nodes.size(), state->nodes.size(), [&](size_t i) -> Task<> {
    const Address& node = state->nodes[i].address;
    if (node == rpc_.self()) co_return;
    const auto reply = co_await rpc_.call(node, Consult{rpc_.self(), state->version}, kGatherPatience);
    if (reply) copy_.absorb(reply->update);
  });
}

// A leader's log is behind its copy in a new cluster, and after a loss. If it is because a newer leader
// exists, these proposals cannot commit.
Task<> CatalogReplica::catch_up() {
  Runtime& runtime = rpc_.runtime();
  bool has_gathered = false;
  bool was_behind = false;
  while (!is_current() || !has_resumed()) {
    Command command = copy_.newest();
    if (!copy_.is_recent_enough()) {
      co_await gather_copies();
      co_await sleep(runtime, 20ms);
      continue;
    }
    if (!is_current()) {
      was_behind |= stored_.state != nullptr;
    } else if (!std::exchange(has_gathered, true)) {
      co_await gather_copies();
      continue;
    } else if (const std::optional<consensus::Term> loss = pending_loss()) {
      command = Resumption::after(*stored_.state, *loss, runtime.wall_time(), runtime.random());
    } else {
      command = Precaution::in(*stored_.state, group().term(), runtime.wall_time(), runtime.random());
    }
    if (!co_await group_.propose(to_stored(command))) co_await sleep(runtime, 100ms);
  }
  if (was_behind) hear_of_loss(group().term());
}

// This replica does not count as leading meanwhile. If an earlier proposal takes the version, it tries again.
Task<> CatalogReplica::upgrade() {
  spdlog::info("converting the catalog, which another release or build has left");
  State next = rules_.upgrade(*stored_.state);
  ++next.version;
  const Command whole = std::make_shared<const State>(std::move(next));
  if (!co_await group_.propose(to_stored(whole))) co_await sleep(rpc_.runtime(), 100ms);
}

Task<> CatalogReplica::lead() {
  for (uint64_t sent = copy_.newest()->version;;) {
    co_await catch_up();
    if (!has_resumed()) continue;
    if (!is_upgraded()) {
      co_await upgrade();
      continue;
    }
    if (sent == copy_.newest()->version) {
      co_await copy_.advanced().wait();
      continue;
    }
    const StatePtr state = copy_.newest();
    announcer_.announce(state->nodes, copy_.small_update_from(std::exchange(sent, state->version)));
    co_await sleep(rpc_.runtime(), kPausePerNode * state->nodes.size());
  }
}

}  // namespace millrace::catalog
