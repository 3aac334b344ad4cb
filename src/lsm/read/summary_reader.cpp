#include "lsm/read/summary_reader.h"

#include "column/kernels.h"
#include "expr/columns.h"
#include "lsm/read/block_filter.h"
#include "lsm/rows/keys.h"

namespace millrace::lsm {
namespace {

using enum Statistic;

constexpr size_t kReadBytesMax = 512 << 10;
// Judging more hours than this, as wrong clocks can make a component span, may cost more than its records.
constexpr int64_t kJudgedPeriodsMax = 1 << 15;

}  // namespace

// Some consecutive rows of a chunk. It decodes nothing twice.
class SummaryReader::ChunkReader {
 public:
  ChunkReader(SummaryReader& reader, size_t number, size_t begin, size_t end)
      : reader_(reader), chunks_(reader.index_->chunks), number_(number), begin_(begin), end_(end) {}

  Column read(SummaryColumn wanted) {
    const auto [column, statistic] = wanted;
    const Shape& shape = reader_.shape_;
    if (column == shape.time) {
      if (statistic == kCommon) return period_starts();
      return stored(column, statistic == kMin ? kFirst : statistic == kMax ? kLast : statistic);
    }
    const std::span columns = chunks_[number_].columns;
    if (column < columns.size() && !columns[column].varies.empty())
      return stored(column, statistic == kCommon ? kFirst : statistic);
    const Column values = column < columns.size() ? stored(column, kFirst)
                                                  : Column::all_null(shape.types[column], end_ - begin_);
    return statistic_of_repeats(statistic, values, [&] { return stored(shape.time, kCount); });
  }

  const Column& hours() { return stored(reader_.shape_.time, kHourOfTime); }

 private:
  Column period_starts() {
    const auto start = [at = hours().as<int64_t>(), first = micros(reader_.component_.info().extent.begin)](
                           size_t row) { return expr::greater(at[row], first); };
    return {hours().type, expr::generate<int64_t>(end_ - begin_, start)};
  }

  const Column& stored(uint32_t column, Statistic statistic) {
    const std::pair key(column, statistic);
    if (const auto known = decoded_.find(key); known != decoded_.end()) return known->second;
    const Type type = reader_.shape_.types[column];
    const auto place = static_cast<size_t>(statistic);
    const SummaryChunk::OfColumn& own = chunks_[number_].columns[column];
    const Location location = own.statistics.at(place);
    size_t bytes = location.size;
    for (size_t next = number_ + 1; next < chunks_.size() && !reader_.candidates_[next].empty(); ++next) {
      const std::vector<Location>& theirs = chunks_[next].columns[column].statistics;
      if (bytes > kReadBytesMax || place >= theirs.size() || theirs[place].offset != location.offset + bytes)
        break;
      bytes += theirs[place].size;
    }
    Column values = reader_.component_
                        .open_at(location, type_of(statistic, type).value(), chunks_[number_].ends.back(),
                                 reader_.held_[key], bytes)
                        .slice(begin_, end_);
    const std::optional<Statistic> base = base_of(statistic, type, column == reader_.shape_.time);
    if (base && !own.varies.empty()) values = shifted(values, stored(column, *base), 1);
    return decoded_[key] = statistic == kSumRest ? scaled(values, 1 / own.rest_scale) : std::move(values);
  }

