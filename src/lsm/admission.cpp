#include "lsm/admission.h"

#include "column/prefetch.h"
#include "lsm/keys.h"

namespace millrace::lsm {
namespace {

constexpr size_t kPrefetchRows = 32;

// Rows with one key have one time, and so one route.
class Admission {
 public:
  Admission(const Batch& batch, const Shape& shape, Slice& strays, std::span<Verdict> verdicts)
      : batch_(batch),
        key_(shape.key),
        time_in_key_(std::ranges::find(key_, shape.time) - key_.begin()),
        strays_(strays),
        hashes_(hash_rows(batch, key_)),
        verdicts_(verdicts) {}

  void prepare(const Route& route) const {
    if (route.slice->stray_filter) prefetch(&*route.slice->stray_filter, sizeof(HashFilter));
    const IdentitySet& set = route.slice->identity(key_, route.rows.size());
    for (size_t i = 0; i < std::min(kPrefetchRows, route.rows.size()); ++i)
      set.prefetch(hashes_[route.rows[i]]);
  }

  void decide(Route& route) {
    Slice& slice = *route.slice;
    IdentitySet& set = slice.identity(key_, 0);
    const HashFilter* filter = &slice == &strays_ ? nullptr : &stray_filter(slice);
    const uint64_t* hashes = hashes_.data();
    const std::span<uint32_t> rows = route.rows;
    const size_t size = slice.size();
    size_t inserted = 0;
    for (size_t i = 0; i < rows.size(); ++i) {
      if (i + kPrefetchRows < rows.size()) set.prefetch(hashes[rows[i + kPrefetchRows]]);
      const uint32_t row = rows[i];
      const uint64_t hash = hashes[row];
      IdentitySet::Slot& slot = set.probe(hash, [&](size_t held) {
        return held < size ? judge(row, slice, held) : judge(row, batch_, rows[held - size]);
      });
      if (slot != IdentitySet::kFree || (filter != nullptr && filter->may_hold(hash) && judge_by_strays(row)))
        continue;
      if (verdicts_[row] != Verdict::kInserted) continue;
      slot = set.entry(hash, size + inserted);
      rows[inserted++] = row;
    }
    route.rows.resize(inserted);
    slice.note_entered(inserted);
  }

 private:
  // If `row` has the key of the other row, gives it its verdict.
  [[gnu::noinline]] bool judge(uint32_t row, const Batch& others, size_t other) {
    for (const uint32_t column : key_) {
      if (compare_values(batch_.columns[column], row, others.columns[column], other) != 0) return false;
    }
    verdicts_[row] = compare_records(batch_, row, others, other);
    return true;
  }

  [[gnu::noinline]] bool judge(uint32_t row, const Slice& slice, size_t held) {
    slice.rows().load(held, record_);
    return judge(row, record_.batch, record_.row);
  }

  [[gnu::noinline]] bool judge_by_strays(uint32_t row) {
    const auto has_key = [&](size_t held) { return held < strays_.size() && judge(row, strays_, held); };
    return strays_.identity(key_, 0).probe(hashes_[row], has_key) != IdentitySet::kFree;
  }

  // No stray joins a period that has a slice, so this is worked out once.
  const HashFilter& stray_filter(Slice& slice) const {
    if (slice.stray_filter) return *slice.stray_filter;
    HashFilter& filter = slice.stray_filter.emplace();
    const Batch keys = strays_.rows().view(strays_.size()).read(key_, 0, strays_.size());
    const Rows in_period = rows_within(keys.columns[time_in_key_], slice.time());
    for (const uint64_t hash : hash_rows(keys.take(in_period), consecutive(key_.size()))) filter.add(hash);
    return filter;
  }

  const Batch& batch_;
  std::span<const uint32_t> key_;
  size_t time_in_key_;
  Slice& strays_;
  std::vector<uint64_t> hashes_;
  std::span<Verdict> verdicts_;
  PackedRows::Record record_;
};

}  // namespace

void check_identity(const Batch& batch, const Shape& shape, std::span<Route> routes, Slice& strays,
                    std::span<Verdict> verdicts) {
  Admission admission(batch, shape, strays, verdicts);
  for (const Route& route : routes) admission.prepare(route);
  for (Route& route : routes) admission.decide(route);
}

}  // namespace millrace::lsm
