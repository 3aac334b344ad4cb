#include "partition/table/dimension_index.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>

#include "lsm/rows/erasures.h"
#include "partition/table/hashed_rows.h"

namespace millrace::partition {
namespace {

// Layers are joined on the event loop.
constexpr size_t kJoinedRowsMax = 4096;

// `values`, with the `others` in place of those `rows`.
Column patched(const Column& values, RowSpan rows, const Column& others) {
  const size_t width = values.type.width();
  Buffer slots;
  slots.append(values.values.view());
  Buffer nulls;
  nulls.append(values.nulls.view());
  if (nulls.empty() && others.nulls.view().contains('\1'))
    std::memset(nulls.extend(values.size()), 0, values.size());
  for (size_t i = 0; const uint32_t row : rows) {
    std::memcpy(slots.data() + row * width, others.values.data() + i * width, width);
    if (!nulls.empty()) nulls.data()[row] = static_cast<char>(others.is_null(i));
    ++i;
  }
  if (values.type.layout() != Layout::kString) return {values.type, slots.share(), nulls.share()};

  // The others' texts follow those of `values`. A layer may have far more than these rows use.
  Buffer offsets;
  offsets.append(values.strings.offsets.view());
  Buffer chars;
  chars.append(values.strings.chars.view().substr(0, values.strings.offsets.as<uint32_t>().back()));
  constexpr uint32_t kUnseen = UINT32_MAX;
  Rows codes(others.strings.size(), kUnseen);
  for (size_t i = 0; i < rows.size(); ++i) {
    if (others.is_null(i)) continue;
    uint32_t& code = codes[others.as<uint32_t>()[i]];
    if (code == kUnseen) {
      code = offsets.size() / sizeof(uint32_t) - 1;
      chars.append(others.string(i));
      offsets.put(static_cast<uint32_t>(chars.size()));
    }
    std::memcpy(slots.data() + rows[i] * width, &code, width);
  }
  return {values.type, slots.share(), nulls.share(), {offsets.share(), chars.share()}};
}

// Where the rows that answer some probes are. Nearly all are in the base, and the others are patched in.
class Answers {
 public:
  Answers(const Probes& probes, const HashedRows& base, HashedRows::Found found)
      : probes_(probes), base_(base), found_(std::move(found)) {}

  void set_missing(uint32_t row) { missing_.push_back(row); }
  void set(uint32_t row, const HashedRows& source, uint32_t id) {
    if (&source == &base_) {
      found_.ids[row] = id;
      found_.values[row] = base_.values_of(id);
      return;
    }
    auto patch = std::ranges::find(patches_, &source, &Patch::source);
    if (patch == patches_.end()) patch = patches_.insert(patch, {&source});
    patch->rows.push_back(row);
    patch->found.ids.push_back(id);
    patch->found.values.push_back(source.values_of(id));
  }

  Batch read(std::span<const DimensionColumn> columns) && {
    std::ranges::sort(missing_);
    Batch rows{.rows = found_.ids.size()};
    rows.columns.reserve(columns.size());
    for (const DimensionColumn column : columns)
      rows.columns.push_back(lsm::with_nulls_at(read(column), missing_));
    return rows;
  }

 private:
  struct Patch {
    const HashedRows* source;
    Rows rows;
    HashedRows::Found found;
  };

  Column read(DimensionColumn wanted) const {
    const size_t place = std::ranges::find(base_.key(), wanted.number) - base_.key().begin();
    if (place < probes_.series.columns.size()) return probes_.series.columns[place];
    Column values = base_.read(wanted, found_);
    for (const auto& [source, rows, found] : patches_)
      values = patched(values, rows, source->read(wanted, found));
    return values;
  }

