#include "query/exec/remote/dispatch.h"
#include "partition/routing/protocol.h"

#include "query/engine.h"
#include "query/exec/streams/sources.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

using partition::PartitionId;
using partition::Redirects;
using Partitions = std::vector<PartitionId>;

// Leaves room, within the ten seconds that a read may take to fail, for a last attempt and the catalog.
constexpr Duration kPatience = 6s;

// How long some partitions are still asked for.
struct Patience {
  // A node that fails late in a long scan costs none of it, unless that goes on happening to no avail.
  void note_failure(Instant started, Instant now, bool made_progress) {
    constexpr int kRenewalsMax = 3;
    waiting_since = Instant::max();
    if (made_progress) renewals = 0;
    if (made_progress || (now - started > kPatience / 2 && ++renewals <= kRenewalsMax))
      deadline = now + kPatience;
  }

  Instant deadline;
  int renewals = 0;
  Instant waiting_since = Instant::max();  // See partition::scatter().
};

class Dispatch {
 public:
  Dispatch(Run& run, Fragment fragment, std::shared_ptr<ResultQueue> delivery,
           std::function<Task<>(Answer)> take_answer)
      : run_(run),
        runtime_(run.engine.runtime()),
        table_(fragment.table),
        partitions_(std::exchange(fragment.partitions, {})),
        fragment_(to_bytes(fragment)),
        delivery_(std::move(delivery)),
        take_answer_(std::move(take_answer)),
        ended_(runtime_) {}

  Task<> run() {
    partition::Router& router = run_.engine.router();
    for (const PartitionId partition : partitions_) {
      unread_[partition] = kEndOfTime;
      ++led_by_[router.leader(*router.table(table_), partition)];
    }
    spawn(place(partitions_, {.deadline = runtime_.now() + kPatience,
                              .waiting_since = runtime_.now() - run_.waited_for_turn}));
    if (const std::exception_ptr failure = co_await ended_) std::rethrow_exception(failure);
    if (!missing_.empty())
      run_.warn(Error(code::kWarning, "the result is incomplete: {}", unreachable().message()));
  }

 private:
  void spawn(Task<> task) {
    ++running_;
    tasks_.spawn(watch(std::move(task)));
  }

  Task<> watch(Task<> task) {
    try {
      co_await task;
      if (--running_ == 0) ended_.set(nullptr);
    } catch (...) {
      ended_.set(std::current_exception());
    }
  }

  // Ends once each partition has a node that works on it.
  Task<> place(Partitions partitions, Patience patience) {
    const auto attempt = [this, patience](Address node, Partitions share) {
      const Future<Result<Redirects>> started(runtime_);
      spawn(follow(std::move(node), std::move(share), patience, started));
      return outcome_of(started);
    };
    give_up(co_await partition::scatter(run_.engine.router(), table_, std::move(partitions),
                                        patience.deadline - runtime_.now(), attempt, patience.waiting_since));
  }

  static Task<Result<Redirects>> outcome_of(Future<Result<Redirects>> started) { co_return co_await started; }

  // Once it has set `started` to anything but an error, it answers for the partitions not redirected there.
  Task<> follow(Address node, Partitions partitions, Patience patience, Future<Result<Redirects>> started) {
    const auto inbox = std::make_shared<Inbox>(run_.engine, delivery_);
    RunFragment request{
        inbox->number(), table_, fragment_, {}, run_.memory->allowance(), helpers_for(node, partitions)};
    for (const PartitionId partition : partitions) request.partitions[partition] = unread_[partition];
    inbox->on_started = [&](Redirects redirected) {
      for (const partition::Redirect& redirect : redirected) std::erase(partitions, redirect.partition);
      started.set(std::move(redirected));
    };

    const Instant asked = runtime_.now();
    Result<RunFragment::Reply> reply = co_await inbox->call(node, request);
    if (reply) {
      inbox->on_started(std::move(reply->redirected));
      run_.statistics.partitions += partitions.size();
      run_.statistics.scanned += reply->scanned;
      co_return co_await take_answer_({{node, inbox->number()}, partitions, std::move(*reply)});
    }
    if (!reply.error().is(sqlstate::kUnavailable)) throw Error(reply.error());
    ++runtime_.metrics()["query_attempts_failed_total"];
    if (!inbox->disk_trouble().empty()) disk_trouble_ = "; " + inbox->disk_trouble();
    for (const auto& [partition, time] : inbox->reached()) unread_[partition] = time;
    if (!started.ready()) co_return started.set(std::unexpected(reply.error()));
    if (runtime_.now() - asked > kPatience * 9 / 10 && !run_.engine.router().rpc().suspects(node))
      co_await check_partners(partitions);
    patience.note_failure(asked, runtime_.now(), inbox->has_delivered() || inbox->was_held_up());
    co_await place_again(partitions, patience);
  }

