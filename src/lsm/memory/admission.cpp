// A miss of the cache takes as long as twenty that overlap. So each step is taken for many rows before the
// next: first the rows that match nothing are entered, and then those that may be repeats are compared.
#include "lsm/memory/admission.h"

#include "lsm/rows/keys.h"

namespace millrace::lsm {
namespace {

constexpr size_t kSuspectsPerStep = 16;
constexpr uint32_t kNoRow = UINT32_MAX;

// Rows with one key have one time, and so one route.
class Admission {
 public:
  Admission(Offered& offered, const Shape& shape, Slice& strays, const WaitingFrames& waiting)
      : offered_(offered), shape_(shape), strays_(strays), waiting_(waiting) {
    alike_.reserve(kSuspectsPerStep);
    suspects_.reserve(kSuspectsPerStep);
  }

  void prepare(Route& route) const { route.slice->identity()->prefetch(keys_of(route)); }

  void enter_new_rows(Route& route, bool all_insertable) {
    if (!all_insertable) {
      std::erase_if(route.rows, [&](uint32_t row) {
        return offered_.verdicts[row] != Verdict::kInserted &&
               (suspects_.push_back({&route, row, kNoRow}), true);
      });
    }
    alike_.clear();
    route.rows.resize(route.slice->identity()->enter_new(keys_of(route), route.slice->size(), alike_));
    for (const auto [row, held] : alike_) suspects_.push_back({&route, row, held});
  }

  // Of the offered rows with one key, only the first can have been entered, and the others come in order.
  void judge_suspects() {
    for (std::span rest = suspects_; !rest.empty();) {
      const std::span<const Suspect> step = rest.first(std::min(kSuspectsPerStep, rest.size()));
      for (const Suspect& suspect : step) offered_.prefetch(suspect.row);
      for (int depth = 0; depth < PackedRows::kPrefetchDepths; ++depth) {
        for (const Suspect& suspect : step) prefetch(*suspect.route->slice, suspect.alike, depth);
      }
      for (const Suspect& suspect : step) judge(*suspect.route, suspect.row);
      rest = rest.subspan(step.size());
    }
  }

 private:
  struct Suspect {
    Route* route;
    uint32_t row;
    uint32_t alike;  // A row of the slice that it probably repeats.
  };

  IdentitySet::Keys keys_of(Route& route) const {
    return {offered_.times.data(), offered_.hashes.data(), route.rows};
  }

  void prefetch(const Slice& slice, size_t held, int depth) const {
    const size_t filled = slice.rows().size();
    if (held < filled) return slice.rows().prefetch(held, depth);
    if (held >= slice.size()) return;
    const uint32_t& waiting_row = slice.awaited()[held - filled];
    if (depth == 0) __builtin_prefetch(&waiting_row);
    if (depth == 1) waiting_.prefetch(waiting_row);
  }

  void judge(Route& route, uint32_t row) {
    Slice& slice = *route.slice;
    const int64_t time = offered_.times[row];
    const uint32_t hash = offered_.hashes[row];
    const auto in_strays = [&](uint32_t held) {
      return held < strays_.size() && compare(row, strays_, held);
    };
    const auto in_slice = [&](uint32_t held) {
      if (held == IdentitySet::kElsewhere) return strays_.identity()->find(time, hash, in_strays);
      if (held < slice.size()) return compare(row, slice, held);
      offered_.load(route.rows[held - slice.size()], shape_.types, held_);
      return compare_with_held(row);
    };
    if (slice.identity()->find(time, hash, in_slice) || offered_.verdicts[row] != Verdict::kInserted) return;
    slice.identity()->add(time, hash, slice.size() + route.rows.size());
    route.rows.push_back(row);
  }

  // If `row` has the key of the other row, gives it its verdict.
  bool compare(uint32_t row, const Slice& slice, size_t held) {
    waiting_.load(slice, held, shape_.types, held_);
    return compare_with_held(row);
  }

  bool compare_with_held(uint32_t row) {
    offered_.load(row, shape_.types, suspect_);
    if (suspect_.cells == held_.cells) {
      offered_.verdicts[row] = Verdict::kSame;
      return true;
    }
    const Batch& suspect = suspect_.as_batch(shape_.types);
    const Batch& held = held_.as_batch(shape_.types);
    for (const uint32_t column : shape_.key) {
      if (compare_values(suspect.columns[column], 0, held.columns[column], 0) != 0) return false;
    }
    const Bytes& reading = offered_.offers[offered_.offer_of(row)].arrival->reading;
    offered_.verdicts[row] = compare_records(shape_, suspect, 0, held, 0, reading.view());
    return true;
  }

  Offered& offered_;
  const Shape& shape_;
  Slice& strays_;
  const WaitingFrames& waiting_;
  std::vector<IdentitySet::Alike> alike_;
  std::vector<Suspect> suspects_;
  BorrowedRow suspect_;
  BorrowedRow held_;
};

}  // namespace

void check_identity(Offered& offered, const Shape& shape, std::span<Route> routes, Slice& strays,
                    const WaitingFrames& waiting) {
  Admission admission(offered, shape, strays, waiting);
  for (Route& route : routes) admission.prepare(route);
  const bool all_insertable = count_inserted(offered.verdicts) == offered.size();
  for (Route& route : routes) admission.enter_new_rows(route, all_insertable);
  admission.judge_suspects();
}

}  // namespace millrace::lsm
