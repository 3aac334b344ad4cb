#include "lsm/rows/logged_rows.h"

#include "column/frame_writer.h"
#include "lsm/rows/keys.h"

namespace millrace::lsm {
namespace {

// Where an encoded Batch has its number of rows.
constexpr uint32_t kFramedMark = UINT32_MAX;
constexpr uint32_t kCorrectionsMark = UINT32_MAX - 1;
constexpr uint32_t kErasureMark = UINT32_MAX - 2;
constexpr uint32_t kJoinedMark = UINT32_MAX - 3;

struct Joined {
  uint32_t mark = kJoinedMark;
  Bytes admitted;
  Bytes corrections;
};

struct Corrections {
  uint32_t mark = kCorrectionsMark;
  uint32_t count = 0;  // Of both.
  Batch hidden;
  Batch added;
};

struct Heading {
  uint32_t mark = kFramedMark;
  uint32_t rows = 0;  // Those that count.
  std::vector<Type> types;
  Rows left_out;
};

bool is_framed(std::string_view logged) { return Batch::encoded_rows(logged) == kFramedMark; }
bool has_corrections(std::string_view logged) { return Batch::encoded_rows(logged) == kCorrectionsMark; }

bool is_joined(std::string_view logged) { return Batch::encoded_rows(logged) == kJoinedMark; }

LoggedRows decode_joined(const Joined& joined) {
  LoggedRows admitted = decode_logged(joined.admitted);
  const LoggedRows corrections = decode_logged(joined.corrections);
  if (corrections.erasure)
    return {std::move(admitted.batch), std::move(admitted.rows), {}, corrections.erasure};
  BatchBuilder rows(types_of(admitted.batch));
  rows.reserve(admitted.rows.size() + corrections.rows.size());
  rows.append(admitted.batch, admitted.rows);
  rows.append(corrections.batch);
  return {rows.view(), consecutive(rows.size()), corrections.hidden};
}

// Lays the offers' frames end to end.
class Framer {
 public:
  Framer(const Offered& offered, std::span<const Type> types)
      : offered_(offered), heading_{.types = {types.begin(), types.end()}} {
    frames_.reserve(offered.offers.size());
  }

  void add(size_t number) {
    const Offer& offer = offered_.offers[number];
    const uint32_t start = offered_.starts[number];
    const auto verdicts = std::span(offered_.verdicts).subspan(start, offer.rows.size());
    const size_t inserted = count_inserted(verdicts);
    heading_.rows += inserted;
    const bool packs_anew = 2 * inserted < offer.packed().rows() || offer.arrival->must_repack;
    if (places_.empty() && offer.is_whole() && !packs_anew) [[likely]] {
      for (size_t i = 0, left = verdicts.size() - inserted; left > 0; ++i) {
        if (verdicts[i] != Verdict::kInserted) heading_.left_out.push_back(start + i), --left;
      }
      return add_frame(offer.packed().bytes(), offer.rows.size());
    }
    if (places_.empty()) places_ = consecutive(offered_.size());
    if (inserted == 0) return;
    Rows taken;  // Of the frame.
    for (size_t i = 0; i < verdicts.size(); ++i) {
      if (verdicts[i] != Verdict::kInserted) continue;
      places_[start + i] = rows_ + (packs_anew ? taken.size() : offer.row_in_frame(i));
      taken.push_back(offer.row_in_frame(i));
    }
    packs_anew ? add_part(offer.packed(), taken) : add_whole(offer.packed(), taken);
  }

  FramedRows finish() {
    if (heading_.rows == 0) return {};
    Buffer logged;
    logged.reserve(frame_bytes_ + sizeof heading_ + sizeof(Type) * heading_.types.size() +
                   sizeof(uint32_t) * heading_.left_out.size());
    encode(logged, heading_);
    const size_t heading_bytes = logged.size();
    for (const std::string_view frame : frames_) logged.append(frame);
    return {logged.share(), RowFrame::all_in(logged.view().substr(heading_bytes)), std::move(places_)};
  }