  const Probes& probes_;
  const HashedRows& base_;
  HashedRows::Found found_;
  std::vector<Patch> patches_;
  Rows missing_;
};

// `keys` as rows with columns of these types, and NULL in the others.
Batch as_rows(const Batch& keys, std::span<const uint32_t> key, std::span<const Type> types) {
  Batch rows{.rows = keys.rows};
  for (const Type type : types) rows.columns.push_back(Column::all_null(type, keys.rows));
  for (size_t place = 0; place < key.size() && keys.rows > 0; ++place)
    rows.columns[key[place]] = keys.columns[place];
  return rows;
}

}  // namespace

class DimensionIndex::Base {
 public:
  Base(std::vector<uint32_t> key, const Batch& all, const Account& account)
      : rows(std::move(key), all, false), charge_(account ? account(rows.memory_bytes()) : nullptr) {}

  HashedRows rows;

 private:
  std::shared_ptr<void> charge_;
};

// Of two rows with one key, the later counts. It is hashed by the first worker that needs that.
class DimensionIndex::Layer {
 public:
  Layer(Batch rows, std::vector<bool> deletes, const Account& account)
      : rows(std::move(rows)),
        deletes(std::move(deletes)),
        charge_(account ? account(2 * this->rows.memory_bytes() + this->rows.rows * sizeof(uint32_t))
                        : nullptr) {}

  const HashedRows& hashed(const std::vector<uint32_t>& key) const {
    std::call_once(once_, [&] { hashed_.emplace(key, rows, true); });
    return *hashed_;
  }

  // Only the thread that makes states calls this.
  void flag_in(const BasePtr& base) const {
    if (std::exchange(flagged_in_, base).lock() == base) return;
    base->rows.flag(series_of(rows, base->rows.key()));
  }

  Batch rows;
  std::vector<bool> deletes;

 private:
  std::shared_ptr<void> charge_;
  mutable std::once_flag once_;
  mutable std::optional<HashedRows> hashed_;
  mutable std::weak_ptr<const Base> flagged_in_;
};

// A lookup that meets a deleted row goes on to the row before it, so a long run of deleted rows would be
// walked once for each record. This remembers, for a sample of them, the time at which their run ends.
class DimensionIndex::Shortcuts {
 public:
  using Deleted = std::pair<size_t, uint32_t>;  // A layer, and a row's id in it.

  // One in 16 is.
  static bool is_sampled(Deleted row) { return row.second * 0x9e3779b9U >> 28 == 0; }

  std::optional<int64_t> find(Deleted row) const {
    const std::scoped_lock lock(mutex_);
    const auto found = times_.find(row);
    return found == times_.end() ? std::nullopt : std::optional(found->second);
  }

  void add(std::span<const Deleted> rows, int64_t time) {
    if (rows.empty()) return;
    const std::scoped_lock lock(mutex_);
    for (const Deleted& row : rows) times_.emplace(row, time);
  }

