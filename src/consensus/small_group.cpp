#include "consensus/small_group.h"

#include <spdlog/spdlog.h>

#include <filesystem>

namespace millrace::consensus {
namespace {

constexpr uint32_t kFormatVersion = 2;

// Saving this soon after a change keeps replay short, and lets the shared log go without pressure.
constexpr Duration kSaveDelay = 10s;

}  // namespace

SmallGroup::SmallGroup(Host& host, GroupId id, const GroupOptions& options, std::string path,
                       SmallMachine& machine)
    : host_(host), id_(id), path_(std::move(path)), machine_(machine), written_(host.runtime()) {
  try {
    if (const auto document = recover_document(host.runtime().disk(), path_, kFormatVersion)) {
      durable_ = from_bytes<Saved>(*document);
    }
  } catch (const Error& error) {
    if (!error.is(sqlstate::kDamaged) && !error.is(sqlstate::kIo)) throw;
    was_unread_ = error.is(sqlstate::kIo);
    // Starting from nothing is right: the group replays its whole log if it has that, or else asks a peer.
    spdlog::error("{}; rebuilding it", error.message());
    ++host.runtime().metrics()["raft_small_states_damaged_total"];
  }
  applied_ = durable_.index;
  if (applied_ > 0) machine_.load(durable_.state);
  group_ = &host.open(id, options, *this);
  tasks_.spawn(keep_file_young());
}

SmallGroup::~SmallGroup() {
  fail_proposals();
  host_.close(id_);
  const std::scoped_lock lock(latch_->mutex);
  latch_->closed = true;
}

Task<Result<Bytes>> SmallGroup::propose(Bytes command) {
  if (!group_->leading()) co_return fail(sqlstate::kUnavailable, "this node does not lead the group");
  if (!group_->has_room() && !group_->lives_on_reserve())
    co_return fail(sqlstate::kUnavailable, "the group's log is busy");
  if (command.size() > Group::kCommandBytesMax) {
    co_return fail(sqlstate::kLimitExceeded, "a change of {} bytes is over the limit of {}", command.size(),
                   Group::kCommandBytesMax);
  }
  const Future<Result<Bytes>> result(host_.runtime());
  proposals_.emplace(group_->propose(std::move(command)), result);
  co_return co_await result;
}

void SmallGroup::apply(LogIndex index, Bytes command) {
  applied_ = index;
  Bytes result = machine_.apply(index, std::move(command));
  if (const auto proposal = proposals_.extract(index)) proposal.mapped().set(std::move(result));
  if (save_timer_) return;
  save_timer_ = host_.runtime().after(kSaveDelay, [this] {
    save_timer_.reset();
    persist_through(applied_);
  });
}

void SmallGroup::on_leading(bool leading) {
  fail_proposals();
  machine_.on_leading(leading);
}

void SmallGroup::fail_proposals() {
  for (const auto& [index, result] : proposals_) {
    result.set(fail(sqlstate::kUnavailable, "leadership changed before the outcome was known"));
  }
  proposals_.clear();
}

void SmallGroup::persist_through(LogIndex index) {
  if (index > durable_.index && !writing_) tasks_.spawn(persist({applied_, machine_.save()}));
}

Task<> SmallGroup::keep_file_young() {
  for (;;) {
    co_await sleep(host_.runtime(), host_.options().file_age_max);
    if (!writing_ && (!was_unread_ || durable_.index > 0)) co_await persist(durable_);
  }
}

Task<> SmallGroup::persist(Saved saved) {
  const Result<> written = co_await write(std::move(saved));
  if (written) co_return;
  spdlog::warn("cannot save {}: {}", path_, written.error().message());
}

Task<> SmallGroup::install(ReceivedSnapshot snapshot) {
  save_timer_.reset();
  while (writing_) co_await written_.wait();
  or_throw(co_await write({snapshot.index, Bytes::copy_of(snapshot.meta.view())}));
  applied_ = durable_.index;
  if (applied_ > 0) machine_.load(durable_.state);
}

Task<Result<>> SmallGroup::write(Saved saved) {
  Result<> result;
  writing_ = true;
  try {
    co_await offload(host_.runtime(), Priority::kFlush,
                     [&disk = host_.runtime().disk(), path = path_, saved, latch = latch_,
                      is_first = durable_.index == 0] {
                       const std::scoped_lock lock(latch->mutex);
                       if (latch->closed) return;
                       const std::string directory = std::filesystem::path(path).parent_path();
                       if (is_first && !directory.empty()) disk.make_directory(directory);
                       write_document(disk, path, kFormatVersion, to_bytes(saved).view());
                     });
    durable_ = std::move(saved);
  } catch (const Error& error) {
    result = std::unexpected(error);
  }
  writing_ = false;
  written_.notify();
  co_return result;
}

}  // namespace millrace::consensus
