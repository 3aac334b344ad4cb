#include "catalog/replication/copy.h"

#include <spdlog/spdlog.h>

#include "catalog/access/fence.h"
#include "catalog/replication/parcels.h"

namespace millrace::catalog {
namespace {

constexpr uint32_t kFormatVersion = 2;
constexpr size_t kRecentBytesMax = size_t{2} << 20;
constexpr Duration kSaveDelay = 500ms;

bool may_be_saved_later(const State& before, const State& after) {
  return before.tables == after.tables && before.users == after.users && before.nodes == after.nodes &&
         before.keepers == after.keepers && before.keeper_history == after.keeper_history &&
         before.losses == after.losses && before.incarnations == after.incarnations &&
         before.closed == after.closed;
}

}  // namespace

std::optional<State> Copy::read(Disk& disk) {
  try {
    return recover_document(disk, kPath, kFormatVersion).transform(from_stored<State>);
  } catch (const Error& error) {
    if (!error.is(sqlstate::kDamaged)) throw;
    spdlog::error("{}; fetching the catalog again from the --join addresses", error.message());
    return std::nullopt;
  }
}

Copy::Copy(Runtime& runtime, Duration file_age_max, std::function<Task<>(StatePtr)> prepare,
           std::function<void(StatePtr)> publish)
    : runtime_(runtime),
      file_age_max_(file_age_max),
      prepare_(std::move(prepare)),
      publish_(std::move(publish)),
      advanced_(runtime) {
  if (std::optional<State> stored = read(runtime.disk())) {
    newest_ = std::make_shared<State>(std::move(*stored));
    activate_layout(newest_->layout);
  } else if (runtime.disk().exists(kPath)) {
    ++runtime.metrics()["catalog_copies_damaged_total"];
  }
  tasks_.spawn(keep_saved());
}

void Copy::advance(StatePtr state, Bytes change) {
  if (state->version <= newest_->version || (newest_->cluster != 0 && state->cluster != newest_->cluster))
    return;
  if (const consensus::Term term = left_behind_in(*newest_, *state); term != 0) return on_left_behind_(term);
  if (state->layout > newest_layout()) {
    return runtime_.halt(
        fmt::format("the cluster has been upgraded to layout {}, but this release reads only up to {}",
                    state->layout, newest_layout()));
  }
  activate_layout(state->layout);
  if (change.empty() || state->version != newest_->version + 1) {
    recent_.clear();
    recent_bytes_ = 0;
  } else {
    recent_bytes_ += recent_.emplace_back(Bytes::copy_of(change.view())).size();
    // The newest stays however large it is, or every node would be sent the whole state in its place.
    for (; recent_bytes_ > kRecentBytesMax && recent_.size() > 1; recent_.pop_front())
      recent_bytes_ -= recent_.front().size();
  }
  newest_ = std::move(state);
  advanced_.notify();
}

bool Copy::absorb(const Update& update) {
  if (update.whole) {
    advance(update.whole);
    return update.whole->version <= newest_->version;
  }
  if (update.after > newest_->version) return false;
  for (size_t next = newest_->version - update.after; next < update.changes.size(); ++next) {
    Result<State> state = replayed(*newest_, update.changes[next]);
    if (!state) return false;
    advance(std::make_shared<State>(std::move(*state)), update.changes[next]);
  }
  return true;
}

Update Copy::update_from(uint64_t version) const {
  if (version >= newest_->version) return {};
  const uint64_t behind = newest_->version - version;
  if (version == 0 || behind > recent_.size()) return {.whole = newest_};
  return {.after = version, .changes = {recent_.end() - behind, recent_.end()}};
}

Update Copy::small_update_from(uint64_t version) const {
  Update update = update_from(version);
  size_t bytes = size_of(update.changes);
  if (update.whole) {
    for (const auto& [name, table] : update.whole->reference_tables) bytes += table->rows.memory_bytes();
  }
  return bytes > kWholeBytesMax ? Update{.after = newest_->version} : update;
}

Task<> Copy::keep_saved() {
  StatePtr published = newest_;
  Instant save_at = runtime_.now() + file_age_max_;
  for (;;) {
    if (published == newest_) co_await advanced_.wait_until(save_at);
    const StatePtr state = newest_;
    bool saved = false;
    // A full disk must not stop a node from following the catalog: dropping a table is a way to free it.
    if (runtime_.now() >= save_at || !may_be_saved_later(*published, *state)) {
      saved = state->version == 0 || co_await save(state);
      is_unsaved_ = !saved;
      save_at = runtime_.now() + file_age_max_;
    }
    if (!saved) save_at = std::min(save_at, runtime_.now() + kSaveDelay);
    if (state != published) publish_(published = state);
  }
}

Task<bool> Copy::save(StatePtr state) {
  co_await prepare_(state);
  try {
    co_await offload(runtime_, Priority::kFlush, [&disk = runtime_.disk(), state] {
      write_document(disk, kPath, kFormatVersion, to_stored(*state).view());
    });
    co_return true;
  } catch (const Error& error) {
    if (runtime_.metrics()["catalog_saves_failed_total"]++ % 100 == 0) {
      spdlog::warn("cannot save the catalog: {}", error.message());
    }
    co_return false;
  }
}

}  // namespace millrace::catalog
