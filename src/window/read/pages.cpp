#include "window/read/pages.h"

#include "window/merging/protocol.h"
#include "window/read/recomputation.h"

namespace millrace::window {
namespace {

constexpr Duration kPatience = 8s;

}  // namespace

PageReader::PageReader(const Context& context, SharedView view, SharedWindowVersion window_version)
    : context_(context),
      view_(std::move(view)),
      window_version_(std::move(window_version)),
      shards_(window_version_->pieces.size()) {
  if (window_version_->saved) saved_.emplace(context, view_, window_version_);
}

bool PageReader::has_more() const {
  return (saved_ && saved_->has_more()) ||
         std::ranges::any_of(shards_, [](const Part& shard) { return shard.rows.rows.rows > 0; }) ||
         std::ranges::any_of(std::views::iota(size_t{0}, shards_.size()),
                             [&](size_t index) { return has_pages_left(index); });
}

// A piece that came whole counts as one page.
bool PageReader::has_pages_left(size_t index) const {
  const Piece& piece = window_version_->pieces[index];
  return !piece.result.empty() && shards_[index].next_page < std::max(piece.pages, 1U);
}

Task<> PageReader::fetch(uint32_t index) {
  const Piece& piece = window_version_->pieces[index];
  const WindowResult& window = window_version_->result;
  std::optional<Bytes> page = piece.result;
  if (window_version_->spool) {
    size_t number = shards_[index].next_page;
    for (const Piece& earlier : std::span(window_version_->pieces).first(index)) number += earlier.pages;
    page = co_await offload(context_.runtime, Priority::kScan,
                            [spool = window_version_->spool, number] { return spool->read(number); });
  } else if (piece.pages > 0) {
    const ReadPage request{{view_->table(), Shard{index, static_cast<uint32_t>(shards_.size())}},
                           view_->id(),
                           window.window.end,
                           is_closed(window.status),
                           piece.basis,
                           shards_[index].next_page};
    try {
      page = co_await partition::ask_role(context_.router, view_->table(), partition::shard_group(index),
                                          kPatience, kAnswerTimeMax, [&] { return request; });
    } catch (const Error& error) {
      throw error.is(kClockMoved) ? Error(sqlstate::kUnavailable, "{}", error.message()) : error;
    }
    if (!page)
      throw partition::unreachable(*context_.router.table(view_->table()),
                                   std::array{partition::shard_group(index)});
  }
  shards_[index].rows =
      co_await offload(context_.runtime, Priority::kScan, [page] { return from_bytes<WindowResult>(*page); });
  ++shards_[index].next_page;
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
      context_.runtime, Priority::kScan,
      [view = view_, parts = std::move(parts), is_in_order = saved_ || window_version_->spool] {
        return is_in_order ? concatenated(parts) : view->finished(united(parts));
      });
}

Task<SharedWindowVersion> PageReader::spooled() {
  const auto spool = co_await offload(context_.runtime, Priority::kScan,
                                      [space = context_.spill] { return std::make_shared<Spool>(space); });
  WindowVersion all{
      .result = window_version_->result, .pieces = {{to_bytes(window_version_->result)}}, .spool = spool};
  while (has_more()) {
    WindowResult part = co_await next();
    if (part.error) co_return std::make_shared<WindowVersion>(std::move(part));
    if (part.rows.rows == 0) continue;
    co_await offload(context_.runtime, Priority::kScan,
                     [spool, page = std::move(part)] { spool->add(to_bytes(page)); });
    ++all.pieces[0].pages;
  }
  co_return std::make_shared<WindowVersion>(std::move(all));
}

Task<WindowResult> PageReader::next_part() {
  if (saved_) co_return co_await saved_->next();
  std::vector<Task<>> fetches;
  for (uint32_t index = 0; index < shards_.size(); ++index) {
    if (shards_[index].rows.rows.rows == 0 && has_pages_left(index)) fetches.push_back(fetch(index));
  }
  co_await when_all(context_.runtime, std::move(fetches));

  // No row that is yet to be fetched comes before this one.
  std::optional<KeyedRow> bound;
  const bool merges = shards_.size() > 1 && is_closed(window_version_->result.status);
  for (size_t index = 0; merges && index < shards_.size(); ++index) {
    const Batch& keys = shards_[index].rows.keys;
    if (has_pages_left(index) && (!bound || KeyedRow{&keys, keys.rows - 1} < *bound))
      bound = {&keys, keys.rows - 1};
  }
  std::vector<WindowResult> ready = {window_version_->result};
  std::vector<size_t> taken;
  for (const Part& shard : shards_) {
    const auto rows = std::views::iota(size_t{0}, shard.rows.rows.rows);
    const auto is_ready = [&](size_t row) { return !bound || !(*bound < KeyedRow{&shard.rows.keys, row}); };
    ready.push_back(slice_of(
        shard.rows, 0, taken.emplace_back(std::ranges::partition_point(rows, is_ready) - rows.begin())));
  }
  for (size_t index = 0; index < shards_.size(); ++index)
    shards_[index].rows = slice_of(shards_[index].rows, taken[index], SIZE_MAX);
  co_return co_await offload(context_.runtime, Priority::kScan, [ready = std::move(ready)] {
    WindowResult part = united(ready);
    // The reader may know of changes that the pages' label does not show.
    if (!part.error) part.status = ready.front().status;
    return part;
  });
}

}  // namespace millrace::window
