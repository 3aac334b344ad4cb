// A leader's side of a query: has its partitions scanned, here and by followers, and sends or shelves the
// results.
#include "query/engine.h"
#include "query/exec/remote/delegation.h"
#include "query/exec/remote/fragment_worker.h"
#include "query/exec/remote/scan_divider.h"

namespace millrace::query {
namespace {

// A fragment that ends sooner needs no FragmentStarted.
constexpr Duration kPromptTime = 100ms;
// Once the leader has run out of portions, its helpers get as long again as that took, and at least this.
constexpr Duration kHelperPatienceMin = 250ms;
// Less than this part of a lane's worth of effort is mostly the cost of starting.
constexpr int kSampleShare = 6;

class FragmentRunner {
 public:
  FragmentRunner(Engine& engine, Address coordinator, RunFragment request, std::shared_ptr<FragmentWork> work)
      : engine_(engine),
        runtime_(engine.runtime()),
        coordinator_(std::move(coordinator)),
        request_(std::move(request)),
        work_(std::move(work)) {
    std::erase_if(request_.helpers, [&](const Address& helper) { return !engine.rpc.can_reach(helper); });
  }

  Task<RunFragment::Reply> run(std::vector<partition::Snapshot> snapshots) {
    if (snapshots.empty()) co_return {};
    Unread nothing;
    for (const partition::Snapshot& snapshot : snapshots) nothing[snapshot.partition] = kBeginningOfTime;
    const auto divider = std::make_shared<ScanDivider>(work_, std::move(snapshots), request_.partitions,
                                                       engine_.partitions.tuning(), request_.helpers.size());
    for (bool has_ended = false; !has_ended;) {
      Round round = co_await offload(
          runtime_, Priority::kScan,
          [divider, bytes = std::exchange(round_bytes_, 0)] { return divider->next(bytes); });
      co_await read(std::move(round.portions), round.wants_helpers);
      has_ended = round.is_last || work_->is_satisfied();
      if (has_ended) round.reached = nothing;
      // A small last piece goes with the reply.
      if (!has_ended || piece_is_open_) co_await deliver(std::move(round.reached));
    }
    if (shards_) engine_.shuffle_buffer.put(request_.inbox, shards_);
    co_return {.last_pages = std::move(unsent_),
               .shelved = shards_ != nullptr,
               .scanned = work_->report_scanned(runtime_)};
  }

 private:
  Task<> read(std::vector<Portion> portions, bool wants_helpers) {
    std::vector<std::shared_ptr<Delegation>> helpers;
    std::vector<std::shared_ptr<void>> helping;
    const HelpScan request = wants_helpers ? request_for_help(portions) : HelpScan();
    const auto ask_for_help = [&] {
      if (!std::exchange(wants_helpers, false)) return;
      for (const Address& helper : request_.helpers) {
        helpers.push_back(std::make_shared<Delegation>(engine_, work_, helpers.size() + 1));
        helping.push_back(helpers.back()->start(helper, request));
      }
    };
    work_->add(std::move(portions));
    const Instant began = runtime_.now();
    co_await read_here(std::ref(ask_for_help));
    const Instant deadline = runtime_.now() + std::max(kHelperPatienceMin, runtime_.now() - began);
    for (const std::shared_ptr<Delegation>& helper : helpers) {
      Pages pages = co_await helper->finish(deadline);
      for (PagePtr& page : pages) co_await add_result(co_await read_encoded(runtime_, std::move(page)));
    }
    co_await read_here([] {});  // What the helpers have given back.
  }

  HelpScan request_for_help(std::span<const Portion> portions) const {
    HelpScan request{.table = request_.table, .fragment = request_.fragment, .allowance = request_.allowance};
    for (const Portion& portion : portions) {
      for (const lsm::Part& part : portion.parts) {
        if (part.identity) request.components[portion.partition].insert(*part.identity);
      }
    }
    return request;
  }

