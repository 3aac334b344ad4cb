#include "lsm/disk/summary_writer.h"

#include "expr/accumulator.h"
#include "expr/columns.h"
#include "expr/types.h"
#include "lsm/rows/keys.h"

namespace millrace::lsm {
namespace {

using enum Statistic;
using Kind = expr::State::Kind;

constexpr size_t kBufferedBytesMax = size_t{4} << 20;
// Besides its share of their bytes, a summary may always take a byte for this many records. Those that pack
// into next to nothing are no quicker to aggregate.
constexpr size_t kRecordsPerFreeByte = 8;

constexpr size_t place(Statistic statistic) { return static_cast<size_t>(statistic); }

// The rows that may differ from the next one.
Rows changes_in(const Column& column, RowSpan except = {}) {
  std::vector<uint8_t> flags(column.size());
  flag_changes(column, std::span(flags).first(flags.size() - 1));
  for (const uint32_t row : except) flags[row] = 0;
  return rows_where(flags.size(), [at = flags.data()](size_t row) { return at[row] != 0; });
}

// Equal strings need not have the same code.
bool differs_from_next(const Column& column, size_t row) {
  return !identical_values(column, row, column, row + 1);
}

bool varies_within(const Column& column, const Runs& runs) {
  if (runs.ends[0] > 0 && differs_from_next(column, 0)) return true;
  return std::ranges::any_of(changes_in(column, runs.ends),
                             [&](uint32_t row) { return differs_from_next(column, row); });
}

expr::Accumulator accumulated(Kind kind, const Column& values, const Runs& runs) {
  expr::Accumulator states({kind, {expr::column(0, values.type)}});
  states.grow(runs.ends.size());
  states.add_runs({{values}, values.size()}, runs);
  return states;
}

Column fixed_sums(const Column& values, const Runs& runs) {
  const Column sums = accumulated(Kind::kSum, values, runs).finish();
  const Type type = type_of(kSum, values.type).value();
  return sums.type.layout() == Layout::kInt128 ? narrow_sums(sums.as<Int128>(), type)
                                               : Column{type, sums.values};
}

// A sum of short decimals is nearly one too, and packs far better as that.
Column as_decimals_like(const Column& sums, const Column& terms) {
  std::vector<int64_t> integers(terms.size());
  const uint8_t places = Decimals::convert(terms.as<double>(), false, integers.data()).places;
  if (places == Decimals::kNone) return sums;
  const auto nearest = [from = sums.as<double>(),
                        power = static_cast<double>(expr::kPowersOfTen[places])](size_t row) {
    const double decimal = std::nearbyint(from[row] * power) / power;
    return std::abs(decimal - from[row]) <= std::abs(from[row]) * 0x1p-44 ? decimal : from[row];
  };
  return {sums.type, expr::generate<double>(sums.size(), nearest)};
}

// kSum and kSumRest. They are NULL where two doubles cannot hold the exact sum.
std::pair<Column, Column> float_sums(Column values, const Runs& runs, const Column& some_values) {
  values.type = expr::kDouble;
  const size_t rows = runs.ends.size();
  try {
    expr::Accumulator left = accumulated(Kind::kSum, values, runs);
    const auto take_out = [&](const Column& part) {
      left.add({{scaled(part, -1)}, rows}, runs.values);
      return part;
    };
    const Column sums = take_out(as_decimals_like(left.finish(), some_values));
    const Column rests = take_out(left.finish());
    const Column errors = left.finish();
    const Bytes misfits = expr::generate<uint8_t>(rows, [&](size_t row) {
      return errors.as<double>()[row] != 0 || !std::isfinite(sums.as<double>()[row] * kRestScaleMax);
    });
    return {expr::with_nulls(sums, misfits), expr::with_nulls(rests, misfits)};
  } catch (const Error&) {  // A sum is beyond any double.
    return {Column::all_null(expr::kDouble, rows), Column::all_null(expr::kDouble, rows)};
  }
}

double scale_to_integers(const Column& values) {
  double scale = 1;
  for (const double value : values.as<double>()) {
    while (scale < kRestScaleMax && value * scale != std::nearbyint(value * scale)) scale *= 2;
  }
  return scale;
}

Column hours_of(const Column& times) {
  return {times.type, expr::generate<int64_t>(times.size(), [at = times.as<int64_t>()](size_t row) {
            return micros(floor_to(timestamp(at[row]), kSummaryPeriod));
          })};
}

}  // namespace

SummaryWriter::SummaryWriter(Shape shape, const Storage& storage, Put put)
    : shape_(std::move(shape)),
      tuning_(storage.tuning),
      buffered_bytes_max_(storage.affordable(kBufferedBytesMax)),
      put_(std::move(put)),
      index_{.types = shape_.types, .page_blocks = static_cast<uint32_t>(tuning_.page_blocks)} {}

SummaryWriter::Block SummaryWriter::cut(const Batch& keys) const {
  const size_t rows_max = keys.rows / tuning_.summarized_rows_min;
  Rows key_ends{static_cast<uint32_t>(keys.rows - 1)};
  for (const Column& column : std::span(keys.columns).first(keys.columns.size() - 1)) {
    std::ranges::copy_if(changes_in(column, key_ends), std::back_inserter(key_ends),
                         [&](uint32_t row) { return differs_from_next(column, row); });
    if (key_ends.size() > rows_max) return {};
  }
  std::ranges::sort(key_ends);

  Block block;
  const auto times = keys.columns.back().as<int64_t>();
  for (uint32_t row = 0; const uint32_t key_end : key_ends) {
    while (row <= key_end) {
      if (block.firsts.size() == rows_max) return {};
      block.firsts.push_back(row);
      const int64_t end = micros(floor_to(timestamp(times[row]), kSummaryPeriod) + kSummaryPeriod);
      row += gallop(key_end + 1 - row, [&](size_t i) { return times[row + i] < end; });
      block.runs.ends.push_back(row - 1);
    }
  }
  block.runs.values = consecutive(block.firsts.size());
  block.columns.resize(shape_.types.size());
  return block;
}

// Neighbouring blocks are alike, so a table that gains nothing pays for trying one in a few.
void SummaryWriter::begin_blocks(size_t count, const std::function<Batch(size_t)>& keys_of) {
  first_begun_ = blocks_.size();
  index_.blocks += count;
  for (size_t block = 0; block < count; ++block) {
    blocks_.push_back(block == 0 || chunk_rows_ > 0 ? cut(keys_of(block)) : Block());
    if (blocks_.back().firsts.empty()) continue;
    chunk_rows_ += blocks_.back().firsts.size();
    records_ += blocks_.back().runs.ends.back() + 1;
  }
}

void SummaryWriter::add(size_t block, uint32_t column, const Column& values, size_t stored_bytes) {
  auto& [runs, firsts, columns] = blocks_[first_begun_ + block];
  if (firsts.empty()) return;
  record_bytes_ += stored_bytes;
  const auto pick = [&](RowSpan rows) {  // Without the strings of the other rows.
    ColumnBuilder picked(values.type);
    picked.append(values, rows);
    return picked.view();
  };
  auto& [varies, of] = columns[column];
  of[place(kFirst)] = pick(firsts);
  varies = column == shape_.time || varies_within(values, runs);
  if (varies) {
    of[place(kLast)] = pick(runs.ends);
    const Column counts = accumulated(Kind::kCount, values, runs).finish();
    const auto narrow = [&](size_t row) { return static_cast<int32_t>(counts.as<int64_t>()[row]); };
    of[place(kCount)] = {expr::kInteger, expr::generate<int32_t>(firsts.size(), narrow)};
  }
  if (column == shape_.time) {
    of[place(kHourOfTime)] = hours_of(of[place(kFirst)]);
  } else if (varies && type_of(kMin, values.type)) {
    of[place(kMin)] = accumulated(Kind::kMin, values, runs).finish();
    of[place(kMax)] = accumulated(Kind::kMax, values, runs).finish();
    if (expr::is_float(values.type)) {
      std::tie(of[place(kSum)], of[place(kSumRest)]) = float_sums(values, runs, of[place(kFirst)]);
    } else if (type_of(kSum, values.type)) {
      of[place(kSum)] = fixed_sums(values, runs);
    }
  }
  for (const Column& statistic : of) chunk_bytes_ += sizeof(Column) + statistic.memory_bytes();
}

void SummaryWriter::end_blocks() {
  if (chunk_rows_ == 0 || chunk_rows_ >= 2 * tuning_.block_rows || chunk_bytes_ >= buffered_bytes_max_)
    end_chunk();
  if (stripe_bytes_ >= buffered_bytes_max_) end_stripe();
}

Column SummaryWriter::joined(uint32_t column, Statistic statistic) const {
  ColumnBuilder all(type_of(statistic, shape_.types[column]).value());
  for (const Block& block : blocks_) {
    if (block.firsts.empty()) continue;
    const auto& [varies, of] = block.columns[column];
    const auto counts = [&] { return block.columns[shape_.time].values[place(kCount)]; };
    all.append(varies ? of[place(statistic)] : statistic_of_repeats(statistic, of[place(kFirst)], counts), 0,
               block.firsts.size());
  }
  return all.view();
}

void SummaryWriter::end_chunk() {
  if (chunk_rows_ == 0) return blocks_.clear();
  auto& [chunk, encoded] = stripe_.emplace_back();
  chunk.first_block = index_.blocks - blocks_.size();
  for (uint32_t end = 0; const Block& block : blocks_) chunk.ends.push_back(end += block.firsts.size());
  encoded.resize(shape_.types.size());
  for (uint32_t column = 0; column < encoded.size(); ++column) {
    auto& [varies, locations, rest_scale] = chunk.columns.emplace_back();
    for (const Block& block : blocks_)
      varies.push_back(!block.firsts.empty() && block.columns[column].varies ? 1 : 0);
    if (std::ranges::count(varies, 1) == 0) varies.clear();
    const bool is_time = column == shape_.time;
    const size_t count = varies.empty() ? 1 : is_time ? place(kHourOfTime) + 1 : kStoredStatistics;
    while (locations.size() < count && type_of(Statistic(locations.size()), shape_.types[column])) {
      const auto statistic = Statistic(locations.size());
      Column values = joined(column, statistic);
      if (const auto base = base_of(statistic, shape_.types[column], is_time); base && !varies.empty())
        values = shifted(values, joined(column, *base), -1);
      if (statistic == kSumRest) values = scaled(values, rest_scale = scale_to_integers(values));
      Buffer bytes;
      encode_values(values, Effort::kThorough, bytes);
      encoded[column][place(statistic)] = bytes.share();
      stripe_bytes_ += bytes.size() + sizeof(Location);
      locations.emplace_back();
    }
  }
  blocks_.clear();
  chunk_rows_ = chunk_bytes_ = 0;
}

void SummaryWriter::end_stripe() {
  if (stripe_bytes_ <=
      std::max(record_bytes_ * tuning_.summary_percent_max / 100, records_ / kRecordsPerFreeByte)) {
    for (size_t column = 0; column < shape_.types.size(); ++column) {
      for (size_t statistic = 0; statistic < kStoredStatistics; ++statistic) {
        for (auto& [chunk, encoded] : stripe_) {
          std::vector<Location>& locations = chunk.columns[column].statistics;
          if (statistic < locations.size()) locations[statistic] = put_(encoded[column][statistic].view());
        }
      }
    }
    for (EncodedChunk& written : stripe_) index_.chunks.push_back(std::move(written.chunk));
  }
  stripe_.clear();
  stripe_bytes_ = records_ = record_bytes_ = 0;
}

Location SummaryWriter::finish() {
  end_chunk();
  end_stripe();
  return index_.chunks.empty() ? Location() : put_(to_bytes(index_).view());
}

bool is_worth_summarizing(const ComponentPtr& component, const Shape& shape) {
  SummaryWriter trial(shape, component->folder->storage(), [](std::string_view bytes) {
    return Location{.size = static_cast<uint32_t>(bytes.size())};
  });
  ComponentReader reader(component);
  const std::shared_ptr<const Index> root = reader.root();
  const std::shared_ptr<const Index> page = reader.page(*root, (root->size() - 1) / 2);
  const auto read = [&](size_t block, uint32_t column) {
    return reader.open(*page, block, column, shape.types[column]).slice(0, page->rows[block]);
  };
  const size_t stored = page->zones.columns.size();
  for (size_t block = 0; block < page->size(); ++block) {
    Batch rows{.rows = page->rows[block]};
    for (uint32_t column = 0; column < shape.types.size(); ++column)
      rows.columns.push_back(read(block, column));
    trial.begin_blocks(1, [&](size_t /*block*/) { return project(rows, shape.order()); });
    for (uint32_t column = 0; column < shape.types.size(); ++column)
      trial.add(0, column, rows.columns[column],
                column < stored ? page->locations[block * stored + column].size : 0);
    trial.end_blocks();
  }
  return trial.finish().size > 0;
}

}  // namespace millrace::lsm