 private:
  mutable std::mutex mutex_;
  boost::unordered_flat_map<Deleted, int64_t> times_;
};

DimensionIndex::BasePtr DimensionIndex::build(std::vector<uint32_t> key, const Batch& rows,
                                              const Account& account) {
  return std::make_shared<Base>(std::move(key), rows, account);
}

void DimensionIndex::add_change(Layers& layers, size_t fixed, const std::vector<uint32_t>& key,
                                const Batch& deleted, const Batch& added, const Account& account) {
  size_t first = layers.size();
  std::vector<Type> types = types_of(added);
  for (size_t count = deleted.rows + added.rows; first > fixed; --first) {
    const Batch& below = layers[first - 1]->rows;
    if (below.rows > 8 * count || below.rows + count > kJoinedRowsMax) break;
    count += below.rows;
    if (below.columns.size() > types.size()) types = types_of(below);
  }
  BatchBuilder rows(types);
  std::vector<bool> deletes;
  for (const auto& layer : std::span(layers).subspan(first)) {
    rows.append(layer->rows);
    deletes.insert(deletes.end(), layer->deletes.begin(), layer->deletes.end());
  }
  rows.append(as_rows(deleted, key, types));
  deletes.resize(rows.size(), true);
  rows.append(added);
  deletes.resize(rows.size(), false);
  layers.resize(first);
  layers.push_back(std::make_shared<Layer>(rows.view(), std::move(deletes), account));
}

size_t DimensionIndex::rows_of(const Layers& layers) {
  size_t rows = 0;
  for (const auto& layer : layers) rows += layer->rows.rows;
  return rows;
}

DimensionIndex::DimensionIndex(BasePtr base, Layers layers)
    : base_(std::move(base)), layers_(std::move(layers)), shortcuts_(std::make_shared<Shortcuts>()) {
  for (const auto& layer : layers_) layer->flag_in(base_);
}

const std::vector<uint32_t>& DimensionIndex::key() const { return base_->rows.key(); }

size_t DimensionIndex::places() const { return base_->rows.id_end() + rows_of(layers_); }

Batch DimensionIndex::rows_from(size_t& place, size_t count, std::span<const DimensionColumn> columns) const {
  if (const size_t end = base_->rows.id_end(); place < end) {
    const size_t first = std::exchange(place, std::min(place + count, end));
    return base_->rows.read_all(first, place, columns);
  }
  size_t first = place - base_->rows.id_end();
  auto layer = layers_.begin();
  for (; first >= (*layer)->rows.rows; ++layer) first -= (*layer)->rows.rows;
  const Batch& all = (*layer)->rows;
  Batch rows{.rows = std::min(count, all.rows - first)};
  for (const auto [number, type] : columns) {
    rows.columns.push_back(number < all.columns.size() ? all.columns[number].slice(first, first + rows.rows)
                                                       : Column::all_null(type, rows.rows));
  }
  place += rows.rows;
  return rows;
}

Batch DimensionIndex::as_of(const Batch& keys, const Column& times,
                            std::span<const DimensionColumn> columns) const {
  constexpr uint32_t kNone = HashedRows::kNone;
  const HashedRows& base = base_->rows;
  const Probes probes(keys, times.as<int64_t>());
  Rows unsure;
  Answers answers(probes, base, base.find_all(probes, unsure));

  std::vector<const HashedRows*> hashed;
  for (size_t i = 0; i < layers_.size() && !unsure.empty(); ++i)
    hashed.push_back(&layers_[i]->hashed(base.key()));
  std::vector<Shortcuts::Deleted> passed;
  for (const uint32_t row : unsure) {
    const HashedRows* source = nullptr;
    uint32_t id = kNone;
    int64_t time = probes.times[row];
    passed.clear();
    while (true) {
      std::tie(source, id) = std::tuple(&base, base.find(probes, row, time));
      std::optional<Shortcuts::Deleted> deleted;
      for (size_t i = 0; i < hashed.size(); ++i) {
        const HashedRows& layer = *hashed[i];
        const uint32_t found = layer.find(probes, row, time);
        if (found == kNone || (id != kNone && layer.valid_from(found) < source->valid_from(id))) continue;
        std::tie(source, id) = std::tuple(&layer, found);
        deleted =
            layers_[i]->deletes[layer.number_of(found)] ? std::optional(std::pair(i, found)) : std::nullopt;
      }
      if (!deleted) break;
      // The row before one that was deleted holds in its stead.
      time = source->valid_from(id) - 1;
      if (!Shortcuts::is_sampled(*deleted)) continue;
      if (const std::optional<int64_t> end_of_run = shortcuts_->find(*deleted)) {
        time = *end_of_run;
      } else {
        passed.push_back(*deleted);
      }
    }
    shortcuts_->add(passed, time);
    id == kNone ? answers.set_missing(row) : answers.set(row, *source, id);
  }
  const auto leave_out_nulls = [&](const Column& column) {
    for (const uint32_t row : flagged_rows(column.nulls)) answers.set_missing(row);
  };
  std::ranges::for_each(keys.columns, leave_out_nulls);
  leave_out_nulls(times);
  return std::move(answers).read(columns);
}

}  // namespace millrace::partition
