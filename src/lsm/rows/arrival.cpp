#include "lsm/rows/arrival.h"

#include "column/prefetch.h"
#include "lsm/rows/keys.h"

namespace millrace::lsm {
namespace {

template <class T>
void append_rows(std::vector<T>& out, std::span<const T> values, const Offer& offer) {
  if (offer.is_whole()) {
    const auto whole = values.subspan(offer.rows.front(), offer.rows.size());
    out.insert(out.end(), whole.begin(), whole.end());
  } else {
    for (const uint32_t row : offer.rows) out.push_back(values[row]);
  }
}

}  // namespace

Arrival::Arrival(Bytes bytes, std::vector<RowFrame> frames)
    : bytes_(std::move(bytes)), frames_(std::move(frames)) {
  starts_.reserve(frames_.size() + 1);
  starts_.push_back(0);
  for (const RowFrame& frame : frames_) starts_.push_back(starts_.back() + frame.rows());
}

Arrival::Arrival(Bytes bytes, std::vector<RowFrame> frames, const Batch& keys, std::span<const uint32_t> key,
                 uint32_t time)
    : Arrival(std::move(bytes), std::move(frames)) {
  times_ = keys.columns[time].values;
  hashes_ = identity_hashes(keys, key, time);
}

// The upper half of a hash may have chosen the partition.
Bytes identity_hashes(const Batch& keys, std::span<const uint32_t> columns, uint32_t time) {
  std::vector<uint64_t> series(keys.rows);
  for (const uint32_t column : columns) {
    if (column != time) mix_hashes(keys.columns[column], series);
  }
  Buffer hashes;
  vectorized([from = series.data(), times = keys.columns[time].as<int64_t>().data(),
              to = hashes.extend<uint32_t>(keys.rows), rows = keys.rows] {
    for (size_t row = 0; row < rows; ++row)
      to[row] = static_cast<uint32_t>(from[row]) ^ hash_of_time(times[row]);
  });
  return hashes.share();
}

size_t count_inserted(std::span<const Verdict> verdicts) {
  return vectorized([verdicts] {
    uint32_t count = 0;
    for (const Verdict verdict : verdicts) count += verdict == Verdict::kInserted ? 1 : 0;
    return count;
  });
}

Offered::Offered(std::span<const Offer> offers) : offers(offers) {
  starts.reserve(offers.size() + 1);
  starts.push_back(0);
  for (const Offer& offer : offers) starts.push_back(starts.back() + offer.rows.size());
  times.reserve(size());
  hashes.reserve(size());
  verdicts.resize(size());
  for (const Offer& offer : offers) {
    append_rows(times, offer.arrival->times(), offer);
    append_rows(hashes, offer.arrival->hashes(), offer);
  }
}

size_t Offered::offer_of(size_t row) const {
  return std::ranges::upper_bound(starts, row) - starts.begin() - 1;
}

void Offered::prefetch(size_t row) const {
  const std::string_view frame = offers[offer_of(row)].packed().bytes();
  millrace::prefetch(frame.data(), frame.size());
}

void Offered::load(size_t row, std::span<const Type> types, BorrowedRow& out) const {
  const size_t i = offer_of(row);
  offers[i].packed().load(offers[i].row_in_frame(row - starts[i]), types, out);
}

void Offered::give_verdicts() const {
  for (const Verdict* next = verdicts.data(); const Offer& offer : offers) {
    if (offer.is_whole()) {
      std::copy_n(next, offer.rows.size(), &offer.verdicts[offer.rows.front()]);
      next += offer.rows.size();
    } else {
      for (const uint32_t row : offer.rows) offer.verdicts[row] = *next++;
    }
  }
}

}  // namespace millrace::lsm