  // Sizes do not tell what a scan costs, since indexes, summaries and cutoffs may spare nearly all of it. So
  // one lane begins, and the rest is judged by the portions that have been taken.
  Task<> read_here(std::function<void()> ask_for_help) {
    const auto count = [this, ask_for_help = std::move(ask_for_help), earlier = effort_](Duration effort) {
      effort_ = earlier + effort;
      if (effort_ * kSampleShare < work_->lane_effort) return size_t{1};
      const size_t lanes = 1 + effort_ * work_->portions_left() /
                                   std::max<size_t>(work_->portions_taken(), 1) / work_->lane_effort;
      const bool is_busy = runtime_.metrics()["query_jobs_waiting"] > 0;
      if (lanes > (is_busy ? 1 : work_->lanes)) ask_for_help();
      return lanes;
    };
    return run_lanes(engine_, work_, count, std::bind_front(&FragmentRunner::add_result, this));
  }

  // A shuffle's input stays on this node if it is large, so it is lost or kept as a whole.
  Task<> add_result(Bytes page) {
    round_bytes_ += page.size();
    unsent_.push_back(std::move(page));
    if (const std::optional<Fragment::Shuffle>& shuffle = work_->fragment.shuffle) {
      if (round_bytes_ > shuffle->answer_bytes_max) co_await shelve(*shuffle);
    } else if (round_bytes_ >= work_->page_bytes_max() / 4) {
      co_await deliver(std::nullopt);
    }
  }

  Task<> shelve(const Fragment::Shuffle& shuffle) {
    if (!shards_) shards_ = std::make_shared<Shards>(shuffle, work_->memory);
    for (const Bytes& page : std::exchange(unsent_, {})) {
      co_await engine_.admission.run_job(work_->memory,
                                         [shards = shards_, page] { shards->add(from_bytes<Batch>(page)); });
    }
  }

  // With `reached`, it ends the piece, so no lane may be running.
  Task<> deliver(std::optional<Unread> reached) {
    piece_is_open_ = !reached;
    std::vector<Bytes> pages = std::exchange(unsent_, {});
    if (pages.empty()) pages.push_back(to_bytes(Batch()));
    for (const Bytes& page : pages) {
      const DeliverPage delivery{request_.inbox, page, &page == &pages.back() ? reached : std::nullopt};
      or_throw(co_await engine_.rpc.call(coordinator_, delivery, kNoTimeout));
    }
  }

  Engine& engine_;
  Runtime& runtime_;
  Address coordinator_;
  RunFragment request_;
  std::shared_ptr<FragmentWork> work_;
  std::vector<Bytes> unsent_;
  size_t round_bytes_ = 0;  // Of its results so far.
  Duration effort_{};       // Of the lanes on this node.
  bool piece_is_open_ = false;
  std::shared_ptr<Shards> shards_;
};

}  // namespace

Task<RunFragment::Reply> run_fragment(Engine& engine, Address coordinator, RunFragment request) {
  const auto work =
      std::make_shared<FragmentWork>(engine, from_bytes<Fragment>(request.fragment), request.allowance);
  std::vector<partition::PartitionId> asked;
  asked.reserve(request.partitions.size());
  for (const auto& [partition, before] : request.partitions) asked.push_back(partition);
  partition::Views views =
      co_await engine.partitions.read(request.table, std::move(asked), {.confirmed = true});
  if (work->fragment.joins_colocated()) {
    request.helpers.clear();  // Only a leader has them ready.
    for (const partition::Snapshot& snapshot : views.served)
      work->dimensions[snapshot.partition] = snapshot.colocated;
  }

  const FragmentStarted started{request.inbox, views.redirected};
  const Timer announcing = engine.runtime().after(views.redirected.empty() ? kPromptTime : 0ms,
                                                  [&] { engine.rpc.send(coordinator, started); });
  FragmentRunner runner(engine, coordinator, std::move(request), work);
  RunFragment::Reply reply = co_await runner.run(std::move(views.served));
  reply.redirected = views.redirected;
  co_return reply;
}

}  // namespace millrace::query
