// Compares what subscribers received with a recomputation from the generator's records.
#pragma once

#include "grid/check/ledger.h"
#include "grid/check/totals.h"

namespace millrace::grid {

// One subscriber's last word on each window of a view: its final, or the latest restatement.
struct Finals {
  std::string view;
  Query query;
  // The rows of one window in this many are kept and compared. The others only have to arrive.
  int64_t sample_every = 1;
  bool is_checked = true;  // Otherwise its finals are only timed, and must come in order.
  std::map<int64_t, Answer> by_end;
  // The ends of the windows whose last word was that they had changed, without their rows.
  std::set<int64_t> changed;
  int64_t restate_within_slides = 360;
  // By end, as JSON, for the windows whose last word named any.
  std::map<int64_t, std::string> missing_feeds;

  bool sampled(int64_t end) const;
};

// An ad-hoc question, and what the cluster answered.
struct Consultation {
  Question question;
  Answer answer;
  // It had to see the saved records that were first sent before one event time, and none from the other on.
  int64_t surely_before = INT64_MAX;
  int64_t possibly_before = INT64_MAX;
};

struct Verdict {
  int64_t windows_checked = 0;
  int64_t rows_checked = 0;
};

// Generates the saved records again, and checks every window that ends by the workload's end, and each
// consultation. What is wrong or missing is added to `wrong_windows` or `wrong_answers`.
Verdict check_answers(const Workload& workload, const Ledger& ledger, std::span<const Finals* const> finals,
                      std::span<const Consultation> consultations, Findings& wrong_windows,
                      Findings& wrong_answers);

}  // namespace millrace::grid
