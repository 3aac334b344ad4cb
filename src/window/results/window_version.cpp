#include "window/results/window_version.h"

#include "column/builder.h"
#include "column/kernels.h"
#include "window/results/value_shares.h"

namespace millrace::window {
namespace {

constexpr size_t kOverheadBytes = 256;

Batch concatenated(std::span<const WindowResult> shards, Batch WindowResult::* part) {
  size_t rows = 0;
  for (const WindowResult& shard : shards) rows += shard.rows.rows;
  std::vector<Type> types;
  for (const Column& column : (shards[0].*part).columns) types.push_back(column.type);
  BatchBuilder all(types);
  all.reserve(rows);
  for (const WindowResult& shard : shards) all.append(shard.*part);
  return all.view();
}

bool is_by_value(std::span<const Piece> pieces) {
  return std::ranges::any_of(pieces, &AsOf::is_by_value, &Piece::as_of);
}

void put_in_order(WindowResult& result) {
  const Rows order = order_of(result.keys);
  result.rows = result.rows.take(order);
  result.keys = result.keys.take(order);
}

}  // namespace

void WindowVersion::encode(Buffer& out) const {
  millrace::encode(out, result.window);
  millrace::encode(out, basis);
  millrace::encode(out, pieces);
}

WindowVersion WindowVersion::decode(Reader& in) {
  using millrace::decode;
  return {{decode<TimeRange>(in)}, decode<Basis>(in), decode<std::vector<Piece>>(in)};
}

bool WindowVersion::is_consistent() const {
  if (is_by_value(pieces) && std::ranges::any_of(pieces, &Bytes::empty, &Piece::result)) return false;
  std::vector<AsOf> distinct;
  for (const Piece& piece : pieces) {
    if (piece.result.empty() || std::ranges::count(distinct, piece.as_of) > 0) continue;
    distinct.push_back(piece.as_of);
    if (!std::ranges::all_of(distinct, std::bind_front(&AsOf::agrees_with, piece.as_of))) return false;
  }
  return true;
}

size_t WindowVersion::memory_bytes() const {
  if (known_bytes > 0) return known_bytes;
  known_bytes = kOverheadBytes + saved_bytes + result.rows.memory_bytes() + result.keys.memory_bytes();
  for (const Piece& piece : pieces) known_bytes += piece.result.size();
  for (const Bytes& page : pages) known_bytes += page.size();
  return known_bytes;
}

bool KeyedRow::operator<(const KeyedRow& other) const {
  for (size_t key = 0; key < keys->columns.size(); ++key) {
    if (const int order = compare_values(keys->columns[key], row, other.keys->columns[key], other.row))
      return order < 0;
  }
  return false;
}

WindowResult slice_of(const WindowResult& result, size_t begin, size_t end) {
  WindowResult slice = result;
  end = std::min(end, result.rows.rows);
  slice.rows = begin < end ? result.rows.slice(begin, end) : Batch();
  slice.keys = begin < end ? result.keys.slice(begin, end) : Batch();
  return slice;
}

SharedWindowVersion encoded(WindowResult result, Basis basis, Paging paging, AsOf as_of) {
  const size_t pages = (result.rows.rows + paging.rows - 1) / paging.rows;
  if (pages < 2 || as_of.is_by_value ||
      result.rows.memory_bytes() + result.keys.memory_bytes() <= paging.piece_bytes_max)
    return std::make_shared<WindowVersion>(WindowResult{result.window}, basis,
                                           std::vector{Piece{.result = to_bytes(result), .as_of = as_of}});
  // A reader may get some pages from this merger's successor, which numbers its groups otherwise.
  if (!is_closed(result.status)) put_in_order(result);
  const WindowResult label = slice_of(result, 0, 0);
  WindowVersion paged{label, basis, {{to_bytes(label), static_cast<uint32_t>(pages), basis, {}, as_of}}};
  // Now, since a page that waited for a worker would wait behind every other set's finals.
  for (size_t page = 0; page < pages; ++page)
    paged.pages.push_back(to_bytes(slice_of(result, page * paging.rows, (page + 1) * paging.rows)));
  return std::make_shared<WindowVersion>(std::move(paged));
}

SharedWindowVersion as_restated(WindowVersion final) {
  final.result.status = Status::kRestated;
  return std::make_shared<WindowVersion>(std::move(final));
}

SharedWindowVersion joined(std::span<const SharedWindowVersion> shards) {
  if (shards.size() == 1) return shards[0];
  WindowVersion all{.basis = {.restated = UINT32_MAX}};
  for (const SharedWindowVersion& shard : shards) {
    // Shards that read open panes at different moments may disagree on which windows have records.
    if (!shard) {
      all.pieces.emplace_back();
      continue;
    }
    all.result.window = shard->result.window;
    all.basis = {all.basis.records + shard->basis.records,
                 std::min(all.basis.restated, shard->basis.restated),
                 all.basis.is_whole && shard->basis.is_whole, all.basis.changes + shard->basis.changes};
    all.pieces.insert(all.pieces.end(), shard->pieces.begin(), shard->pieces.end());
  }
  return std::make_shared<WindowVersion>(std::move(all));
}

SharedWindowVersion placed(SharedWindowVersion window_version, Spread spread) {
  if (spread == Spread() || !window_version->is_paged()) return window_version;
  const auto copy = std::make_shared<WindowVersion>(*window_version);
  for (Piece& piece : copy->pieces) piece.spread = spread;
  return copy;
}

SharedWindowVersion decoded(const View& view, const WindowVersion& window_version) {
  std::vector<WindowResult> shards;
  for (const Piece& piece : window_version.pieces) {
    if (!piece.result.empty()) shards.push_back(from_bytes<WindowResult>(piece.result));
  }
  WindowResult result =
      is_by_value(window_version.pieces) ? added_up(view, std::move(shards)) : united(std::move(shards));
  const auto all =
      !window_version.is_paged() || result.error
          ? std::make_shared<WindowVersion>(view.finished(std::move(result)), window_version.basis)
          : std::make_shared<WindowVersion>(slice_of(result, 0, 0), window_version.basis,
                                            window_version.pieces);
  for (const Piece& piece : window_version.pieces)
    all->last_move = std::max(all->last_move, piece.as_of.last_move);
  return all;
}

WindowResult concatenated(std::span<const WindowResult> parts) {
  WindowResult all = parts.front();
  all.rows = concatenated(parts, &WindowResult::rows);
  all.keys = concatenated(parts, &WindowResult::keys);
  return all;
}

WindowResult united(std::vector<WindowResult> shards) {
  const auto failed =
      std::ranges::find_if(shards, [](const WindowResult& shard) { return shard.error.has_value(); });
  if (failed != shards.end()) return *failed;
  WindowResult all = shards.at(0);
  std::erase_if(shards, [](const WindowResult& shard) { return shard.rows.rows == 0; });
  if (shards.size() < 2) return shards.empty() ? all : shards[0];

  const WindowResult rows = concatenated(shards);
  all.rows = rows.rows;
  all.keys = rows.keys;
  if (is_closed(all.status)) put_in_order(all);
  return all;
}

}  // namespace millrace::window
