#include "partition/replica/corrections.h"

#include "lsm/rows/keys.h"

namespace millrace::partition {
namespace {

using lsm::Verdict;

// Of one entry, give or take a part.
constexpr size_t kRowsMax = 2048;
constexpr size_t kBytesMax = 4 << 20;

struct RowAt {
  const Batch* batch = nullptr;
  uint32_t row = 0;
};

int64_t version_of(const TableDef& table, RowAt record) {
  if (!table.options.version_column) return 0;
  const Column& versions = record.batch->columns[*table.options.version_column];
  return versions.type.layout() == Layout::kInt64 ? versions.as<int64_t>()[record.row]
                                                  : versions.as<int32_t>()[record.row];
}

// One of the rows that are being decided.
struct Candidate {
  Write* write;
  PartitionId partition;
  uint32_t number;  // In the write.
  RowAt values;
  const lsm::Finding* finding;
};

// Takes the candidates key by key.
class Decider {
 public:
  Decider(const TableDef& table, const lsm::Shape& shape, const Limits& limits, AsideWriter& aside)
      : table_(table),
        shape_(shape),
        limits_(limits),
        aside_(aside),
        added_(shape.types),
        removed_(shape.types) {}

  Outcome decide(const Candidate& candidate) {
    const auto [verdict, held] = compare(candidate);
    if (verdict == Verdict::kSame && !candidate.write->replacements) return Outcome::kDuplicate;
    if (candidate.write->rows.times()[candidate.number] < micros(limits_.expired_before))
      return Outcome::kExpired;
    if (candidate.write->replacements)
      return verdict == Verdict::kSame ? edit(candidate, held) : Outcome::kConflict;
    if (verdict == Verdict::kDifferent) return correct(candidate, held);
    if (verdict == Verdict::kHidden && !revives(candidate)) return refuse_deleted(candidate);
    return change(candidate, {}, candidate.values);
  }

  void end_key() {
    if (change_.after.batch != nullptr) append(change_.after, added_);
    if (change_.before.batch != nullptr) {
      append(change_.before, removed_);
      // A key's last tombstone remembers that, for as long as no row has a version as high.
      const bool remembers =
          change_.after.batch == nullptr || change_.deleted_version > version_of(table_, change_.after);
      remembers ? deleted_versions_.add(change_.deleted_version) : deleted_versions_.add_null();
    }
    change_ = {};
  }

  void finish(Corrections& corrections) const {
    corrections.added = added_.view();
    corrections.removed = removed_.view();
    corrections.hidden = lsm::project(corrections.removed, shape_.order());
    corrections.hidden.columns.push_back(deleted_versions_.view());
  }

 private:
  // What the entry has done to the present key so far.
  struct KeyChange {
    bool is_made() const { return before.batch != nullptr || after.batch != nullptr; }

    RowAt before;
    RowAt after;
    int64_t deleted_version = INT64_MIN;  // As in lsm::Finding.
  };

  static void append(RowAt record, BatchBuilder& to) { to.append(*record.batch, record.row, record.row + 1); }

  // Also gives the row that the key has, if any.
  std::pair<Verdict, RowAt> compare(const Candidate& candidate) const {
    const lsm::Finding& finding = *candidate.finding;
    const RowAt values = candidate.values;
    if (!change_.is_made())
      return {finding.verdict,
              finding.verdict == Verdict::kSame ? values : RowAt{finding.stored.get(), finding.stored_row}};
    const RowAt held = change_.after;
    if (held.batch == nullptr) return {Verdict::kHidden, held};
    return {lsm::compare_records(shape_, *values.batch, values.row, *held.batch, held.row,
                                 candidate.write->rows.reading.view()),
            held};
  }

  Outcome edit(const Candidate& candidate, RowAt held) {
    // Its sender cannot have read a row that this entry adds.
    if (change_.is_made()) return Outcome::kConflict;
    const RowAt replacement{&candidate.write->replacements.value(), candidate.number};
    if (replacement.batch->columns.empty()) return change(candidate, held, {});
    if (table_.options.version_column && version_of(table_, replacement) <= version_of(table_, held))
      return Outcome::kSuperseded;
    return change(candidate, held, replacement);
  }

  Outcome correct(const Candidate& candidate, RowAt held) {
    const OnConflict on_conflict = candidate.write->on_conflict;
    if (!table_.options.version_column || !on_conflict.sets_aside) return Outcome::kConflict;
    const auto order = version_of(table_, candidate.values) <=> version_of(table_, held);
    if (std::is_lt(order)) return Outcome::kSuperseded;
    // A lower version was inserted after the deletion, and this is a replay of what was deleted.
    const bool may_revive = on_conflict.revives && !candidate.write->restated;
    if (!may_revive && !passes_deletions(candidate)) return Outcome::kConflict;
    if (!std::is_gt(order) || !on_conflict.corrects) return Outcome::kConflict;
    if (!on_conflict.is_audited && !limits_.refusal(candidate.write->to_judge(candidate.number))) {
      candidate.write->outcomes.needs_audit = true;
      return Outcome::kUnacknowledged;
    }
    return change(candidate, held, candidate.values);
  }

  bool passes_deletions(const Candidate& candidate) const {
    return version_of(table_, candidate.values) >
           std::max(change_.deleted_version, candidate.finding->deleted_version);
  }

  bool revives(const Candidate& candidate) const {
    if (passes_deletions(candidate)) return true;
    const Deletions& known = candidate.write->revives_through;
    const auto through = known.find(candidate.partition);
    return !change_.is_made() && through != known.end() && candidate.finding->position <= through->second;
  }

