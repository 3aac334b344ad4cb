// A miss of the cache takes as long as twenty that overlap. So each step is taken for many rows before the
// next: first the rows that match nothing are entered, and then those that may be repeats are compared.
#include "lsm/admission.h"

#include "lsm/keys.h"

namespace millrace::lsm {
namespace {

constexpr size_t kPrefetchRows = 64;
constexpr size_t kSuspectsPerStep = 16;
constexpr uint32_t kNoRow = UINT32_MAX;

// Rows with one key have one time, and so one route.
class Admission {
 public:
  Admission(const Batch& batch, const Shape& shape, Slice& strays, std::span<Verdict> verdicts,
            const std::function<void()>& fill_slices)
      : batch_(batch),
        shape_(shape),
        key_(shape.key),
        time_in_key_(std::ranges::find(key_, shape.time) - key_.begin()),
        strays_(strays),
        hashes_(hash_rows(batch, key_)),
        verdicts_(verdicts),
        fill_slices_(fill_slices) {}

  void prepare(const Route& route) {
    Slice& slice = *route.slice;
    const IdentitySet& set = identity(slice, route.rows.size());
    const HashFilter* filter = stray_filter(slice);
    for (const uint32_t row : RowSpan(route.rows).first(std::min(kPrefetchRows, route.rows.size()))) {
      set.prefetch(hashes_[row]);
      if (filter != nullptr) filter->prefetch(hashes_[row]);
    }
  }

  void enter_new_rows(Route& route) {
    Slice& slice = *route.slice;
    IdentitySet& set = identity(slice, 0);
    const HashFilter* filter = stray_filter(slice);
    const uint64_t* hashes = hashes_.data();
    const std::span<uint32_t> rows = route.rows;
    const size_t size = slice.size();
    size_t entered = 0;
    vectorized([&] {
      for (size_t i = 0; i < rows.size(); ++i) {
        if (i + kPrefetchRows < rows.size()) set.prefetch(hashes[rows[i + kPrefetchRows]]);
        const uint32_t row = rows[i];
        const uint64_t hash = hashes[row];
        uint32_t alike = kNoRow;
        const auto suspect = [&alike](uint32_t held) { return alike = held, true; };
        const bool plain =
            verdicts_[row] == Verdict::kInserted && (filter == nullptr || !filter->may_hold(hash));
        if (plain && set.insert(hash, size + entered, suspect)) [[likely]] {
          rows[entered++] = row;
        } else {
          add_suspect({&route, row, alike});
        }
      }
    });
    route.rows.resize(entered);
  }

  // Of one request's rows with one key, only the first can have been entered, and the others come in order.
  void judge_suspects() {
    for (std::span rest = suspects_; !rest.empty();) {
      const std::span<const Suspect> step = rest.first(std::min(kSuspectsPerStep, rest.size()));
      for (int depth = 0; depth < PackedRows::kPrefetchDepths; ++depth) {
        for (const Suspect& suspect : step) suspect.route->slice->rows().prefetch(suspect.alike, depth);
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

  [[gnu::noinline]] void add_suspect(Suspect suspect) { suspects_.push_back(suspect); }

  void judge(Route& route, uint32_t row) {
    Slice& slice = *route.slice;
    const uint64_t hash = hashes_[row];
    const HashFilter* filter = stray_filter(slice);
    const auto in_strays = [&](size_t held) { return held < strays_.size() && compare(row, strays_, held); };
    if (filter != nullptr && filter->may_hold(hash) && identity(strays_, 0).find(hash, in_strays)) return;

    const auto in_slice = [&](size_t held) {
      return held < slice.size() ? compare(row, slice, held)
                                 : compare(row, batch_, route.rows[held - slice.size()]);
    };
    if (verdicts_[row] != Verdict::kInserted) {
      identity(slice, 0).find(hash, in_slice);
    } else if (identity(slice, 0).insert(hash, slice.size() + route.rows.size(), in_slice)) {
      route.rows.push_back(row);
    }
  }

  // If `row` has the key of the other row, gives it its verdict.
  bool compare(uint32_t row, const Batch& others, size_t other) {
    for (const uint32_t column : key_) {
      if (compare_values(batch_.columns[column], row, others.columns[column], other) != 0) return false;
    }
    verdicts_[row] = compare_records(shape_, batch_, row, others, other);
    return true;
  }

  bool compare(uint32_t row, const Slice& slice, size_t held) {
    if (held >= slice.rows().size()) fill_slices_();
    slice.rows().load(held, record_);
    return compare(row, record_.batch, record_.row);
  }

  IdentitySet& identity(Slice& slice, size_t more) const {
    if (IdentitySet* set = slice.identity(more)) return *set;
    fill_slices_();
    return slice.build_identity(key_, more);
  }

  // Null for the strays themselves. No stray joins a period that has a slice, so this is worked out once.
  const HashFilter* stray_filter(Slice& slice) const {
    if (&slice == &strays_ || slice.stray_filter) return slice.stray_filter.get();
    fill_slices_();
    slice.stray_filter = std::make_unique<HashFilter>();
    const Batch keys = strays_.rows().view(strays_.size()).read(key_, 0, strays_.size());
    const Rows in_period = rows_within(keys.columns[time_in_key_], slice.time());
    for (const uint64_t hash : hash_rows(keys.take(in_period), consecutive(key_.size())))
      slice.stray_filter->add(hash);
    return slice.stray_filter.get();
  }

  const Batch& batch_;
  const Shape& shape_;
  std::span<const uint32_t> key_;
  size_t time_in_key_;
  Slice& strays_;
  std::vector<uint64_t> hashes_;
  std::span<Verdict> verdicts_;
  const std::function<void()>& fill_slices_;
  std::vector<Suspect> suspects_;
  PackedRows::Record record_;
};

}  // namespace

void check_identity(const Batch& batch, const Shape& shape, std::span<Route> routes, Slice& strays,
                    std::span<Verdict> verdicts, const std::function<void()>& fill_slices) {
  Admission admission(batch, shape, strays, verdicts, fill_slices);
  for (const Route& route : routes) admission.prepare(route);
  for (Route& route : routes) admission.enter_new_rows(route);
  admission.judge_suspects();
  for (const Route& route : routes) route.slice->note_entered(route.rows.size());
}

}  // namespace millrace::lsm
