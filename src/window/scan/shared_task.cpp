#include "window/scan/shared_task.h"

#include <numeric>

#include "expr/columns.h"

namespace millrace::window {
namespace {

using expr::Accumulator, expr::Formula, expr::State;
using Pair = PairNumbers::Pair;

constexpr uint32_t kNone = Coverage::kNone;
// Adding a row by itself takes about as long as vectors take for so many, and starting on a stretch likewise.
constexpr size_t kRowsPerSingleRow = 16;
constexpr size_t kRowsPerStretch = 128;
constexpr int64_t kCellsPerStray = 2;
constexpr size_t kLongRunRows = 16;

// One number for a node or a label, and a step.
uint32_t with_step(uint32_t node, uint32_t step) { return node * Buckets::kStepsMax + step; }
uint32_t without_step(uint32_t both) { return both / Buckets::kStepsMax; }
uint32_t step_of(uint32_t both) { return both % Buckets::kStepsMax; }

std::span<const Formula> inputs_needed(const Output& output) {
  return output.branch().kind == Branch::Kind::kMerged ? output.branch().inputs : std::span<const Formula>();
}

Column integers(RowSpan values) {
  return {expr::kInteger,
          Bytes::copy_of({reinterpret_cast<const char*>(values.data()), values.size_bytes()})};
}

}  // namespace

bool SharedTask::gains_by(const Output& output) const {
  if (!nodes_.reaches(output.combinations.front().combination, output.combinations.back().combination))
    return false;
  size_t common = 0;
  for (const auto [combination, label] : output.combinations)
    common += nodes_[combination] != kNone ? buckets_.combinations[combination].size : 0;
  const std::span inputs = inputs_needed(output);
  const size_t shared_inputs = std::ranges::count_if(
      inputs, [&](const Formula& input) { return std::ranges::count(inputs_, input) > 0; });
  // Finding a record's cell takes about as long as adding two inputs to it.
  const size_t saved = common * (shared_inputs + (shape_.grouping != nullptr ? 2 : 1));
  return saved > (rows_ - common) * (inputs.size() - shared_inputs) +
                     (output.rows - common) * (inputs_.size() - shared_inputs);
}

void SharedTask::add(Output output, PairNumbers& scratch) {
  nodes_.extend(output.combinations.front().combination, output.combinations.back().combination);
  scratch.reset();
  for (const auto [combination, label] : output.combinations) {
    uint32_t& node = nodes_.numbers[combination - nodes_.first];
    if (node == kNone) rows_ += buckets_.combinations[combination].size;
    node = outputs_.empty() ? label : node_count_ + scratch.number_of({label, node});
  }
  node_count_ += outputs_.empty() ? output.classes.size() : scratch.size();
  for (const State& state : output.branch().task_states) {
    const auto found = std::ranges::find_if(states_, [&](const State* other) { return *other == state; });
    output.states.push_back(found - states_.begin());
    if (found == states_.end()) states_.push_back(&state);
    if (state.inputs.empty()) row_count_ = output.states.back();
  }
  for (const Formula& input : inputs_needed(output)) {
    if (std::ranges::count(inputs_, input) == 0) inputs_.push_back(input);
  }
  is_light_ &= output.member->filler->compiled_set().is_light;
  outputs_.push_back(std::move(output));
}

void SharedTask::prepare() {
  if (outputs_.size() > 1) {
    Rows renumbered(std::exchange(node_count_, 0), kNone);
    for (uint32_t& node : nodes_.numbers) {
      if (node != kNone && renumbered[node] == kNone) renumbered[node] = node_count_++;
      if (node != kNone) node = renumbered[node];
    }
  }

  first_steps_.assign(buckets_.steps.size(), 0);
  std::vector<uint8_t> is_wanted(first_steps_.size());
  for (const Output& output : outputs_) {
    for (size_t step = 0; step < first_steps_.size(); ++step) {
      first_steps_[step] = std::max(first_steps_[step], output.member->first_steps[step]);
      is_wanted[step] |= output.member->panes[step] != Filler::kNoPane ? 1 : 0;
    }
  }
  for (size_t step = 0; step < first_steps_.size(); ++step) {
    if (is_wanted[step] == 0) first_steps_[step] = kNone;
  }
  wants_every_step_ = std::ranges::count(is_wanted, 0) == 0;

  // Copying a tally spares compiling its inputs.
  const Output& first = outputs_[0];
  if (first.states == expr::all_rows(states_.size())) {
    empty_states_ = first.branch().empty_task_states;
  } else {
    std::vector<State> states;
    states.reserve(states_.size());
    for (const State* state : states_) states.push_back(*state);
    empty_states_.emplace(states);
  }
  states_.clear();
}

uint64_t SharedTask::run(Page& page) {
  const uint64_t vector_work = page.size() * (shape_.tests.size() + 1) / (2 * kRowsPerSingleRow);
  if (!wants_every_step_) {
    for (const Page::Run& run : page.runs()) {
      if (first_steps_[run.step] == kNone) page.rows.remove(run.begin, run.end);
    }
    if (page.rows.empty()) return vector_work;
  }
  if (!std::ranges::all_of(shape_.tests, [&](RowTest* test) { return test->narrow(page); }))
    return vector_work;
  if (!tally_) {
    tally_ = empty_states_;
    arrays_.resize(node_count_);
  }
  const size_t capacity_before = cells_.capacity();
  if (shape_.grouping == nullptr) add_long_runs(page);
  const RowSpan rows = page.rows.rows(page.listed_rows);
  if (!rows.empty()) {
    find_cells(page, rows);
    tally_->grow(cells_.size());
    tally_->update(page.sheet, {page.cells.data(), rows.size()},
                   rows.size() == page.size() ? expr::Selection() : rows);
  }
  if (cells_.size() > weighed_cells_ + weighed_cells_ / 16 || cells_.capacity() != capacity_before ||
      !is_light_) {
    weighed_cells_ = cells_.size();
    memory_bytes_ =
        arrays_.size() * sizeof(CellArray) + cells_.capacity() * sizeof(Pair) + tally_->memory_bytes();
  }
  return vector_work + rows.size() * (2 + 2 * inputs_.size());
}

SharedTask::CellArray& SharedTask::array_of(uint32_t node, uint32_t step) {
  CellArray& array = arrays_[node];
  if (array.step != step) array = {step};
  return array;
}

void SharedTask::allocate(CellArray& array, uint32_t node, uint32_t first_code, uint32_t size) {
  array = {array.step, first_code, size, static_cast<uint32_t>(cells_.size())};
  cells_.resize(cells_.size() + size);
  const uint32_t timed_node = with_step(node, array.step);
  for (Pair& cell : std::span(cells_).last(size)) cell = {timed_node, first_code++};
}

uint32_t SharedTask::only_cell_of(uint32_t node, uint32_t step) {
  CellArray& array = array_of(node, step);
  if (array.size == 0) allocate(array, node, 0, 1);
  return array.first_cell;
}

// And takes their rows out of the selection.
void SharedTask::add_long_runs(Page& page) {
  page.stretches.clear();
  const size_t selected = page.rows.count();
  if (selected * kRowsPerSingleRow <= kRowsPerStretch || selected < 2 * page.runs().size()) return;
  for (const auto [begin, end, node, step] : page.runs()) {
    const size_t enough = (end - begin + kRowsPerStretch) / kRowsPerSingleRow;
    const uint32_t count = end - begin < enough ? 0 : page.rows.count(begin, end);
    if (count >= enough)
      page.stretches.push_back({begin, end, count, only_cell_of(node, first_steps_[step])});
  }
  tally_->grow(cells_.size());
  if (page.stretches.empty() || !tally_->update_stretches(page.sheet, page.stretches, page.rows)) return;
  for (const expr::Tally::Stretch stretch : page.stretches) page.rows.remove(stretch.begin, stretch.end);
}

// With vectors. Returns how many of the first rows it has found in the array.
size_t SharedTask::find_until_stray(CellArray array, RowSpan rows, const uint32_t* codes, uint32_t* cells) {
  return vectorized([=] {
    using Lanes = uint32_t __attribute__((ext_vector_type(kLongRunRows)));
    size_t i = 0;
    for (; i + kLongRunRows <= rows.size(); i += kLongRunRows) {
      Lanes places;
      if (rows[i + kLongRunRows - 1] - rows[i] == kLongRunRows - 1) {
        std::memcpy(&places, codes + rows[i], sizeof places);
      } else {
#pragma unroll
        for (size_t lane = 0; lane < kLongRunRows; ++lane) places[lane] = codes[rows[i + lane]];
      }
      places -= array.first_code;
      if (__builtin_reduce_max(places) >= array.size) break;
      places += array.first_cell;
      std::memcpy(cells + i, &places, sizeof places);
    }
    return i;
  });
}

// Into `page.cells`.
void SharedTask::find_cells(Page& page, RowSpan rows) {
  const uint32_t* const codes = shape_.grouping != nullptr ? shape_.grouping->codes_on(page, rows) : nullptr;
  if (page.strays.size() < rows.size()) page.strays.resize(rows.size());
  uint32_t* __restrict const cells = page.cells.data();
  uint32_t* __restrict const strays = page.strays.data();
  // Beyond every run.
  page.listed_rows[rows.size()] = UINT32_MAX;
  const uint32_t* const listed = rows.data();
  const Page::Run* run = page.runs().data();
  for (size_t i = 0; i < rows.size(); ++run) {
    while (run->end <= listed[i]) ++run;
    const uint32_t end = run->end;
    const uint32_t step = first_steps_[run->step];
    if (codes == nullptr) {
      for (const uint32_t cell = only_cell_of(run->number, step); listed[i] < end; ++i) cells[i] = cell;
      continue;
    }
    const CellArray array = array_of(run->number, step);
    const size_t first = i;
    size_t stray_count = 0;
    if (array.size > 0 && i + kLongRunRows < rows.size() && listed[i + kLongRunRows] < end)
      i += find_until_stray(
          array,
          {listed + i,
           std::lower_bound(listed + i, listed + std::min<size_t>(rows.size(), i + end - listed[i]), end)},
          codes, cells + i);
    for (; listed[i] < end; ++i) {
      const uint32_t place = codes[listed[i]] - array.first_code;
      cells[i] = array.first_cell + place;
      if (place >= array.size) [[unlikely]]
        strays[stray_count++] = i;
    }
    if (stray_count > 0) place_strays(page, run->number, {strays, stray_count}, i - first, codes);
  }
}

// `strays` are places among the page's listed rows, of which their run has `run_rows`.
void SharedTask::place_strays(Page& page, uint32_t node, RowSpan strays, size_t run_rows,
                              const uint32_t* codes) {
  const uint32_t* const listed = page.listed_rows.data();
  uint32_t* const cells = page.cells.data();
  CellArray& array = arrays_[node];
  // If most have strayed, the records have moved on to other codes.
  const bool widens = 2 * strays.size() <= run_rows;
  auto least = static_cast<int32_t>(widens ? array.first_code : INT32_MAX);
  auto greatest = static_cast<int32_t>(widens ? array.first_code + array.size - 1 : INT32_MIN);
  uint32_t nulls = 0;
  for (const uint32_t i : strays) {
    const uint32_t code = codes[listed[i]];
    least = expr::lesser<int32_t>(least, code == Grouping::kNull ? INT32_MAX : code);
    greatest = expr::greater<int32_t>(greatest, code);
    nulls += code == Grouping::kNull ? 1 : 0;
  }
  array.strays += strays.size() - nulls;
  const int64_t size = int64_t{greatest} - least + 1;
  if (nulls < strays.size() && size <= array.strays * kCellsPerStray) allocate(array, node, least, size);
  const CellArray now = array;
  uint32_t null_cell = kNone;
  for (const uint32_t i : strays) {
    const uint32_t code = codes[listed[i]];
    const uint32_t place = code - now.first_code;
    cells[i] = place < now.size ? now.first_cell + place : code == Grouping::kNull ? null_cell : kNone;
    if (cells[i] != kNone) continue;
    cells[i] = cells_.size();
    if (code == Grouping::kNull) null_cell = cells[i];
    cells_.push_back({with_step(node, now.step), code});
  }
}

void SharedTask::charge_members() {
  if (work_ == 0) return;
  double rows = 0;
  for (const Output& output : outputs_) rows += output.rows;
  for (const Output& output : outputs_) {
    const double share = output.rows / rows;
    output.member->work += static_cast<uint64_t>(work_ * share);
    for (const size_t order : {0, 1})
      output.member->time[order] +=
          std::chrono::duration_cast<std::chrono::nanoseconds>(time_[order] * share);
  }
  time_ = {};
  work_ = 0;
}

class SharedTask::RollUp {
 public:
  RollUp(SharedTask& task, PairNumbers& groups)
      : task_(task),
        groups_(groups),
        states_(task.tally_->settle()),
        counts_(states_[task.row_count_].finish()),
        starts_(task.node_count_ + 2) {
    const std::span<const Pair> cells = task.cells_;
    const Rows used = rows_where(
        cells.size(), [counts = counts_.as<int64_t>().data()](size_t cell) { return counts[cell] > 0; });
    by_node_.resize(used.size());
    for (const uint32_t cell : used) ++starts_[without_step(cells[cell].first) + 2];
    std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
    for (const uint32_t cell : used) {
      const auto [timed_node, group] = cells[cell];
      by_node_[starts_[without_step(timed_node) + 1]++] = {cell, step_of(timed_node), group};
    }
    chosen_room_.resize(used.size());
    places_room_.resize(used.size());
  }

