#include "window/read/pinned_read.h"

#include "window/source/pinned_snapshots.h"
#include "window/source/survey.h"

namespace millrace::window {
namespace {

constexpr Duration kPatience = 4s;

}  // namespace

PinnedRead::PinnedRead(const Context& context, SharedView view, partition::ClockState marks,
                       std::span<const partition::PartitionId> missing)
    : context_(context),
      view_(std::move(view)),
      marks_(std::move(marks)),
      partitions_(without(context.router.table(view_->table())->partition_ids(), missing)),
      id_(context.runtime.random() | 1) {}

SurveyRecords PinnedRead::request(partition::ReadLevel level, bool only_renews) const {
  return {.table = view_->table(),
          .partitions = partitions_,
          .range = {kEndOfTime - 1us, kEndOfTime},
          .level = std::move(level),
          .pinned_read = id_,
          .only_renews = only_renews};
}

Task<> PinnedRead::begin() {
  if (view_->def->dimensions.empty()) co_return;
  partition::ReadLevel level = confirmed_for(*view_->def);
  level.sealed_through = marks_.seal();
  level.restated = marks_.restatements_done();
  Survey found = co_await survey(context_, request(std::move(level), false), kPatience);
  if (!found.joined) co_return;
  versions_ = std::move(found.joined->versions);
  if (found.missing.empty()) positions_ = std::move(found.joined->positions);
}

Task<> PinnedRead::keep_pinned() const {
  try {
    while (true) {
      co_await sleep(context_.runtime, PinnedSnapshots::kKeptFor / 4);
      co_await survey(context_, request({}, true), kPatience);
    }
  } catch (const Error&) {
    co_return;  // The table has been dropped, which the read finds out by itself.
  }
}

void PinnedRead::apply_to(PullTerms& terms) const {
  terms.sliced_read = id_;
  terms.as_of = positions_;
  terms.versions = versions_;
  terms.level.sealed_through = marks_.seal();  // The first snapshots serve all the read.
}

void PinnedRead::note_answer(const PanesFound& found) {
  if (!positions_) positions_ = found.changes.positions;
}

}  // namespace millrace::window
