// One window of one view on its way from the mergers to a subscriber's node.
#pragma once

#include "base/codec.h"
#include "window/definition/shard.h"
#include "window/definition/spool.h"
#include "window/definition/view.h"
#include "window/results/as_of.h"

namespace millrace::window {

// What a result was computed from. Two versions of a window that have the same rows may differ in this, but
// two that have the same basis have the same rows.
struct Basis {
  uint64_t records = 0;
  uint32_t restated = 0;  // It has every change of the restatements through this one, and perhaps later ones.
  bool is_whole = true;   // Whether every partition answered.
  uint64_t changes = 0;   // The sum of its panes' PackedPane::changes.
  bool shows_states = false;  // See View.

  auto operator<=>(const Basis&) const = default;
};

// One shard's rows of a window. Its merger encodes them once, and only a subscriber's node decodes them.
struct Piece {
  Bytes result;        // A WindowResult.
  uint32_t pages = 0;  // Unless zero, that has no rows: there are so many that they are fetched in pages.
  Basis basis;         // Tells which window version those are of.
  Since<7> since_7;
  AsOf as_of;
  Since<9> since_9;
  Spread spread;  // If it has pages: the shards of all the window's pieces.
};

struct SavedPages;

struct WindowVersion {
  // These leave out `result`, apart from its window.
  void encode(Buffer& out) const;
  static WindowVersion decode(Reader& in);

  bool is_paged() const { return saved || std::ranges::any_of(pieces, &Piece::pages); }
  // Whether its pieces may be put together.
  bool is_consistent() const;
  size_t memory_bytes() const;  // Only on the event loop.

  // Has rows once it is decoded, unless it is paged.
  WindowResult result;
  Basis basis;
  std::vector<Piece> pieces;                // By shard.
  std::vector<Bytes> pages;                 // On a merger, those of its piece. Each is a WindowResult.
  std::shared_ptr<const SavedPages> saved;  // In their stead. It is not encoded.
  SharedSpool spool;       // If it was computed on this node: the pages of one piece after the other.
  size_t saved_bytes = 0;  // That `saved` holds.
  // Once it is decoded: the row changes of the restatements before this one may be older than it.
  uint32_t last_move = 0;
  mutable size_t known_bytes = 0;
};

using SharedWindowVersion = std::shared_ptr<const WindowVersion>;

// When a piece is divided into pages. All of a shard's mergers must have the same `rows`.
struct Paging {
  size_t piece_bytes_max = SIZE_MAX;
  size_t rows = 1;
};

// A merger's window version of its own rows. Not for the event loop.
SharedWindowVersion encoded(WindowResult result, Basis basis, Paging paging = {}, AsOf as_of = {});
SharedWindowVersion as_restated(WindowVersion final);
// One window version with the pieces of each shard's.
SharedWindowVersion joined(std::span<const SharedWindowVersion> shards);
// The same, saying which shards have its pages.
SharedWindowVersion placed(SharedWindowVersion window_version, Spread spread);
// Not for the event loop.
SharedWindowVersion decoded(const View& view, const WindowVersion& window_version);

// A row of a result, in the order that a closed window has them.
struct KeyedRow {
  const Batch* keys;
  size_t row;

  bool operator<(const KeyedRow& other) const;
};

// The parts' rows, in order. Each has some.
WindowResult concatenated(std::span<const WindowResult> parts);
// The rows of several shards as one result. Those of a closed window come in the order of their keys.
WindowResult united(std::vector<WindowResult> shards);
WindowResult slice_of(const WindowResult& result, size_t begin, size_t end);

}  // namespace millrace::window