  SummaryReader& reader_;
  const std::vector<SummaryChunk>& chunks_;
  size_t number_;
  size_t begin_;
  size_t end_;
  std::map<std::pair<uint32_t, Statistic>, Column> decoded_;
};

SummaryReader::SummaryReader(ComponentReader& component, const Shape& shape, const SummarySpec& spec,
                             Scope scope)
    : component_(component),
      shape_(shape),
      spec_(spec),
      scope_(std::move(scope)),
      answered_pages_(component.root()->size()) {}

std::optional<Batch> SummaryReader::next() {
  if (!std::exchange(has_begun_, true)) {
    std::optional<Batch> pages = answer_from_root();
    std::erase_if(scope_.pages, [this](uint32_t page) { return has_answered(page); });
    if (!scope_.pages.empty() && open_summary()) {
      answered_blocks_ = {index_->blocks, index_->page_blocks};
      for (const SummaryChunk& chunk : index_->chunks) candidates_.push_back(candidates(chunk));
    }
    if (pages) return pages;
  }
  while (next_chunk_ < candidates_.size() && candidates_[next_chunk_].empty()) ++next_chunk_;
  if (next_chunk_ < candidates_.size()) return answer_from_chunk(next_chunk_++);
  held_.clear();
  candidates_.clear();
  return std::nullopt;
}

double SummaryReader::share_of_work() {
  constexpr double kRecordsPerRow = 2;  // That cost as much as a summary row.
  if (!open_summary() || !periods_.empty()) return 1;
  double share = 1;
  for (const SummaryChunk& chunk : index_->chunks) {
    for (const uint32_t block : candidates(chunk)) {
      const double rows = chunk.ends[block] - chunk.begin_of(block);
      share += rows * kRecordsPerRow / static_cast<double>(component_.info().rows) - 1.0 / index_->blocks;
    }
  }
  return share;
}

// The root has each page's number of rows, and the exact least and greatest of its numbers.
std::optional<Batch> SummaryReader::answer_from_root() {
  const std::shared_ptr<const Index> root = component_.root();
  const auto is_in_root = [&](SummaryColumn wanted) {
    if (wanted.statistic == kCount) return wanted.column == shape_.time;
    const Layout layout = shape_.types[wanted.column].layout();
    // The zone of a sorted column has its first and last value, and -0 is sorted as 0.
    return (wanted.statistic == kMin || wanted.statistic == kMax) &&
           wanted.column < root->zones.columns.size() &&
           (layout != Layout::kDouble || wanted.column != shape_.order().front());
  };
  if (spec_.splits || spec_.complete || scope_.hides_rows || !std::ranges::all_of(spec_.columns, is_in_root))
    return std::nullopt;
  Rows pages = scope_.pages;
  std::erase_if(pages, [&](uint32_t page) {
    return !covers(scope_.time, root->extent(page, shape_.time)) ||
           std::ranges::any_of(spec_.columns, [&](SummaryColumn wanted) {
             return root->zones.columns[wanted.column].is_null(2 * page + (wanted.statistic == kMax ? 1 : 0));
           });
  });
  if (pages.empty()) return std::nullopt;
  Batch rows{.rows = pages.size()};
  for (const auto [column, statistic] : spec_.columns) {
    ColumnBuilder values(type_of(statistic, shape_.types[column]).value());
    for (const uint32_t page : pages) {
      const size_t zone = 2 * page + (statistic == kMax ? 1 : 0);
      statistic == kCount ? values.add(root->rows[page])
                          : values.append(root->zones.columns[column], zone, zone + 1);
    }
    rows.columns.push_back(values.view());
  }
  for (const uint32_t page : pages) answered_pages_[page] = true;
  return rows;
}

bool SummaryReader::open_summary() {
  if (!component_.info().has_summary() || !judge_periods()) return false;
  index_ = component_.summary_index();
  return std::ranges::all_of(spec_.columns, [this](SummaryColumn wanted) {
    return wanted.column >= index_->types.size() ||
           index_->types[wanted.column] == shape_.types[wanted.column];
  });
}

// False if none is whole.
bool SummaryReader::judge_periods() {
  const TimeRange extent = component_.info().extent;
  if (!spec_.splits && scope_.time == extent) return true;
  if (extent.begin + kJudgedPeriodsMax * kSummaryPeriod < extent.end) return false;
  Rows wanted;
  ColumnBuilder firsts(shape_.types[shape_.time]);
  ColumnBuilder lasts(shape_.types[shape_.time]);
  for (Timestamp hour = floor_to(extent.begin, kSummaryPeriod); hour < extent.end; hour += kSummaryPeriod) {
    const TimeRange period = intersection(extent, {hour, hour + kSummaryPeriod});
    if (!covers(scope_.time, period)) {
      periods_.push_back(scope_.time.overlaps(period) ? Period::kSplit : Period::kUnwanted);
      continue;
    }
    wanted.push_back(periods_.size());
    periods_.push_back(Period::kWhole);
    firsts.add(micros(period.begin));
    lasts.add(micros(period.end) - 1);
  }
  if (spec_.splits && !wanted.empty()) {
    for (const uint32_t row : spec_.splits(firsts.view(), lasts.view()))
      periods_[wanted[row]] = Period::kSplit;
  }
  const size_t whole = std::ranges::count(periods_, Period::kWhole);
  if (whole == periods_.size()) periods_.clear();
  return whole > 0;
}

Rows SummaryReader::candidates(const SummaryChunk& chunk) const {
  Rows blocks;
  const uint32_t end = chunk.first_block + chunk.ends.size();
  const uint32_t page_blocks = index_->page_blocks;
  for (auto page = std::ranges::lower_bound(scope_.pages, chunk.first_block / page_blocks);
       page != scope_.pages.end() && *page * page_blocks < end; ++page) {
    for (uint32_t at = std::max(*page * page_blocks, chunk.first_block);
         at < std::min((*page + 1) * page_blocks, end); ++at) {
      if (const uint32_t block = at - chunk.first_block; chunk.begin_of(block) < chunk.ends[block])
        blocks.push_back(block);
    }
  }
  for (const auto [column, statistic] : spec_.columns) {
    if (statistic != kCommon || column == shape_.time || column >= chunk.columns.size()) continue;
    if (const std::vector<uint8_t>& varies = chunk.columns[column].varies; !varies.empty())
      std::erase_if(blocks, [&](uint32_t block) { return varies[block] != 0; });
  }
  return blocks;
}

Batch SummaryReader::answer_from_chunk(size_t number) {
  const SummaryChunk& chunk = index_->chunks[number];
  Rows& blocks = candidates_[number];
  std::erase_if(blocks, [&](uint32_t block) {
    const size_t at = chunk.first_block + block;
    return scope_.hides_rows && scope_.hides_rows(at / index_->page_blocks, at % index_->page_blocks);
  });
  if (blocks.empty()) return {};
  const size_t first = chunk.begin_of(blocks.front());
  Batch rows{.rows = chunk.ends[blocks.back()] - first};
  ChunkReader reader(*this, number, first, first + rows.rows);
  for (const SummaryColumn column : spec_.columns) rows.columns.push_back(reader.read(column));

  // A row that is split leaves its whole block to the records.
  std::vector<Period> verdicts(rows.rows, Period::kUnwanted);
  const auto verdicts_of = [&](uint32_t block) {
    return std::span(verdicts).subspan(chunk.begin_of(block) - first,
                                       chunk.ends[block] - chunk.begin_of(block));
  };
  const auto whole_rows = [&] {
    std::erase_if(blocks, [&](uint32_t block) {
      const bool is_split = std::ranges::count(verdicts_of(block), Period::kSplit) > 0;
      if (is_split) std::ranges::fill(verdicts_of(block), Period::kUnwanted);
      return is_split;
    });
    return rows_where(rows.rows, [at = verdicts.data()](size_t row) { return at[row] == Period::kWhole; });
  };

  for (const uint32_t block : blocks) std::ranges::fill(verdicts_of(block), Period::kWhole);
  if (!periods_.empty()) {
    const auto hours = reader.hours().as<int64_t>();
    const Timestamp origin = floor_to(component_.info().extent.begin, kSummaryPeriod);
    for (size_t row = 0; row < rows.rows; ++row)
      verdicts[row] = std::max(verdicts[row], periods_.at((timestamp(hours[row]) - origin) / kSummaryPeriod));
  }
  for (size_t place = 0; place < spec_.columns.size(); ++place) {
    if (spec_.columns[place].statistic != kSum) continue;
    for (const uint32_t row : flagged_rows(rows.columns[place].nulls))
      verdicts[row] = std::max(verdicts[row], Period::kSplit);
  }
  const Rows kept = whole_rows();
  Batch answer = kept.size() == rows.rows ? rows : rows.take(kept);
  if (const Rows refused = spec_.complete && !kept.empty() ? spec_.complete(answer) : Rows();
      !refused.empty()) {
    for (const uint32_t row : refused) verdicts[kept[row]] = Period::kSplit;
    whole_rows();
    answer =
        answer.take(rows_where(kept.size(), [&](size_t i) { return verdicts[kept[i]] == Period::kWhole; }));
  }
  for (const uint32_t block : blocks) answered_blocks_.add(chunk.first_block + block);
  return answer;
}

BlockSet SummaryReader::blocks_outside(ComponentReader& component, const Shape& shape,
                                       std::span<const Bound> bounds, Scope scope) {
  const auto names_values = [](const Bound& bound) {
    return bound.low && bound.high && (bound.among || compare_values(*bound.low, 0, *bound.high, 0) == 0);
  };
  const auto bound = std::ranges::find_if(
      bounds, [&](const Bound& each) { return each.column != shape.time && names_values(each); });
  const auto is_sought = [&](const Bound& each) {
    return each.column == shape.order().front() && names_values(each);
  };
  if (scope.pages.empty() || bound == bounds.end() || bound->column >= shape.types.size() ||
      std::ranges::any_of(bounds, is_sought))
    return {};
  const SummarySpec spec{{{bound->column, kCommon}}};
  SummaryReader reader(component, shape, spec, std::move(scope));
  if (!reader.open_summary()) return {};
  const std::vector<SummaryChunk>& chunks = reader.index_->chunks;
  for (const SummaryChunk& chunk : chunks) reader.candidates_.push_back(reader.candidates(chunk));
  BlockSet outside;
  for (size_t number = 0; number < chunks.size(); ++number) {
    if (reader.candidates_[number].empty()) continue;
    const SummaryChunk& chunk = chunks[number];
    const Rows within =
        rows_within(ChunkReader(reader, number, 0, chunk.ends.back()).read(spec.columns[0]), *bound);
    for (const uint32_t block : reader.candidates_[number]) {
      const auto next = std::ranges::lower_bound(within, chunk.begin_of(block));
      if (next != within.end() && *next < chunk.ends[block]) continue;
      if (outside.empty()) outside = {reader.index_->blocks, reader.index_->page_blocks};
      outside.add(chunk.first_block + block);
    }
  }
  return outside;
}

}  // namespace millrace::lsm
