#include "window/export/writer.h"

#include <numeric>

#include "catalog/model/stacked_views.h"
#include "column/builder.h"
#include "partition/clock/client.h"
#include "window/definition/changed_windows.h"
#include "window/definition/marks.h"
#include "window/read/pages.h"
#include "window/source/survey.h"

namespace millrace::window {
namespace {

constexpr Duration kWritePatience = 30s;
constexpr Duration kSurveyPatience = 4s;
constexpr size_t kWaitingBytesMax = 2 << 20;
constexpr size_t kBytesPerRecord = 32;
constexpr size_t kBytesPerHead = 256;

Batch compacted(Batch rows) {
  for (Column& column : rows.columns) {
    if (column.type.layout() == Layout::kString) column = without_unused_strings(column);
  }
  return rows;
}

// Cuts rows that follow those of `head` so that no piece is large or crosses a page, and counts them there.
std::vector<Batch> in_pieces(const Batch& rows, Head& head) {
  std::vector<Batch> pieces;
  for (size_t begin = 0; begin < rows.rows;) {
    const size_t count = std::min<size_t>(
        {head.part_rows, rows.rows - begin, Head::kPageRows - head.rows.count % Head::kPageRows});
    Batch piece = compacted(rows.slice(begin, begin + count));
    if (piece.memory_bytes() > Head::kPartBytesMax && count > 1) {
      head.part_rows = count / 2;
      continue;
    }
    begin += count;
    head.rows.count += count;
    head.rows.bytes += piece.memory_bytes();
    pieces.push_back(std::move(piece));
  }
  return pieces;
}

}  // namespace

WindowWriter::WindowWriter(const Context& context, feed::Client& feeds, SharedView view,
                           partition::TableId saved_in, std::optional<uint32_t> restated)
    : context_(context),
      view_(std::move(view)),
      fencing_token_(restated.value_or(0)),
      layout_(view_->plan),
      request_(feeds.begin(context.router.table(saved_in), "", {.fencing_token = restated})),
      next_number_(INT64_MIN + static_cast<int64_t>(context.runtime.random() >> 2)),
      charge_(context) {}

// One on a roll-up is computed from that one's saved windows, and so follows them.
void WindowWriter::spare_frozen_windows() {
  checks_cutoff_ = !catalog::rollup_under(*context_.catalog.state(), *view_->def);
}

Task<> WindowWriter::add(SharedWindowVersion window_version, uint32_t restated) {
  const Timestamp end = window_version->result.window.end;
  Head head = co_await add_rows(std::move(window_version));
  // With more memory, or without a bug, it would have had rows, so its records must stay.
  if (head.error && (head.error->is(sqlstate::kOutOfMemory) || head.error->is(sqlstate::kInternal)))
    throw Error(*head.error);
  const bool has_states = !view_->is_stacked() && has_mergeable_results(view_->plan);
  if (has_states) head.counted_through = restated;
  heads_.push_back({head_number(restated), end, std::move(head), has_states});
  co_await add_waiting(kBytesPerHead);
}

Task<Head> WindowWriter::add_rows(SharedWindowVersion window_version) {
  const WindowResult& window = window_version->result;
  Head head{window.window.begin, window.status, window.error, window.missing_feeds, {next_number_}};
  if (window.error) co_return head;
  if (!window_version->is_paged()) {
    co_await add_part(window, head);
    co_return head;
  }
  for (PageReader reader(context_, view_, window_version); reader.has_more();) {
    const WindowResult part = co_await reader.next();
    if (part.error) co_return {window.window.begin, Status::kFailed, part.error, window.missing_feeds};
    co_await add_part(part, head);
  }
  co_return head;
}

Task<> WindowWriter::add_part(const WindowResult& part, Head& head) {
  auto cut = [rows = layout_.rows_of(part), head]() mutable {
    std::vector<Batch> pieces = in_pieces(rows, head);
    return std::pair(std::move(pieces), std::move(head));
  };
  std::vector<Batch> pieces;
  // A worker's turn would cost more than a small window does.
  if (part.rows.memory_bytes() + part.keys.memory_bytes() < Head::kPartBytesMax / 16) {
    std::tie(pieces, head) = cut();
  } else {
    std::tie(pieces, head) = co_await offload(context_.runtime, Priority::kScan, std::move(cut));
  }
  for (Batch& piece : pieces) {
    const size_t bytes = piece.memory_bytes() + kBytesPerRecord * piece.rows;
    const int64_t first = std::exchange(next_number_, next_number_ + static_cast<int64_t>(piece.rows));
    rows_.push_back({part.window.end, first,
                     static_cast<int32_t>((first - head.rows.first) / Head::kPageRows), std::move(piece),
                     fencing_token_});
    co_await add_waiting(bytes);
  }
}

Task<RowRun> WindowWriter::add_patch(Timestamp end, Batch rows) {
  const RowRun run{next_number_, rows.rows, rows.memory_bytes()};
  next_number_ += static_cast<int64_t>(run.count);
  rows_.push_back({end, run.first, 0, std::move(rows), fencing_token_});
  co_await add_waiting(run.bytes + kBytesPerRecord * run.count);
  co_return run;
}

Task<> WindowWriter::add_head(int64_t number, Timestamp end, Head head) {
  heads_.push_back({number, end, std::move(head)});
  return add_waiting(kBytesPerHead);
}

Task<> WindowWriter::add_waiting(size_t bytes) {
  charge_.set(waiting_bytes_ += bytes);
  if (waiting_bytes_ >= kWaitingBytesMax) co_await flush();
}

// A computation may have met any change that was logged before it ended.
Task<> WindowWriter::find_later_changes() {
  uint32_t after = Head::kNoStates;
  for (const WaitingHead& waiting : heads_) {
    if (waiting.may_count_more) after = std::min(after, waiting.head.counted_through);
  }
  if (after == Head::kNoStates) co_return;
  const Survey found =
      co_await survey_changes(context_, view_->table(), confirmed_for(*view_->def), after, kSurveyPatience);
  TimeRanges changed;
  for (const partition::Change& change : found.changes)
    changed.add(with_reach(change, view_->def->reach).times);
  for (auto& [number, end, head, may_count_more] : heads_) {
    if (!may_count_more) continue;
    if (changed.overlaps({head.window_start, end})) head.counted_through = found.restated + 1;
    if (!found.missing.empty()) head.counted_through = Head::kNoStates;
  }
}

// The leaders still give records that the cutoff has passed, and later changes with them. Only the clock can
// tell that it had not passed when they were read, and only if it is asked afterwards.
Task<> WindowWriter::check_cutoff() const {
  if (!checks_cutoff_ || heads_.empty()) co_return;
  const Timestamp cutoff = (co_await partition::read_clock(context_.router, view_->table())).marks.cutoff;
  if (std::ranges::min(heads_ | std::views::transform(&WaitingHead::end)) <
      first_whole_end(view_->windows, view_->def->whole_from(cutoff)))
    throw Error(sqlstate::kUnavailable, "retention has passed a window that was being saved again");
}

Task<> WindowWriter::flush() {
  Metrics& metrics = context_.runtime.metrics();
  size_t rows = 0;
  for (const WaitingRows& waiting : rows_) rows += waiting.rows.rows;
  co_await write(std::exchange(rows_, {}));
  metrics["window_rows_saved_total"] += static_cast<int64_t>(rows);
  co_await find_later_changes();
  co_await check_cutoff();
  for (WaitingHead& waiting : heads_) waiting.head.fencing_token = fencing_token_;
  const auto count = std::ssize(heads_);
  co_await write(std::exchange(heads_, {}));
  metrics["window_finals_saved_total"] += count;
  charge_.set(waiting_bytes_ = 0);
}

Task<> WindowWriter::finish(Timestamp through) {
  co_await flush();
  co_await request_.finish({feed::Progress::Kind::kStated, through});
}

Batch WindowWriter::as_records(const Schema& schema, std::span<const WaitingRows> all) {
  const std::vector<Type> types = types_of(schema);
  BatchBuilder keys(std::span(types).first(SavedColumn::kHead));
  BatchBuilder values(std::span(types).subspan(SavedColumn::kFirstOfRow));
  for (const auto& [end, first, page, rows, fencing_token] : all) {
    std::fill_n(keys[SavedColumn::kPage].extend<int32_t>(rows.rows), rows.rows, page);
    auto* const numbers = keys[SavedColumn::kNumber].extend<int64_t>(rows.rows);
    std::iota(numbers, numbers + rows.rows, first);
    std::fill_n(keys[SavedColumn::kWindowEnd].extend<int64_t>(rows.rows), rows.rows, micros(end));
    std::fill_n(keys[SavedColumn::kWeight].extend<int64_t>(rows.rows), rows.rows, fencing_token);
    values.append(rows);
  }
  Batch records = keys.view();
  records.columns.push_back(expr::repeat({.type = expr::kBytes, .value = ""}, records.rows));
  std::ranges::move(values.view().columns, std::back_inserter(records.columns));
  return records;
}

Batch WindowWriter::as_records(const Schema& schema, std::span<const WaitingHead> all) {
  BatchBuilder records(types_of(schema));
  for (const auto& [number, end, head, may_count_more] : all) {
    uint64_t weight = head.is_small() ? head.rows.bytes : 0;
    for (const RowRun& patch : head.patches) weight += patch.bytes;
    records[SavedColumn::kPage].add(int32_t{0});
    records[SavedColumn::kNumber].add(number);
    records[SavedColumn::kWindowEnd].add(micros(end));
    records[SavedColumn::kWeight].add(static_cast<int64_t>(weight));
    records[SavedColumn::kHead].add_string(to_stored(head).view());
  }
  for (size_t column = SavedColumn::kFirstOfRow; column < schema.size(); ++column)
    records[column].add_nulls(all.size());
  return records.view();
}

template <class Waiting>
Task<> WindowWriter::write(std::vector<Waiting> all) {
  if (all.empty()) co_return;
  Batch records = co_await offload(
      context_.runtime, Priority::kScan,
      [table = request_.table(), all = std::move(all)] { return as_records(table->schema, all); });
  co_await send(std::move(records), std::is_same_v<Waiting, WaitingHead>);
}

Task<> WindowWriter::send(Batch records, bool may_conflict) {
  using enum partition::Outcome;
  const std::vector<partition::Outcome> outcomes = co_await request_.write(records, kWritePatience);
  Rows erased;
  for (uint32_t row = 0; row < records.rows; ++row) {
    const partition::Outcome outcome = outcomes[row];
    if (outcome == kErased) erased.push_back(row);
    // Only the cutoff makes one expired, and retention alone moves that.
    if (!is_accepted(outcome) && outcome != kExpired && (outcome != kConflict || !may_conflict))
      throw Error(sqlstate::kUnavailable, "a window came back {}", name_of(outcome));
  }
  if (erased.empty()) co_return;
  // Their head counts on them.
  records = records.take(erased);
  for (Column& column : std::span(records.columns).subspan(SavedColumn::kFirstOfRow))
    column = Column::all_null(column.type, records.rows);
  co_await send(std::move(records), true);
}

}  // namespace millrace::window
