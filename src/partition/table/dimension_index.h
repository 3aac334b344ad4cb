// A dimension's rows in memory, hashed by series.
//
// Most are in a base, which is costly to build. Later changes lie in a few small layers above it, so a new
// state is cheap, and shares nearly all with the one before.
#pragma once

#include "partition/table/dimension.h"

namespace millrace::partition {

class DimensionIndex final : public Dimension {
 public:
  class Base;
  class Layer;
  using BasePtr = std::shared_ptr<const Base>;
  using Layers = std::vector<std::shared_ptr<const Layer>>;  // Oldest first.
  // Is told how many bytes something takes, and returns what that is to keep for as long as it lives.
  using Account = std::function<std::shared_ptr<void>(size_t bytes)>;

  // What a base takes for each row, apart from its valid_from, if the series is one integer and the other
  // values are narrow.
  static constexpr size_t kRowBytesMin = 18;

  // `key` ends with valid_from. `rows` are in any order. Unless they are few, this is not for the event loop.
  static BasePtr build(std::vector<uint32_t> key, const Batch& rows, const Account& account = nullptr);
  // Adds the deletion of some keys, which have the columns of `key`, and then some rows, which replace any
  // with the same key. The first `fixed` layers stay as they are.
  static void add_change(Layers& layers, size_t fixed, const std::vector<uint32_t>& key, const Batch& deleted,
                         const Batch& added, const Account& account = nullptr);
  static size_t rows_of(const Layers& layers);

  explicit DimensionIndex(BasePtr base, Layers layers = {});

  Batch as_of(const Batch& keys, const Column& times,
              std::span<const DimensionColumn> columns) const override;

  // For a walk over every row that as_of() may give, and over some that were deleted or replaced. A call
  // reads up to `count` places, and moves `place` past them. Most rows come in order of their series' hash.
  size_t places() const;
  Batch rows_from(size_t& place, size_t count, std::span<const DimensionColumn> columns) const;
  const std::vector<uint32_t>& key() const;

 private:
  class Shortcuts;

  BasePtr base_;
  Layers layers_;
  std::shared_ptr<Shortcuts> shortcuts_;
};

}  // namespace millrace::partition
