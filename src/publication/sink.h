// Takes a view's windows to one destination.
#pragma once

#include <set>

#include "base/async.h"
#include "publication/view_format.h"

namespace millrace::publication {

// The SQLSTATE of a publication that cannot go on without skipping something.
inline constexpr std::string_view kWouldSkip = "72000";
// Of one whose topic or location does not suit it. Giving windows up does not help it.
inline constexpr std::string_view kUnfitDestination = "72001";

// One of the events in which a window, or a change of it, comes.
struct WindowPart {
  size_t size() const { return event->removed.rows + event->rows.rows; }

  window::EventPtr event;
  std::shared_ptr<const ViewFormat> format;
  bool is_first = true;
};

// Once a call has thrown or been cancelled, it is of no more use.
class Sink {
 public:
  class Observer {
   public:
    // The destination has answered, and has now taken this many more rows for good.
    virtual void note_answer(uint64_t rows) = 0;
    // The sink will try again by itself.
    virtual void note_error(const Error& error) = 0;

   protected:
    ~Observer() = default;
  };

  virtual ~Sink() = default;

  // Call it first. The saved cursor has passed the windows through `through`. Returns the later ones that an
  // earlier sender may have sent.
  virtual Task<std::set<Timestamp>> open(Timestamp through) = 0;
  // Then call this. All windows that end from `first_end` on will be added again, unless they have no rows.
  virtual void start_over(Timestamp /*first_end*/, const ViewFormat& /*format*/, uint32_t /*restated*/) {}
  // Does ahead what would make add() slow for a change of that window. One may run beside the other calls,
  // and be cancelled.
  virtual Task<> prepare(Timestamp /*end*/) { co_return; }
  virtual Task<> add(WindowPart part) = 0;
  // When it returns, the destination has all that was added. Not within a window.
  virtual Task<> commit() = 0;
  // Takes back whichever windows the destination has that end in `ends`, ahead of the event `next`. Returns
  // those that the caller must add without rows for that. Not within a window.
  virtual Task<std::set<Timestamp>> clear(TimeRange ends, const window::Event& next) = 0;
  // Drops its copies of what it has sent. Only after commit().
  virtual void forget() {}
};

// From 0.2 s, doubling.
class Backoff {
 public:
  explicit Backoff(Duration longest) : longest_(longest) {}

  Task<> wait(Runtime& runtime) {
    return sleep(runtime, jittered(runtime, std::exchange(next_, std::min(2 * next_, longest_))));
  }

 private:
  Duration longest_;
  Duration next_ = 200ms;
};

}  // namespace millrace::publication
