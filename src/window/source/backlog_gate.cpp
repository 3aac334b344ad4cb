#include "window/source/backlog_gate.h"

#include "base/handle.h"

namespace millrace::window {
namespace {

// Some shard may first have to open a link. One that misses the others has all the history read again.
constexpr Duration kGatherFor = 100ms;
// A merger that has asked again must reach its scan before that is given up.
constexpr Duration kWaitMax = 3s;

bool is_backlog_of_some_shards(const PullPanes& request) {
  const PullTerms& terms = request.terms;
  return terms.purpose == PullTerms::Purpose::kSeal && is_for_backlog(terms) && !terms.is_apart &&
         !terms.level.confirmed && std::ranges::any_of(request.sets, [&](const PanesWanted& set) {
           return set.part && set.part->count < terms.shard.count;
         });
}

}  // namespace

Task<std::shared_ptr<void>> BacklogGate::pass(PullPanes& request) {
  if (!is_backlog_of_some_shards(request)) co_return nullptr;
  const Key id{request.terms.table, request.terms.priority};
  partition::ReadLevel& level = request.terms.level;
  if (Table& table = tables_[id]; !table.waiting) {
    table.waiting = std::make_shared<Party>(Signal(runtime_), runtime_.now() + kWaitMax);
    let_in_after(id, table.running > 0 ? kWaitMax : kGatherFor);
  }
  const std::shared_ptr<Party> party = tables_[id].waiting;
  party->sealed_through = std::max(party->sealed_through, level.sealed_through);
  party->read_through = std::max(party->read_through, level.read_through);
  co_await party->let_in.wait();
  level.sealed_through = party->sealed_through;
  level.read_through = party->read_through;

  ++tables_[id].running;
  co_return on_release([this, id, since = runtime_.now()] {
    Table& table = tables_.at(id);
    if (--table.running > 0) return;
    // Those that have just been answered may be back by then, for their next step.
    if (table.waiting) return let_in_after(id, (runtime_.now() - since) / 4);
    tables_.erase(id);
  });
}

void BacklogGate::let_in_after(Key id, Duration wait) {
  Party& party = *tables_.at(id).waiting;
  wait = std::max<Duration>(std::min<Duration>(wait, party.latest - runtime_.now()), 0us);
  party.timer =
      runtime_.after(wait, [this, id] { std::exchange(tables_.at(id).waiting, nullptr)->let_in.notify(); });
}

}  // namespace millrace::window
