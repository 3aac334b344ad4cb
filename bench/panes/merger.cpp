// Times what one merger does for the `mixed` views of a large fleet, and weighs what it holds.
//
//   merger_bench [meters=200000000] [share=32] [views=1200] [seconds=400] [parts=4] [seed=1] [top=0] [WORDS]
//
// The merger gets the readings of one substation in `share`, with all their groups. So fine groups are as
// many and as full as on one of `share` shards, and so are the values of DISTINCT. Coarse groups are all
// there. Its panes come in `parts`, as from that many gatherers. With WORDS, only the views whose SQL has
// them count. The last minute is timed. `top` lists the largest sets.
#include <future>

#include "grid/workload/query.h"
#include "planning.h"
#include "runtime/cpu_meter.h"
#include "window/merging/merged_panes.h"
#include "window/panes/assembler.h"
#include "window/scan/scan.h"
#include "window/source/pass.h"
#include "window/subscribe/render.h"

namespace millrace::bench {
namespace {

using namespace window;
using grid::kSecond;
using Options = std::map<std::string, int64_t>;
using Figures = std::map<std::string, double>;

constexpr int64_t kSecondsPerPull = 5;
constexpr int64_t kReportSeconds = grid::kReportPeriod / kSecond;
constexpr Duration kLateness = 30s;

// The views of a set that have one kind of window.
struct Track {
  std::vector<SharedBinding> views;
  Rows states;
  std::optional<Slider> slider;
  Assembler finals;
  Assembler revisions;
};

class Stopwatch {
 public:
  explicit Stopwatch(double& total, double per_microsecond = 1e3) : total_(total), scale_(per_microsecond) {}
  ~Stopwatch() { total_ += scale_ * static_cast<double>((thread_cpu_time() - began_).count()); }

 private:
  double& total_;
  double scale_;
  Duration began_ = thread_cpu_time();
};

// One set on the merger.
class Merged {
 public:
  explicit Merged(PlannedSet planned)
      : planned_(std::move(planned)),
        compiled_(std::make_shared<CompiledPaneSet>(planned_.set->def)),
        panes_(planned_.set, 1) {
    panes_.apply({.kind = Edit::Kind::kStart, .sealed = {kStart, kStart}}, 0, true);
    for (const SharedView& view : planned_.views)
      tracks_[view->plan.window].views.push_back(window::bind(view, set()));
    for (Track& track : std::views::values(tracks_)) {
      std::set<uint32_t> states;
      for (const SharedBinding& view : track.views) states.insert(view->states.begin(), view->states.end());
      track.states.assign(states.begin(), states.end());
      track.slider.emplace(set(), track.states);
    }
  }

  const PaneSet& set() const { return *planned_.set; }
  const std::string& first_sql() const { return planned_.first_sql; }
  std::shared_ptr<Filler> new_filler(Timestamp now) const {
    const TimeRange slice{now - kSecondsPerPull * 1s, now};
    const auto cuts = [slice, of_slice = cuts_for(set(), slice),
                       of_rest = cuts_for(set(), {.end = slice.begin}, {{kStart - 20min, kStart + 3h}})](
                          Timestamp time) { return time < slice.begin ? of_rest(time) : of_slice(time); };
    return std::make_shared<Filler>(compiled_, TimeRange{.end = now}, cuts);
  }

  std::string kind() const {
    if (std::ranges::any_of(set().def.states, &expr::State::distinct)) return "distinct";
    const auto is_fine = [](const expr::Expr& key) {
      return key.is_column() && key.index <= grid::kSubstation;
    };
    return std::ranges::any_of(set().def.keys, is_fine) ? "fine" : "coarse";
  }

  [[gnu::noinline]] void take(std::vector<PackedPane> parts, Timestamp now) {
    const Timestamp before = panes_.holding().sealed.end;
    const Timestamp seal = std::max(before, sealable(set(), now - kLateness));
    std::erase_if(parts, [&](const PackedPane& part) { return part.range.begin < before; });
    for (const PackedPane& part : parts) {
      figures["cells in"] += part.cell_count;
      figures["bytes in"] += part.cells.size();
    }
    const auto is_of_slice = [now](const PackedPane& part) {
      return part.range.end > now - kSecondsPerPull * 1s;
    };
    const auto stragglers = std::ranges::partition(parts, is_of_slice);
    std::vector deltas(stragglers.begin(), stragglers.end());
    parts.erase(stragglers.begin(), stragglers.end());
    {
      const Stopwatch watch(figures["ns merging"]);
      panes_.apply({.kind = Edit::Kind::kSlice,
                    .sealed = {kStart, before},
                    .dropped = {now - kSecondsPerPull * 1s, kEndOfTime},
                    .added = std::move(parts),
                    .open = open_through(before, now - kSecondsPerPull * 1s)},
                   0, true);
    }
    seal_through(seal, std::move(deltas), now);
    for (Track& track : std::views::values(tracks_)) publish(track, before, now);
  }