  Outcome refuse_deleted(const Candidate& candidate) const {
    if (!candidate.write->on_conflict.revives) return Outcome::kConflict;
    lsm::Position& through = candidate.write->outcomes.deleted_through[candidate.partition];
    if (!change_.is_made()) through = std::max(through, candidate.finding->position);
    return Outcome::kDeleted;
  }

  // Either row may be missing.
  Outcome change(const Candidate& candidate, RowAt from, RowAt to) {
    if (const std::optional<Outcome> refusal = limits_.refusal(candidate.write->to_judge(candidate.number)))
      return *refusal;
    if (!change_.is_made()) change_.before = from;
    change_.after = to;
    if (from.batch == nullptr) return Outcome::kSaved;
    change_.deleted_version = std::max({change_.deleted_version, candidate.finding->deleted_version,
                                        to.batch == nullptr ? version_of(table_, from) : INT64_MIN});
    aside_.add_former(*from.batch, from.row, to.batch != nullptr ? Outcome::kReplaced : Outcome::kDeleted,
                      candidate.write->feeds[candidate.number]);
    return Outcome::kCorrected;
  }

  const TableDef& table_;
  const lsm::Shape& shape_;
  const Limits& limits_;
  AsideWriter& aside_;
  KeyChange change_;
  BatchBuilder added_;
  BatchBuilder removed_;
  ColumnBuilder deleted_versions_{{TypeId::kBigint}};
};

bool are_tries_of_one_write(const Write& one, const Write& other) {
  return &one != &other && one.ids && other.ids && one.ids->write.lane == other.ids->write.lane &&
         one.ids->write.sequence == other.ids->write.sequence;
}

size_t stored_bytes(const lsm::Finding& finding) {
  return finding.stored ? lsm::bytes_of_row(*finding.stored, finding.stored_row) : 0;
}

// What a part may add to an entry, but for a small factor.
size_t entry_bytes(const Part& part, std::span<const lsm::Finding> findings) {
  size_t bytes = part.entry_bytes_max();
  for (const lsm::Finding& finding : findings) bytes += stored_bytes(finding);
  if (const std::optional<Batch>& replacements = part.write->replacements) {
    for (const uint32_t row : part.rows) bytes += lsm::bytes_of_row(*replacements, row);
  }
  return bytes;
}

}  // namespace

bool CorrectionQueue::takes(const TableDef& table, const Write& write, uint32_t row) {
  return write.replacements || write.verdicts[row] == Verdict::kHidden ||
         (write.verdicts[row] == Verdict::kDifferent && table.options.version_column);
}

void CorrectionQueue::add(Part part, std::vector<lsm::Finding> findings) {
  for (auto next = std::make_move_iterator(findings.begin()); !part.rows.empty();) {
    Part first = part;
    first.rows = part.rows.first(std::min(part.rows.size(), kRowsMax));
    part.rows = part.rows.subspan(first.rows.size());
    const auto begin = std::exchange(next, next + std::ssize(first.rows));
    waiting_.push_back({std::move(first), {begin, next}});
  }
}

void CorrectionQueue::drop_if(const std::function<bool(const Part&)>& test) {
  std::erase_if(waiting_, [&](const Waiting& waiting) { return test(waiting.part); });
}

std::optional<Corrections> CorrectionQueue::decide(const TableDef& table, lsm::Tree& records,
                                                   lsm::Position position, const Limits& limits,
                                                   const WriteMemory& memory, AsideWriter& aside) {
  std::vector<Part> parts;
  std::vector<lsm::Finding> findings;
  for (size_t bytes = 0; const Waiting& next : waiting_) {
    // A repeat is known as one only once its first try has been noted, so it waits for the next entry.
    const auto is_first_try = [&](const Part& part) {
      return are_tries_of_one_write(*part.write, *next.part.write);
    };
    if (findings.size() >= kRowsMax || bytes >= kBytesMax || std::ranges::any_of(parts, is_first_try)) break;
    bytes += entry_bytes(next.part, next.findings);
    parts.push_back(next.part);
    findings.insert(findings.end(), next.findings.begin(), next.findings.end());
  }
  lsm::Probe probe = probe_of(parts, records.shape().types);
  probe.wants_stored = table.options.version_column.has_value();
  if (records.look_up(probe, findings) == position) return std::nullopt;
  waiting_.erase(waiting_.begin(), waiting_.begin() + std::ssize(parts));

  std::vector<Candidate> candidates;
  candidates.reserve(findings.size());
  for (uint32_t place = 0; const Part& part : parts) {
    for (const uint32_t row : part.rows) {
      candidates.push_back({part.write.get(),
                            part.write->partitions[part.frame],
                            row,
                            {&probe.rows, place},
                            &findings[place]});
      part.write->verdicts[row] = findings[place++].verdict;
    }
  }

  Decider decider(table, records.shape(), limits, aside);
  const Batch keys = lsm::project(probe.rows, table.key);
  const Rows order = lsm::sorted_by(probe.rows, table.key);
  for (size_t i = 0; i < order.size(); ++i) {
    if (const Candidate& candidate = candidates[order[i]]; candidate.finding->verdict != Verdict::kUnknown) {
      const std::optional<Outcome> earlier = memory.earlier_outcome(*candidate.write, candidate.number);
      candidate.write->outcomes.of_rows[candidate.number] = earlier ? *earlier : decider.decide(candidate);
    }
    if (i + 1 == order.size() || lsm::compare_keys(keys, order[i], keys, order[i + 1]) != 0)
      decider.end_key();
  }

  Corrections corrections;
  decider.finish(corrections);
  for (Part& part : parts) {
    corrections.undecided.push_back(part.take_unknown());
    if (!part.rows.empty()) corrections.decided.push_back(std::move(part));
  }
  return corrections;
}

}  // namespace millrace::partition
