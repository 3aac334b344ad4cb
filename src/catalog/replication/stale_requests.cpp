#include "catalog/replication/stale_requests.h"

namespace millrace::catalog {
namespace {

constexpr size_t kVersionsKept = 1024;

template <class... Kinds>
bool is_any_of(const Change& change) {
  return (std::holds_alternative<Kinds>(change) || ...);
}

}  // namespace

Error stale_request() {
  return {sqlstate::kUnavailable,
          "the node stood still with this request while other statements were committed; send it again"};
}

void VersionHistory::note(Runtime& runtime, uint64_t version) {
  if (versions_.size() == kVersionsKept) versions_.pop_front();
  const Instant now = runtime.now();
  runtime.last_pause();  // So that the next pause begins no earlier than this.
  versions_.emplace_back(now, version);
}

uint64_t VersionHistory::at(Instant time) const {
  const auto later = std::ranges::upper_bound(versions_, time, {}, &std::pair<Instant, uint64_t>::first);
  return later == versions_.begin() ? 0 : std::prev(later)->second;
}

bool LastStatements::is_statement(const Change& change) {
  return !is_any_of<PutNode, SetNodeState, Relocate, Release, AddShards, NoteReading, ClearTombstones,
                    BeginIncarnation, OpenTable, RenewPasswords>(change);
}

void LastStatements::note(uint64_t version, const Address& origin) {
  if (std::exchange(origin_, origin) != origin) of_others_ = last_;
  last_ = version;
}

}  // namespace millrace::catalog