  // As if it had run for as long as its longest window, going by the panes that it has.
  void weigh() {
    const PaneSnapshot& holding = panes_.holding();
    const Panes& panes = *holding.panes;
    const auto bytes_within = [&](TimeRange range) {
      double bytes = 0;
      for (const SharedPane& pane : panes.within(range)) bytes += pane->memory_bytes;
      return bytes;
    };
    const double sealed = bytes_within(holding.sealed);
    const Duration longest = std::ranges::max(set().def.windows, {}, &WindowSpec::size).size;
    figures["MB sealed"] = sealed / 1e6;
    figures["MB sealed when full"] =
        sealed / 1e6 * std::max(1.0, 1.0 * longest / (holding.sealed.end - holding.sealed.begin));
    figures["MB open"] = bytes_within({.begin = holding.sealed.end}) / 1e6;
    figures["MB keys"] = (static_cast<double>(panes.memory_bytes) - bytes_within({})) / 1e6;
    for (const Track& track : std::views::values(tracks_)) {
      figures["MB sums"] += track.slider->memory_bytes() / 1e6;
      figures["MB assemblers"] += (track.finals.memory_bytes() + track.revisions.memory_bytes()) / 1e6;
    }
    figures["MB"] = panes.memory_bytes / 1e6 + figures["MB sums"] + figures["MB assemblers"];
    for (const PackedPane& pane : holding.copy_without({}, true).panes)
      figures["MB on a follower"] += pane.memory_bytes() / 1e6;
    for (const PackedPane& pane : panes.packed(panes.within(holding.sealed)))
      figures["cells held"] += pane.cell_count;
    figures["sets"] = 1;
  }

  // What a follower does before its first finals, once it is the merger.
  void take_over() {
    const PaneSnapshot& holding = panes_.holding();
    PaneCopy copy = holding.copy_without({}, true);
    MergedPanes panes(planned_.set, PaneId{1} << 40);
    {
      const Stopwatch watch(figures["ms restoring"], 1e-3);
      panes.apply({.kind = Edit::Kind::kStart, .sealed = copy.state.range, .added = std::move(copy.panes)}, 0,
                  true);
    }
    const Stopwatch watch(figures["ms first sliding"], 1e-3);
    for (const Track& track : std::views::values(tracks_)) {
      Slider(set(), track.states)
          .move_to(*panes.holding().panes, track.views[0]->view->windows.last_ending_by(holding.sealed.end));
    }
  }

  Figures figures;

 private:
  static OpenStatus open_through(Timestamp seal, Timestamp end) {
    return {.current = {{seal, std::max(seal, end)}}};
  }

  [[gnu::noinline]] void seal_through(Timestamp seal, std::vector<PackedPane> deltas, Timestamp now) {
    const Stopwatch watch(figures["ns sealing"]);
    panes_.apply({.kind = seal > panes_.holding().sealed.end ? Edit::Kind::kSeal : Edit::Kind::kUpdate,
                  .sealed = {kStart, seal},
                  .open = open_through(seal, now),
                  .deltas = std::move(deltas)},
                 0, true);
    PaneCopy copy = panes_.holding().copy_without(copied_, true);
    figures["bytes copied"] += copy.bytes();
    copied_ = std::move(copy.ids);
  }

  void publish(Track& track, Timestamp sealed_before, Timestamp now) {
    const View& view = *track.views[0]->view;
    const Windows& windows = view.windows;
    TimeRange window = windows.first_ending_after(sealed_before);
    for (; window.end <= panes_.holding().sealed.end; window = windows.next(window))
      assemble(track, *track.slider, window, Status::kFinal);
    if ((now - kStart) % view.revise_every() != 0s) return;
    Slider ahead = [&] {
      const Stopwatch watch(figures["ns sliding"]);
      return *track.slider;
    }();
    for (; window.end <= windows.first_ending_after(now).end; window = windows.next(window))
      assemble(track, ahead, window, Status::kProvisional);
  }

  void assemble(Track& track, Slider& slider, TimeRange window, Status status) {
    const Panes& panes = *panes_.holding().panes;
    const bool is_final = status == Status::kFinal;
    {
      const Stopwatch watch(figures[is_final ? "ns sliding to finals" : "ns sliding"]);
      slider.move_to(panes, window);
    }
    const std::string kind = is_final ? "finals" : "revisions";
    std::vector<SharedWindowVersion> versions;
    {
      const Stopwatch watch(figures[is_final ? "ns results of finals" : "ns results"]);
      for (auto& result :
           (is_final ? track.finals : track.revisions).assemble(panes, slider, window, status, track.views)) {
        figures["rows"] += result->rows.rows;
        figures["rows of " + kind] += result->rows.rows;
        versions.push_back(encoded(std::move(*result), {}));
      }
    }
    for (size_t i = 0; i < versions.size(); ++i) {
      const Bytes& piece = versions[i]->pieces[0].result;
      figures["bytes of " + kind] += piece.size();
      if (is_final) figures["digest of finals"] += checksum(piece.view()) % 1000;
      deliver(*track.views[i]->view, *versions[i], kind);
    }
  }