  // Returns how many cells that were.
  size_t give_to(const Output& output) {
    choose_cells(output);
    if (chosen_.empty()) return 0;
    // With one output, hardly two cells go to the same place.
    Rows targets;
    if (task_.outputs_.size() > 1) {
      targets.resize(chosen_.size());
      groups_.reset(chosen_.size() / 8);
      groups_.find_numbers(places_.size(), targets.data(),
                           [places = places_.data()](size_t i) { return places[i]; });
    }
    Batch keys = keys_of(output, targets.empty() ? places_ : groups_.all());
    const Branch& branch = output.branch();
    Batch values{.rows = keys.rows};
    if (branch.kind == Branch::Kind::kDistinct) {
      values.columns = {std::move(keys.columns.back())};
      keys.columns.pop_back();
    }
    Filler& filler = *output.member->filler;
    Rows cells;
    filler.find_cells(keys, cells);
    if (values.columns.empty() && !targets.empty()) cells = expr::gather(cells, targets);
    for (size_t place = 0; place < branch.states.size(); ++place) {
      Accumulator& state = filler.state(output.branch_number, place);
      values.columns.empty() ? state.merge(states_[output.states[place]], cells, chosen_)
                             : state.add(values, cells);
    }
    if (output.branch_number == 0) count_records(*output.member);
    filler.weigh();
    return chosen_.size();
  }

