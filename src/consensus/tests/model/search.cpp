#include "consensus/tests/model/search.h"

#include <algorithm>
#include <utility>

namespace millrace::consensus::model {
namespace {

class Hash {
 public:
  void add(uint64_t word) {
    const __uint128_t product = static_cast<__uint128_t>(value_ ^ word) * 0x9e3779b97f4a7c15;
    value_ = (static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64)) + 0x13198a2e03707344;
  }
  uint64_t value() const { return value_; }

 private:
  uint64_t value_ = 0x243f6a8885a308d3;
};

// Founders are put in order among themselves, and so are the others, by what does not depend on their names.
std::array<int, kNodesMax> canonical_order(const State& state, int nodes) {
  std::array<uint64_t, kNodesMax> keys{};
  for (int n = 0; n < nodes; ++n) {
    const Node& node = state.nodes[n];
    Hash own;
    own.add(uint64_t{node.log.last()} << 40 | uint64_t{node.floor} << 24 | node.term << 16 |
            node.lineage << 8 | static_cast<int>(node.role) << 4 | (node.vote != 0) << 2 |
            (state.unmended == n) << 1 | (state.copies[0].of == n));
    uint64_t key = own.value();
    for (const Node& other : state.nodes)
      key += 0x9e3779b97f4a7c15 * (other.term + 1) *
             (other.heard[n] << 16 | other.match[n] << 8 | other.log.members()[n]);
    keys[n] = uint64_t{n >= kFounders} << 63 | (key >> 4) << 3 | n;
  }
  std::sort(keys.begin(), keys.begin() + nodes);
  std::array<int, kNodesMax> order{};
  std::ranges::transform(keys, order.begin(), [](uint64_t key) { return key & 7; });
  return order;
}

// Never zero.
uint64_t fingerprint(const Model& model, const State& state) {
  const int nodes = model.options().nodes;
  // Without that clause a vote names a node.
  const auto order = model.has(Clause::kVote) ? canonical_order(state, nodes) : std::array{0, 1, 2, 3, 4, 5};
  const auto row = [&](const auto& cells, int bits) {
    uint64_t packed = 0;
    for (int n = 0; n < nodes; ++n) packed = packed << bits | cells[order[n]];
    return packed;
  };
  const auto place_of = [&](int node) {
    return std::find(order.begin(), order.begin() + nodes, node) - order.begin();
  };

  Hash hash;
  const auto add_log = [&](const Log& log) {
    hash.add(log.size());
    for (int index = 1; index <= log.size(); ++index)
      hash.add(row(log.members_at(index), 4) << 16 | log.mark_at(index));
  };
  const auto add_disk = [&](const Disk& disk) {
    add_log(disk.log);
    hash.add(uint64_t{disk.is_emptied} << 40 | uint64_t{disk.floor} << 24 | disk.term << 16 | disk.vote << 8 |
             disk.lineage);
  };
  for (int n = 0; n < nodes; ++n) {
    const Node& node = state.nodes[order[n]];
    add_disk(node);
    hash.add(row(node.emptied, 1) << 56 | row(node.heard, 8) << 8 | static_cast<int>(node.role));
    if (node.leads()) hash.add(row(node.match, 8) << 16 | node.commit << 8 | node.last_change);
  }
  for (const Copy& copy : state.copies) {
    hash.add(place_of(copy.of) << 1 | copy.with_witness);
    if (copy.of >= 0) add_disk(copy.disk);
  }
  add_log(state.delayed);
  add_log(state.committed);
  hash.add(state.terms_won << 32 | state.terms_committed);
  hash.add(row(state.lineages_drawn, 8));
  hash.add(row(state.survivors, 4) << 24 | state.rescue_term << 16 | state.losses << 8 | state.recoveries);
  hash.add(uint64_t{state.commit_points} << 32 | state.reboots << 24 | state.bad_disks << 16 |
           state.copies_made << 8 | place_of(state.unmended));
  return hash.value() | 1;
}

// Eight bytes a slot, since the largest searches have hundreds of millions of states.
class Fingerprints {
 public:
  uint64_t size() const { return size_; }

  // Returns whether it is new.
  bool insert(uint64_t print) {
    if (4 * size_ > 3 * slots_.size()) grow();
    const size_t mask = slots_.size() - 1;
    size_t slot = print >> 1 & mask;
    while (slots_[slot] != 0 && slots_[slot] != print) slot = (slot + 1) & mask;
    const bool is_new = std::exchange(slots_[slot], print) == 0;
    size_ += is_new ? 1 : 0;
    return is_new;
  }

 private:
  void grow() {
    size_ = 0;
    for (const uint64_t print : std::exchange(slots_, std::vector<uint64_t>(2 * slots_.size()))) {
      if (print != 0) insert(print);
    }
  }

  std::vector<uint64_t> slots_ = std::vector<uint64_t>(1024);
  uint64_t size_ = 0;
};

class Search {
 public:
  explicit Search(const Model& model) : model_(model), steps_(model.all_steps()) {}

  Verdict run() {
    Verdict verdict = finds_failure(model_.first_state()) ? replay(model_, trace_) : Verdict{};
    verdict.explored = seen_.size();
    return verdict;
  }

 private:
  bool finds_failure(const State& state) {
    if (model_.failure_of(state) != nullptr) return true;
    for (const Step step : steps_) {
      if (!model_.allows(state, step)) continue;
      State next = state;
      model_.take(next, step);
      if (next.failure == nullptr && !seen_.insert(fingerprint(model_, next))) continue;
      trace_.push_back(step);
      if (finds_failure(next)) return true;
      trace_.pop_back();
    }
    return false;
  }

  const Model& model_;
  Trace steps_;
  Trace trace_;
  Fingerprints seen_;
};

}  // namespace

Verdict search(const Model& model) { return Search(model).run(); }

}  // namespace millrace::consensus::model
