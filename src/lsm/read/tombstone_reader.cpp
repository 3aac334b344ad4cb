#include "lsm/read/tombstone_reader.h"

namespace millrace::lsm {
namespace {

// An entry that reaches over several periods may have any key.
bool may_have(const Index& index, size_t entry, const KeyRange& range) {
  const auto keys = std::span(index.first_keys.columns).subspan(1);
  if (!index.extent(entry, keys.size()).overlaps(range.time)) return false;
  const auto periods = index.zones.columns[0].as<int64_t>().subspan(2 * entry);
  if (periods[0] != periods[1]) return true;
  if (range.last && compare_keys(keys, entry, range.last->keys->columns, range.last->row) > 0) return false;
  return entry + 1 == index.size() || periods[2] != periods[0] ||
         compare_keys(keys, entry + 1, range.first.keys->columns, range.first.row) >= 0;
}

}  // namespace

bool Tombstones::may_hide(const ComponentInfo& records) const {
  if (recent->last_within(records.extent) <= records.tombstones_applied) return false;
  return recent->extent.overlaps(records.extent) ||
         recent->rules->may_cover(records.extent, records.tombstones_applied) ||
         std::ranges::any_of(*stored, [&](const ComponentPtr& file) { return file->info.may_hide(records); });
}

const TombstoneRun& TombstoneReader::block(const Index& page, size_t number) {
  const size_t columns = page.zones.columns.size();
  const uint64_t offset = page.locations[number * columns].offset;
  if (last_block_ && last_offset_ == offset) return *last_block_;
  Batch rows{.rows = page.rows[number]};
  for (uint32_t column = 0; column < columns; ++column)
    rows.columns.push_back(*reader_.read_cached(page, number, column));
  last_offset_ = offset;
  return last_block_.emplace(std::move(rows));
}

void TombstoneReader::visit(const KeyRange& range, const TombstoneRun::Visit& visit) {
  if (!reader_.info().extent.overlaps(range.time)) return;
  const std::shared_ptr<const Index> root = reader_.root();
  for (size_t entry = 0; entry < root->size(); ++entry) {
    if (!may_have(*root, entry, range)) continue;
    const std::shared_ptr<const Index> page = reader_.page(*root, entry);
    for (size_t number = 0; number < page->size(); ++number) {
      if (may_have(*page, number, range)) last_row_ = block(*page, number).visit(range, visit, last_row_);
    }
  }
}

HiddenInComponent::HiddenInComponent(const Tombstones& tombstones, const ComponentInfo& records)
    : recent_(tombstones.recent), last_rows_(recent_->runs.size()), applied_(records.tombstones_applied) {
  for (const ComponentPtr& file : *tombstones.stored) {
    if (file->info.may_hide(records)) stored_.emplace_back(file);
  }
}

Rows HiddenInComponent::within(const KeyRange& range, const std::function<Batch()>& read_keys) {
  Rows hidden;
  Batch keys;
  size_t next = 0;  // Where the last tombstone fell. Most come in order.
  const TombstoneRun::Visit apply = [&](const TombstoneRun& run, size_t row) {
    if (run.positions()[row] <= applied_) return;
    if (keys.rows == 0) keys = read_keys();
    const auto compare = [&](size_t at) { return compare_keys(keys.columns, at, run.keys(), row); };
    if (next > 0 && compare(next - 1) >= 0) next = 0;
    next += gallop(keys.rows - next, [&](size_t i) { return compare(next + i) < 0; });
    if (next < keys.rows && compare(next) == 0) hidden.push_back(next);
  };
  for (size_t i = 0; i < last_rows_.size(); ++i)
    last_rows_[i] = recent_->runs[i].visit(range, apply, last_rows_[i]);
  for (TombstoneReader& file : stored_) file.visit(range, apply);
  std::ranges::sort(hidden);
  hidden.erase(std::ranges::unique(hidden).begin(), hidden.end());
  return hidden;
}

Rows HiddenInComponent::among(const Batch& keys, const ReadColumn& read) {
  const TimeRange extent = extent_of(keys.columns.back());
  const ErasureRules& rules = *recent_->rules;
  return union_of(within({extent, {&keys, 0}, KeyAt{&keys, keys.rows - 1}}, [&] { return keys; }),
                  !rules.blanks() && rules.may_cover(extent, applied_) ? rules.among(read) : Rows());
}

Rows HiddenInComponent::erased_in(ComponentReader& reader, const Shape& shape, const Index& page,
                                  size_t block) const {
  const ErasureRules& rules = *recent_->rules;
  const TimeRange extent = page.extent(block, shape.time);
  if (!rules.may_cover(extent, applied_)) return {};
  const uint32_t first_column = rules.shape().key.front();
  if (first_column >= page.zones.columns.size()) return {};
  const auto read = [&](uint32_t column) {
    return reader.open(page, block, column, shape.types[column]).slice(0, page.rows[block]);
  };
  if (rules.names_arrivals(extent)) return rules.among(read);
  const auto [first, end] = rules.between(page.zones.columns[first_column].slice(2 * block, 2 * block + 2));
  auto unapplied = std::views::iota(first, end) | std::views::filter([&](size_t rule) {
                     return RuleTerms::of(rules.rows(), rule).position > applied_;
                   });
  if (unapplied.empty()) return {};
  return first_column == shape.order().front()
             ? rules.among_sorted(read, Rows(unapplied.begin(), unapplied.end()))
             : rules.among(read);
}

Rows HiddenInComponent::in_block(ComponentReader& reader, const Shape& shape, size_t page, size_t block) {
  const std::shared_ptr<const Index> root = reader.root();
  const std::shared_ptr<const Index> blocks = reader.page(*root, page);
  KeyRange range{blocks->extent(block, shape.time), {&blocks->first_keys, block}};
  if (block + 1 < blocks->size()) {
    range.last = {&blocks->first_keys, block + 1};
  } else if (page + 1 < root->size()) {
    range.last = {&root->first_keys, page + 1};
  }
  const auto read_keys = [&] {
    Batch keys{.rows = blocks->rows[block]};
    for (const uint32_t column : shape.order())
      keys.columns.push_back(reader.read_and_keep(*blocks, block, column));
    return keys;
  };
  return union_of(within(range, read_keys),
                  recent_->rules->blanks() ? Rows() : erased_in(reader, shape, *blocks, block));
}

bool HiddenInComponent::changes_any(ComponentReader& reader, const Shape& shape) {
  const std::shared_ptr<const Index> root = reader.root();
  for (size_t page = 0; page < root->size(); ++page) {
    const std::shared_ptr<const Index> blocks = reader.page(*root, page);
    for (size_t block = 0; block < blocks->size(); ++block) {
      if (!in_block(reader, shape, page, block).empty()) return true;
      if (recent_->rules->blanks() && !erased_in(reader, shape, *blocks, block).empty()) return true;
    }
  }
  return false;
}

uint64_t HiddenInComponent::count(ComponentReader& reader, const Shape& shape) {
  uint64_t rows = 0;
  const std::shared_ptr<const Index> root = reader.root();
  for (size_t page = 0; page < root->size(); ++page) {
    for (size_t block = 0, blocks = reader.page(*root, page)->size(); block < blocks; ++block)
      rows += in_block(reader, shape, page, block).size();
  }
  return rows;
}

}  // namespace millrace::lsm
