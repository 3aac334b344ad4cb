// Computes the results of the views that one pane set serves, for as long as someone follows them.
#pragma once

#include "window/merging/bulletin.h"
#include "window/merging/keeper.h"
#include "window/panes/assembler.h"

namespace millrace::window {

// Where a merger puts one view's results. It outlasts the pane sets that fill it.
struct Outlet {
  Bulletin bulletin;
  Instant followed_until;
  Instant revised_until;  // Until when provisional results are wanted.
  std::optional<Instant> revised_at;
};

// Chooses moments that mergers on other nodes choose too, if that is wanted.
struct Cadence {
  // The first moment from `soonest` on when the cluster's clock is at a multiple of `step`.
  Instant next(Instant soonest, Duration step) const {
    if (!clock_offset) return soonest;
    const Timestamp time(soonest.time_since_epoch() + *clock_offset);
    return soonest + (floor_to(time + step - 1us, step) - time);
  }

  std::optional<Duration> clock_offset;  // From this node's steady clock to the cluster's.
};

struct Served {
  SharedBinding binding;
  std::shared_ptr<Outlet> outlet;
};

// Moves a bulletin past the closed windows, so that followers compute those themselves. False if it was
// there.
bool pass_over(Bulletin& bulletin, const Windows& windows, const partition::Marks& marks);

// Run one of its tasks at a time.
class Publisher {
 public:
  // `news` is notified when an outlet has changed.
  Publisher(Runtime& runtime, Signal& news) : runtime_(runtime), news_(news) {}

  void serve(std::vector<Served> views) { views_ = std::move(views); }

  Task<> publish_finals(Holding holding, partition::Marks marks);
  void pass_over(const partition::Marks& marks);

  // When the next revisions are due. Nothing if none are wanted.
  std::optional<Instant> revisions_due() const;
  // Publishes those that were due at `round`, of windows that end within a slide of `event_time`. A change of
  // status is always due.
  Task<> publish_revisions(Holding holding, Timestamp event_time, std::vector<partition::PartitionId> missing,
                           Instant round, Cadence cadence);
  bool is_incomplete() const { return last_status_ == Status::kIncomplete; }

  // Forgets all but the outlets.
  void clear() { tracks_.clear(); }
  size_t memory_bytes() const;

 private:
  // What the views with one kind of window share.
  struct Track {
    Slider slider;  // At the last final.
    Assembler assembler;
    std::atomic<size_t> memory_bytes = 0;
  };

  using ByWindow = std::map<WindowSpec, std::vector<Served>>;

  ByWindow followed() const;
  Instant revision_due(const Served& view) const;
  std::shared_ptr<Track> track_for(const PaneSet& set, std::span<const Served> views);
  Task<> publish_finals(const Holding& holding, const partition::Marks& marks, std::vector<Served> views);
  Task<bool> revise(const Holding& holding, Timestamp event_time, Status status, std::vector<Served> views);

  Runtime& runtime_;
  Signal& news_;
  std::vector<Served> views_;
  std::map<WindowSpec, std::shared_ptr<Track>> tracks_;
  // By revise_every. Views that agree on it are revised together, so that they share one pull.
  std::map<Duration, Instant> next_rounds_;
  Status last_status_ = Status::kProvisional;
};

}  // namespace millrace::window