 private:
  void add_frame(std::string_view bytes, size_t rows) {
    frames_.push_back(bytes);
    frame_bytes_ += bytes.size();
    rows_ += rows;
  }

  void add_whole(const RowFrame& frame, RowSpan taken) {
    for (uint32_t row = 0; row < frame.rows(); ++row) {
      if (!taken.empty() && taken.front() == row) {
        taken = taken.subspan(1);
      } else {
        heading_.left_out.push_back(rows_ + row);
      }
    }
    add_frame(frame.bytes(), frame.rows());
  }

  void add_part(const RowFrame& frame, RowSpan taken) {
    Buffer& packed = packed_anew_.emplace_back();
    FrameWriter(unpack_frames({&frame, 1}, heading_.types)).write(taken, packed);
    add_frame(packed.view(), taken.size());
  }

  const Offered& offered_;
  Heading heading_;
  std::vector<std::string_view> frames_;
  std::vector<Buffer> packed_anew_;
  size_t frame_bytes_ = 0;
  uint32_t rows_ = 0;  // Of the frames so far.
  Rows places_;
};

}  // namespace

FramedRows frame_inserted(const Offered& offered, std::span<const Type> types) {
  Framer framer(offered, types);
  for (size_t offer = 0; offer < offered.offers.size(); ++offer) framer.add(offer);
  return framer.finish();
}

Bytes encode_corrections(const Batch& added, const Batch& hidden) {
  return to_bytes(
      Corrections{kCorrectionsMark, static_cast<uint32_t>(added.rows + hidden.rows), hidden, added});
}

Bytes join_logged(const Bytes& admitted, const Bytes& corrections) {
  if (admitted.empty() || corrections.empty()) return admitted.empty() ? corrections : admitted;
  return to_bytes(Joined{kJoinedMark, admitted, corrections});
}

Bytes encode_erasure(const Erasure& erasure) { return to_bytes(std::pair(kErasureMark, erasure)); }

LoggedRows decode_logged(const Bytes& logged) {
  if (Batch::encoded_rows(logged.view()) == kErasureMark)
    return {.erasure = std::make_shared<Erasure>(from_bytes<std::pair<uint32_t, Erasure>>(logged).second)};
  if (is_joined(logged.view())) return decode_joined(from_bytes<Joined>(logged));
  if (has_corrections(logged.view())) {
    const auto corrections = from_bytes<Corrections>(logged);
    return {corrections.added, consecutive(corrections.added.rows), corrections.hidden};
  }
  if (!is_framed(logged.view())) {
    auto batch = from_bytes<Batch>(logged);
    Rows all = consecutive(batch.rows);
    return {std::move(batch), std::move(all)};
  }
  Reader in(logged);
  const auto heading = decode<Heading>(in);
  LoggedRows decoded{unpack_frames(RowFrame::all_in(in.view(in.remaining())), heading.types)};
  decoded.rows = all_but(heading.left_out, 0, decoded.batch.rows);
  return decoded;
}

LoggedCounts count_logged(std::string_view logged) {
  if (logged.empty()) return {};
  Reader in(Bytes(nullptr, logged));
  if (is_joined(logged)) {
    const auto joined = decode<Joined>(in);
    const LoggedCounts corrections = count_logged(joined.corrections.view());
    return {false, count_logged(joined.admitted.view()).added + corrections.added, corrections.hidden};
  }
  const auto first = in.get<uint32_t>();
  if (first == kErasureMark) return {false, 0, in.get<uint64_t>()};
  const uint32_t count = first >= kCorrectionsMark ? in.get<uint32_t>() : first;
  const uint32_t hidden = first == kCorrectionsMark ? in.get<uint32_t>() : 0;
  return {count == 0, count - hidden, hidden};
}

}  // namespace millrace::lsm
