#include "window/read/pages.h"

#include "base/bugs.h"
#include "window/merging/protocol.h"
#include "window/read/recomputation.h"

namespace millrace::window {
namespace {

constexpr Duration kPatience = 8s;

Task<> ask_merger(const Context& context, ReadPage request, Future<Result<Bytes>> answer) {
  const partition::TableId table = request.role.table;
  const partition::PartitionId group = partition::shard_group(request.role.shard.value().index);
  // A narrow spread does not tell how many shards there are, and the catalog may learn of more meanwhile.
  const auto make_request = [&] {
    if (request.spread != Spread()) request.role.shard->count = context.router.table(table)->shards.size();
    return request;
  };
  try {
    std::optional<Bytes> page =
        co_await partition::ask_role(context.router, table, group, kPatience, kAnswerTimeMax, make_request);
    if (!page) throw partition::unreachable(*context.router.table(table), std::array{group});
    answer.set(std::move(*page));
  } catch (const std::exception& thrown) {
    const Error error = as_error(context.runtime, thrown);
    answer.set(std::unexpected(error.is(kClockMoved) ? Error(sqlstate::kUnavailable, "{}", error.message())
                                                     : error));
  }
}

}  // namespace

WindowResult after_key(const WindowResult& result, const Batch& key) {
  if (key.rows == 0) return result;
  const auto rows = std::views::iota(size_t{0}, result.rows.rows);
  const auto is_given = [&](size_t row) { return !(KeyedRow{&key, 0} < KeyedRow{&result.keys, row}); };
  return slice_of(result, std::ranges::partition_point(rows, is_given) - rows.begin(), SIZE_MAX);
}

PageReader::PageReader(const Context& context, SharedView view, SharedWindowVersion window_version,
                       Priority priority)
    : context_(context),
      view_(std::move(view)),
      window_version_(std::move(window_version)),
      priority_(priority),
      shards_(window_version_->pieces.size()) {
  if (window_version_->saved) saved_.emplace(context, view_, window_version_);
}

size_t PageReader::Part::row_count() const {
  size_t count = 0;
  for (const WindowResult& some : rows) count += some.rows.rows;
  return count;
}

bool PageReader::has_more() const {
  return (saved_ && saved_->has_more()) ||
         std::ranges::any_of(shards_, [](const Part& shard) { return shard.row_count() > 0; }) ||
         std::ranges::any_of(std::views::iota(size_t{0}, shards_.size()),
                             [&](size_t index) { return has_pages_left(index); });
}

// A piece that came whole counts as one page.
bool PageReader::has_pages_left(size_t index) const {
  const Piece& piece = window_version_->pieces[index];
  return !piece.result.empty() && shards_[index].next_page < std::max(piece.pages, 1U);
}

void PageReader::ask_ahead(uint32_t index) {
  const WindowResult& window = window_version_->result;
  Part& shard = shards_[index];
  const Piece& piece = window_version_->pieces[index];
  const ReadPage request{
      .role = {view_->table(), Shard{piece.spread.first + index, static_cast<uint32_t>(shards_.size())}},
      .view = view_->id(),
      .end = window.window.end,
      .is_closed = is_closed(window.status),
      .basis = piece.basis,
      .page = shard.next_page,
      .spread = piece.spread};
  asking_->spawn(ask_merger(context_, request, shard.ahead.emplace(context_.runtime)));
}

Task<Bytes> PageReader::page_from_merger(uint32_t index) {
  std::optional<Future<Result<Bytes>>>& ahead = shards_[index].ahead;
  // A failure may be long past, if the rows before were taken slowly.
  if (ahead && ahead->ready()) {
    Result<Bytes> page = co_await std::exchange(ahead, {}).value();
    if (page) co_return std::move(*page);
  }
  if (!ahead) ask_ahead(index);
  co_return or_throw(co_await std::exchange(ahead, {}).value());
}

Task<> PageReader::fetch(uint32_t index) {
  const Piece& piece = window_version_->pieces[index];
  Bytes page = piece.result;
  if (window_version_->spool) {
    size_t number = shards_[index].next_page;
    for (const Piece& earlier : std::span(window_version_->pieces).first(index)) number += earlier.pages;
    page = co_await offload(context_.runtime, priority_,
                            [spool = window_version_->spool, number] { return spool->read(number); });
  } else if (piece.pages > 0) {
    page = co_await page_from_merger(index);
  }
  shards_[index].rows.push_back(
      co_await offload(context_.runtime, priority_, [page] { return from_bytes<WindowResult>(page); }));
  ++shards_[index].next_page;
  if (!window_version_->spool && has_pages_left(index)) ask_ahead(index);
}

Task<WindowResult> PageReader::whole() {
  std::vector<WindowResult> parts;
  Charge charge(context_);
  for (size_t bytes = 0; has_more();) {
    const WindowResult& part = parts.emplace_back(co_await next_part());
    charge.set(bytes += 2 * (part.rows.memory_bytes() + part.keys.memory_bytes()));
    if (charge.is_excessive()) throw too_large(*view_);
    if (saved_ && part.rows.rows == 0) parts.pop_back();
  }
  if (parts.empty()) co_return window_version_->result;
  co_return co_await offload(
      context_.runtime, priority_,
      [view = view_, parts = std::move(parts), is_in_order = saved_ || window_version_->spool] {
        return is_in_order ? concatenated(parts) : view->finished(united(parts));
      });
}

Task<SharedWindowVersion> PageReader::spooled() {
  try {
    co_return co_await copy_to_disk();
  } catch (const Error& error) {
    if (!error.is(SpillSpace::kDiskFull) && !error.is(sqlstate::kIo)) throw;
  }
  co_return window_version_;
}

Task<SharedWindowVersion> PageReader::copy_to_disk() {
  const auto spool = co_await offload(context_.runtime, priority_,
                                      [space = context_.spill] { return std::make_shared<Spool>(space); });
  WindowVersion all{.result = window_version_->result,
                    .basis = window_version_->basis,
                    .pieces = {{to_bytes(window_version_->result)}},
                    .spool = spool,
                    .last_move = window_version_->last_move};
  while (has_more()) {
    WindowResult part = co_await next();
    if (part.error) co_return std::make_shared<WindowVersion>(std::move(part));
    if (part.rows.rows == 0) continue;
    co_await offload(context_.runtime, priority_,
                     [spool, page = std::move(part)] { spool->add(to_bytes(page)); });
    ++all.pieces[0].pages;
  }
  co_return std::make_shared<WindowVersion>(std::move(all));
}

Task<WindowResult> PageReader::next_part() {
  if (saved_) co_return co_await saved_->next();
  std::vector<Task<>> fetches;
  // The shards' pages end at nearly the same key. If only the one that has run out were fetched, each of the
  // others would then take a step of its own for its last few rows. A spool's pages are sized to the memory.
  const size_t rows_min = window_version_->spool ? 1 : (context_.tuning.page_rows + 1) / 2;
  for (uint32_t index = 0; index < shards_.size(); ++index) {
    if (shards_[index].row_count() < rows_min && has_pages_left(index)) fetches.push_back(fetch(index));
  }
  co_await when_all(context_.runtime, std::move(fetches));

  // No row that is yet to be fetched comes before this one.
  std::optional<KeyedRow> bound;
  const bool merges = shards_.size() > 1 && is_closed(window_version_->result.status);
  for (size_t index = 0; merges && index < shards_.size(); ++index) {
    if (!has_pages_left(index)) continue;
    const Batch& keys = shards_[index].rows.back().keys;
    if (const KeyedRow last{&keys, keys.rows - 1}; !bound || last < *bound) bound = last;
  }
  std::vector<WindowResult> ready = {window_version_->result};
  std::vector<std::vector<WindowResult>> left(shards_.size());
  for (size_t index = 0; index < shards_.size(); ++index) {
    for (const WindowResult& some : shards_[index].rows) {
      const auto rows = std::views::iota(size_t{0}, some.rows.rows);
      const auto is_ready = [&](size_t row) { return !bound || !(*bound < KeyedRow{&some.keys, row}); };
      const size_t count = std::ranges::partition_point(rows, is_ready) - rows.begin();
      ready.push_back(slice_of(some, 0, count));
      if (count < rows.size()) left[index].push_back(slice_of(some, count, SIZE_MAX));
    }
  }
  for (size_t index = 0; index < shards_.size(); ++index) shards_[index].rows = std::move(left[index]);
  co_return co_await offload(context_.runtime, priority_, [ready = std::move(ready)] {
    WindowResult part = united(ready);
    // The reader may know of changes that the pages' label does not show.
    if (!part.error) part.status = ready.front().status;
    return part;
  });
}

}  // namespace millrace::window
