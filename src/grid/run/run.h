// One run: sets up the table and its views, loads them, and checks the answers.
#pragma once

#include "grid/load/senders.h"
#include "grid/load/subscriber.h"
#include "grid/run/monitor.h"
#include "grid/run/saboteur.h"
#include "grid/workload/hub.h"

namespace millrace::grid {

class Run {
 public:
  // What the caller shows while it lasts. Any may be empty.
  struct Display {
    std::function<void(std::string_view)> on_stage;
    std::function<void(const Results&)> on_sample;
    std::function<void(simdjson::dom::element)> on_window;  // From the subscribers' threads.
  };

  Run(Site& site, const RunOptions& options, const Workload& workload, std::vector<View> views,
      Display display);

  // Throws if the run cannot be completed; with kCancelled after SIGINT or SIGTERM. It shuts the site down
  // before it checks.
  const Results& perform();

 private:
  void stage(std::string_view what) const;
  bool leads() const { return options_.share == 0; }
  bool expires() const { return options_.table_options.contains("retention"); }
  std::vector<int> own_share_of(int count) const;

  void create_schema();
  void load_past();
  void await_merged_history();
  void await_rest();
  void await_schema();
  void subscribe();
  void start_senders();
  void start_observers();
  void pause_merges(const std::stop_token& stop);
  void hold_watermark(const std::stop_token& stop);
  void resend(const std::stop_token& stop);
  void play(std::span<const Statement> script, const std::stop_token& stop);
  void ask_as_analyst(int analyst, const std::stop_token& stop);
  void drain();
  void await_lake();
  void settle();
  Consultation read_table();
  void read_rollups(std::vector<Consultation>& out);
  std::vector<Consultation> sample_of_analysts();
  void time_finals();
  void check(std::span<const Consultation> consultations);

  // Keeps watch until `done`. False if `patience` ran out first.
  bool wait_until(const std::function<bool()>& done, Duration patience = 24h * 365 * 100);

  Site& site_;
  const RunOptions& options_;
  const Workload& workload_;
  std::vector<View> views_;
  Display display_;
  Results results_;
  Pace pace_;
  Ledger ledger_{workload_, results_.wrong_outcomes};
  std::vector<std::atomic<int64_t>> rows_in_time_ =
      std::vector<std::atomic<int64_t>>(workload_.options().feeds);
  Target target_{site_.cluster(),
                 options_.table,
                 workload_,
                 pace_,
                 ledger_,
                 results_.acknowledgements,
                 results_.live_acknowledgements,
                 results_.backlog_acknowledgements,
                 rows_in_time_};
  HttpClient http_{site_.cluster().http, static_cast<size_t>(options_.fault.node), 20s};  // Past the victim.
  Saboteur saboteur_{site_, options_};
  Monitor monitor_{site_, target_, leads()};

  // Finals for later windows are let out by the end of the load, not by its pace, and are not timed.
  int64_t timed_through_;
  std::mutex arrivals_mutex_;
  std::vector<std::pair<int64_t, Instant>> arrivals_;            // Of finals, with their windows' ends.
  std::vector<std::pair<Instant, Consultation>> analysts_told_;  // With when they asked.
  std::map<int64_t, Instant> watermark_reached_;
  Backfill backfill_;
  Listener listener_;
  std::deque<Subscriber> subscribers_;

  Crew observers_;
  Crew listeners_;
  Crew senders_;
};

}  // namespace millrace::grid
