// What a run measured, and the ways to show it.
#pragma once

#include "grid/check/checker.h"
#include "grid/run/site.h"

namespace millrace::grid {

// The table as millrace.tables has it.
struct Storage {
  int64_t records = 0;
  int64_t bytes = 0;
  int64_t components = 0;
  int64_t merge_backlog_bytes = 0;
};

// The state at one moment.
struct Sample {
  Instant at;
  int64_t saved = 0;  // By this share's feeds.
  Usage usage;
  Storage storage;
};

struct Results {
  Instant start;
  // From the start, about one a second.
  std::vector<Sample> samples;
  Sample load_ended;  // Everything is acknowledged.
  Sample settled;     // Every final is out, and flushes and merges have caught up or had their time.

  Delays acknowledgements;
  Delays live_acknowledgements;  // As in Target.
  Delays backlog_acknowledgements;
  Delays resend_acknowledgements;
  Delays finals_from_watermark;
  Delays finals_from_due;  // From the window's end plus the lateness.
  Delays analysts;
  Delays statements;  // The hub's moves, erasures and probes.
  Delays restated;    // As in Listener.
  Delays restated_whole;
  Delays revision_gaps;

  std::vector<double>
      feed_shares;  // Of what each was to send, the part acknowledged when the load was due to end.
  int64_t sent = 0;
  int64_t table_records = 0;  // Of all shares, without the history.
  int64_t final_rows = 0;
  int64_t provisional_rows = 0;
  int64_t revisions = 0;
  int64_t provisional_rows_checked = 0;
  int64_t resumptions = 0;
  int64_t disk_bytes = 0;
  MetricsReader::Values metrics;  // Counters have only the run's increase.
  double load_cpu_seconds = 0;    // The generator's and the subscribers'.
  double create_views_seconds = 0;
  double load_topology_seconds = 0;
  double load_history_seconds = 0;
  int64_t history_records = 0;
  int64_t history_components = 0;  // When the load begins.
  double check_seconds = 0;

  Verdict verdict;
  Findings wrong_windows;
  Findings wrong_outcomes;
  int64_t answers_checked = 0;
  Findings wrong_answers;  // To analysts, and about the whole table.
  Findings failed_queries;

  bool right() const {
    return wrong_windows.count() + wrong_outcomes.count() + wrong_answers.count() + failed_queries.count() ==
           0;
  }
};

// Rates and delays between two samples.
std::string progress_line(const Results& results, const Sample& from, const Sample& to);
std::string timeline_csv(const Results& results);
// One line for each of the first few things that were wrong.
std::string findings_text(const Results& results);

// Names and their values, as JSON has them.
using Figures = std::vector<std::pair<std::string, std::string>>;
Figures figures_of(const Results& results, const RunOptions& options);

}  // namespace millrace::grid