  // What one subscriber's node does with it.
  void deliver(const View& view, const WindowVersion& version, const std::string& kind) {
    Delivery delivery{.json = true};
    {
      const Stopwatch watch(figures["ns decoding " + kind]);
      delivery.window_version = decoded(view, version);
    }
    const std::pair key(view.id(), version.result.window.end);
    const SharedWindowVersion previous = std::exchange(revised_[key], delivery.window_version);
    if (is_closed(delivery.window_version->result.status)) {
      revised_.erase(key);
    } else {
      delivery.previous = previous;
    }
    if (!delivery.previous && delivery.window_version->result.rows.rows == 0) return;
    const Stopwatch watch(figures["ns rendering " + kind]);
    for (const EventPtr& event : render(view, {}, delivery).events)
      figures["bytes of JSON of " + kind] += event->json.size();
  }

  PlannedSet planned_;
  SharedCompiledPaneSet compiled_;
  MergedPanes panes_;
  std::map<WindowSpec, Track> tracks_;
  std::vector<PaneId> copied_;
  std::map<std::pair<ViewId, Timestamp>, SharedWindowVersion> revised_;
};

// One gatherer's readings, and the panes that it makes of them.
class Part {
 public:
  explicit Part(const grid::Workload& workload) : workload_(&workload) {}

  void add_meter(int64_t meter) {
    meters_[meter * kReportSeconds / workload_->fleet().meters()].push_back(meter);
  }

  // By set, of the readings that arrive in the pull that ends at this second.
  std::vector<std::vector<PackedPane>> pull(const std::list<Merged>& sets, int64_t second) {
    for (; next_second_ < second; ++next_second_) send(next_second_);
    const Batch batch = batch_of(workload_->records(arrivals_[second / kSecondsPerPull - 1]));
    arrivals_.erase(second / kSecondsPerPull - 1);
    records += batch.rows;
    std::vector<std::shared_ptr<Filler>> fillers;
    for (const Merged& set : sets) fillers.push_back(set.new_filler(kStart + second * 1s));
    {
      const auto [first, last] = std::ranges::minmax(batch.columns[kEventTime].as<int64_t>());
      Scan scan(fillers, {}, kEventTime, true, kScanBytesMax);
      scan.read(
          std::make_unique<Arrivals>(batch, scan.spec(), TimeRange{timestamp(first), timestamp(last + 1)}));
      while (scan.step(size_t{24} << 20)) continue;
    }
    std::vector<std::vector<PackedPane>> panes;
    for (const auto& filler : fillers) {
      panes.emplace_back();
      for (SplitPane& pane : filler->take_panes(1)) panes.back().push_back(std::move(pane[0]));
    }
    return panes;
  }

  size_t records = 0;

 private:
  void send(int64_t second) {
    using enum grid::Fleet::Clock;
    const std::vector<int32_t>& some = meters_[(second + 2 * kReportSeconds) % kReportSeconds];
    for (int64_t i = 0; i < std::ssize(some); ++i) {
      const grid::ReadingId id{some[i], micros(kStart) + second * kSecond + i * kSecond / std::ssize(some)};
      const auto clock = workload_->fleet().clock(id.meter);
      // A reading from a fast clock waits for its slice.
      const int64_t after =
          std::max(workload_->sendings(id).first, workload_->record(id)[grid::kTs]) - micros(kStart);
      if ((clock == kRight || clock == kMinutesAhead) && after >= 0)
        arrivals_[after / kSecond / kSecondsPerPull].push_back({id});
    }
  }