  // Where every node leads its share, helping each other would only make more partial results to merge.
  std::vector<Address> helpers_for(const Address& leader, const Partitions& partitions) {
    const partition::TablePtr table = run_.engine.router().table(table_);
    std::set<Address> helpers;
    for (const PartitionId partition : partitions) {
      for (const Address& node : table->partitions[partition]) {
        if (node != leader && 2 * led_by_[node] <= partitions.size()) helpers.insert(node);
      }
    }
    return {helpers.begin(), helpers.end()};
  }

  // A leader that joins waits for the other table's partition as long as this would, and then fails. Asking
  // it again helps only if that partition can be reached from here.
  Task<> check_partners(Partitions partitions) {
    if (run_.allow_incomplete) co_return;
    partition::Router& router = run_.engine.router();
    const auto fragment = from_bytes<Fragment>(fragment_);
    for (const Op& op : fragment.ops) {
      const auto* join = std::get_if<Join>(&op);
      if (!join || join->partner.empty()) continue;
      const partition::TableId partner = from_bytes<Fragment>(join->partner).table;
      Partitions missing =
          co_await partition::await_level(router, partner, {.confirmed = true}, kPatience / 2);
      std::erase_if(missing, [&](PartitionId id) { return std::ranges::count(partitions, id) == 0; });
      if (!missing.empty()) throw partition::unreachable(*router.table(partner), missing);
    }
  }

  // A leader waits for a colocated dimension that it lacks. Throws if that is because it has been dropped.
  void check_dimensions_exist() const {
    for (const Op& op : from_bytes<Fragment>(fragment_).ops) {
      if (const auto* lookup = std::get_if<Lookup>(&op); lookup && !lookup->held)
        run_.engine.router().table(lookup->dimension);
    }
  }

  Task<> place_again(Partitions partitions, Patience patience) {
    std::erase_if(partitions,
                  [this](PartitionId partition) { return unread_[partition] == kBeginningOfTime; });
    if (runtime_.now() >= patience.deadline) co_return give_up(partitions);
    co_await sleep(runtime_, 50ms);
    co_await place(std::move(partitions), patience);
  }

  void give_up(const Partitions& partitions) {
    missing_.insert(partitions.begin(), partitions.end());
    if (!missing_.empty()) check_dimensions_exist();
    if (missing_.empty() || run_.allow_incomplete) return;
    const Error error = unreachable();
    throw Error(error.code(), "{}{}", error.message(), disk_trouble_);
  }

  Error unreachable() const {
    return partition::unreachable(*run_.engine.router().table(table_),
                                  Partitions(missing_.begin(), missing_.end()));
  }

  Run& run_;
  Runtime& runtime_;
  partition::TableId table_;
  Partitions partitions_;
  Bytes fragment_;
  std::shared_ptr<ResultQueue> delivery_;
  std::function<Task<>(Answer)> take_answer_;

  Unread unread_;
  std::map<Address, size_t> led_by_;  // How many of the partitions, as was guessed at the start.
  std::set<PartitionId> missing_;
  std::string disk_trouble_;  // Added to the error, if the scan fails.
  size_t running_ = 0;
  Future<std::exception_ptr> ended_;
  TaskScope tasks_;
};

Task<> deliver_last_pages(std::shared_ptr<ResultQueue> delivery, Answer answer) {
  for (Bytes& page : answer.reply.last_pages) co_await delivery->add(std::move(page));
}

}  // namespace

Task<> dispatch(Run& run, Fragment fragment, std::shared_ptr<ResultQueue> delivery,
                std::function<Task<>(Answer)> take_answer) {
  Dispatch work(run, std::move(fragment), std::move(delivery), std::move(take_answer));
  co_await work.run();
}

std::unique_ptr<Stream> open_fragment(Run& run, Fragment fragment) {
  const auto delivery = std::make_shared<ResultQueue>(run);
  return open_delivery(
      run, delivery,
      dispatch(run, std::move(fragment), delivery, std::bind_front(deliver_last_pages, delivery)));
}

}  // namespace millrace::query
