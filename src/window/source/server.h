// Answers requests for panes and surveys, as a leader or as a gatherer.
#pragma once

#include "window/source/read_queue.h"

namespace millrace::window {

class PaneServer {
 public:
  explicit PaneServer(const Context& context);

  bool holds_up_finals(partition::TableId table) const { return source_.holds_up_finals(table); }

 private:
  using Find = std::function<Task<PullPanes::Reply>(PullPanes, std::vector<KnownSet>)>;

  struct Remembered {
    KnownSet known;
    Instant used_at;
  };

  Task<PullPanes::Reply> answer(PullPanes request);
  Task<GatherPanes::Reply> answer(GatherPanes request);
  Task<SurveyRecords::Reply> answer(SurveyRecords request);
  Task<GatherSurveys::Reply> answer(GatherSurveys request) const;
  // Has `find` answer the request without the sets that cannot run on this node.
  Task<PullPanes::Reply> find_here(PullPanes request, std::vector<KnownSet> sets);
  Task<PullPanes::Reply> answer_with(PullPanes request, Find find, std::string_view step);
  // The request's sets, or else the ids of those that it must spell out.
  Task<std::expected<std::vector<Result<KnownSet>>, std::vector<PaneSetId>>> recall(const PullPanes& request);

  const Context& context_;
  std::map<PaneSetId, Remembered> sets_;
  Instant forgotten_at_;
  PaneSource source_;
  ReadQueue reads_{context_, std::bind_front(&PaneSource::answer, &source_)};
  std::vector<std::shared_ptr<void>> handlers_;
};

}  // namespace millrace::window