 private:
  struct UsedCell {
    uint32_t cell;
    uint32_t step;
    uint32_t group;
  };

  void choose_cells(const Output& output) {
    std::vector<uint8_t> is_seen(task_.node_count_);
    const uint32_t* const panes = output.member->panes.data();
    const uint32_t* const first_steps = output.member->first_steps.data();
    uint32_t* const chosen = chosen_room_.data();
    Pair* const places = places_room_.data();
    size_t count = 0;
    for (const auto [combination, label] : output.combinations) {
      const uint32_t node = task_.nodes_[combination];
      if (std::exchange(is_seen[node], 1) != 0) continue;
      for (const auto [cell, step, group] :
           std::span(by_node_).subspan(starts_[node], starts_[node + 1] - starts_[node])) {
        chosen[count] = cell;
        places[count] = {with_step(label, first_steps[step]), group};
        count += panes[step] != Filler::kNoPane ? 1 : 0;
      }
    }
    chosen_ = {chosen, count};
    places_ = {places, count};
  }

  // As Filler::find_cells() takes them, and then the input of a kDistinct branch.
  Batch keys_of(const Output& output, std::span<const Pair> places) const {
    Rows numbers(places.size());
    const auto each = [&](auto number_of) -> RowSpan {
      std::ranges::transform(places, numbers.begin(), number_of);
      return numbers;
    };
    const auto by_label = [&](RowSpan values) {
      return each([values](Pair place) { return values[without_step(place.first)]; });
    };
    const auto values_of = [&](const Formula& key) {
      return task_.buckets_.settles(key)
                 ? output.settled_keys->decode(key, by_label(output.settled_groups))
                 : task_.shape_.grouping->decode(key, each([](Pair place) { return place.second; }));
    };
    const CompiledPaneSet& set = output.member->filler->compiled_set();
    Batch keys{.rows = places.size()};
    keys.columns.reserve(set.keys.size() + 3);
    for (const Formula& key : set.keys) keys.columns.push_back(values_of(key));
    if (set.def.has_class_key()) keys.columns.push_back(integers(by_label(output.classes)));
    keys.columns.push_back(integers(
        each([panes = output.member->panes.data()](Pair place) { return panes[step_of(place.first)]; })));
    if (output.branch().kind == Branch::Kind::kDistinct)
      keys.columns.push_back(values_of(output.branch().inputs[0]));
    return keys;
  }