  const grid::Workload* workload_;
  std::array<std::vector<int32_t>, kReportSeconds> meters_;  // By the second in which they report.
  std::map<int64_t, std::vector<grid::Delivery>> arrivals_;  // By pull.
  int64_t next_second_ = -kLateness / 1s;
};

void report(std::list<Merged>& sets, double records, int64_t top) {
  std::map<std::string, Figures> kinds;
  for (Merged& set : sets) {
    set.weigh();
    set.take_over();
    for (const auto& [name, figure] : set.figures) {
      for (const std::string& kind : {std::string("all"), set.kind()}) kinds[kind][name] += figure;
    }
  }
  fmt::print("{:32}", fmt::format("{:.0f} records", records));
  for (const std::string& kind : std::views::keys(kinds)) fmt::print("{:>12}", kind);
  const auto print = [&](const std::string& title, const std::function<double(Figures&)>& figure_of) {
    fmt::print("\n{:32}", title);
    for (Figures& figures : std::views::values(kinds)) fmt::print("{:12.2f}", figure_of(figures));
  };
  for (const std::string& name : std::views::keys(auto(kinds["all"]))) {
    const bool is_total = name.starts_with("MB") || name.starts_with("ms") || name == "sets" ||
                          name == "cells held" || name.starts_with("digest");
    print(is_total ? name : name + " a record",
          [&](Figures& of) { return of[name] / (is_total ? 1 : records); });
  }
  print("bytes a sealed cell", [](Figures& of) { return 1e6 * of["MB sealed"] / of["cells held"]; });
  print("ns merging a cell",
        [](Figures& of) { return (of["ns merging"] + of["ns sealing"]) / of["cells in"]; });
  print("ns sliding a row",
        [](Figures& of) { return (of["ns sliding"] + of["ns sliding to finals"]) / of["rows"]; });
  print("ns results a row",
        [](Figures& of) { return (of["ns results"] + of["ns results of finals"]) / of["rows"]; });
  fmt::print("\n");
  sets.sort([](Merged& a, Merged& b) { return a.figures["MB"] > b.figures["MB"]; });
  for (Merged& set : sets | std::views::take(top))
    fmt::print("{:.0f} MB, {:.0f} when full: {}\n", set.figures["MB"],
               set.figures["MB"] + set.figures["MB sealed when full"] - set.figures["MB sealed"],
               set.first_sql());
  sets.sort([](Merged& a, Merged& b) { return a.figures["rows"] > b.figures["rows"]; });
  for (Merged& set : sets | std::views::take(top))
    fmt::print("{:.0f} rows of finals, {:.0f} of revisions: {}\n", set.figures["rows of finals"],
               set.figures["rows of revisions"], set.first_sql());
}

void run(Options options, const std::string& words) {
  const int64_t seconds = options["seconds"];
  const grid::Workload workload({.seed = static_cast<uint64_t>(options["seed"]),
                                 .meters = options["meters"],
                                 .begin = micros(kStart - kLateness),
                                 .end = micros(kStart) + seconds * kSecond});
  Load load{reading_schema()};
  for (const grid::Query& query : grid::mixed_queries(static_cast<int>(options["views"]), workload)) {
    if (std::string sql = grid::select_sql(query, "t", {}); sql.contains(words))
      load.views.push_back(std::move(sql));
  }
  std::list<Merged> sets;
  for (PlannedSet& planned : sets_for(load)) sets.emplace_back(std::move(planned));
  std::vector<Part> parts(options["parts"], Part(workload));
  for (int64_t meter = 0, share = options["share"]; meter < workload.fleet().meters(); ++meter) {
    if (grid::Fleet::substation_of(workload.fleet().traits(meter).feeder) % share == 0)
      parts[meter % parts.size()].add_meter(meter);
  }

  for (int64_t second = kSecondsPerPull; second <= seconds; second += kSecondsPerPull) {
    std::vector<std::future<std::vector<std::vector<PackedPane>>>> pulls;
    for (Part& part : parts) pulls.push_back(std::async([&] { return part.pull(sets, second); }));
    std::vector<std::vector<PackedPane>> panes(sets.size());
    for (auto& pull : pulls) {
      for (size_t i = 0; std::vector<PackedPane>& some : pull.get())
        std::ranges::move(some, std::back_inserter(panes[i++]));
    }
    for (size_t i = 0; Merged& set : sets) set.take(std::move(panes[i++]), kStart + second * 1s);
    if (second != (seconds - 60) / kSecondsPerPull * kSecondsPerPull) continue;
    for (Merged& set : sets) set.figures.clear();
    for (Part& part : parts) part.records = 0;
  }
  double records = 0;
  for (const Part& part : parts) records += part.records;
  report(sets, records, options["top"]);
}

}  // namespace
}  // namespace millrace::bench

int main(int count, char** arguments) try {
  millrace::activate_layout(millrace::newest_layout());
  millrace::bench::Options options = {{"meters", 200'000'000},
                                      {"share", 32},
                                      {"views", 1200},
                                      {"seconds", 400},
                                      {"parts", 4},
                                      {"seed", 1},
                                      {"top", 0}};
  std::string words;
  for (const std::string word : std::span(arguments, count).subspan(1)) {
    const size_t equals = word.find('=');
    const auto option = options.find(word.substr(0, equals));
    option == options.end() ? void(words = word) : void(option->second = std::stoll(word.substr(equals + 1)));
  }
  millrace::bench::run(options, words);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