  void count_records(const Member& member) const {
    std::vector<uint64_t> by_step(member.panes.size());
    const int64_t* const counts = counts_.as<int64_t>().data();
    for (size_t i = 0; i < chosen_.size(); ++i) by_step[step_of(places_[i].first)] += counts[chosen_[i]];
    for (size_t step = 0; step < by_step.size(); ++step) {
      if (by_step[step] > 0) member.filler->count_records(member.panes[step], by_step[step]);
    }
  }

  const SharedTask& task_;
  PairNumbers& groups_;
  std::span<const Accumulator> states_;
  Column counts_;
  std::vector<UsedCell> by_node_;
  Rows starts_;  // Of each node there.
  // The cells that one output wants, and where each goes: its label with the first step of its pane, and its
  // group.
  RowSpan chosen_;
  std::span<const Pair> places_;
  Rows chosen_room_;
  std::vector<Pair> places_room_;
};

uint64_t SharedTask::roll_up(PairNumbers& scratch) {
  uint64_t work = 0;
  std::optional<RollUp> cells;
  for (const Output& output : outputs_) {
    if (!tally_ || !output.member->takes_from_tasks()) continue;
    if (!cells) cells.emplace(*this, scratch);
    work += cells->give_to(output) * (4 + output.states.size());
  }
  arrays_ = std::vector<CellArray>();
  cells_ = std::vector<Pair>();
  weighed_cells_ = 0;
  tally_.reset();
  memory_bytes_ = 0;
  return work;
}

}  // namespace millrace::window
