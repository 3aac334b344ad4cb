// What the endings of a run share. All nodes restart, which ends the other clients, and from then on one
// statement runs at a time. Each call throws if a promise is broken meanwhile, or if it waits in vain.
#pragma once

#include <list>

#include "cluster_sim/results.h"
#include "cluster_sim/statements.h"

namespace millrace::simulation {

class Epilogue {
 protected:
  // Of event time, between two writes.
  static constexpr Duration kStep = 5s;

  // It writes from `watermark` on.
  Epilogue(Stage& stage, Timestamp watermark);
  ~Epilogue();

  // Gives each view a subscriber.
  void subscribe();
  void seat_listeners();
  // Until it has had an answer. A refusal because time is closed is one.
  std::vector<Batch> sql(const std::string& text);
  // A record of each meter. Unless they are safe, they may be lost.
  void insert(Timestamp time, bool is_safe);
  void write_steps(bool is_safe);
  // Closes all windows, and checks the tables, and the views and their subscribers against them.
  void judge_views();

  void await_health();
  std::string run(std::string_view what, Task<std::string> command);
  void wait(Duration time);
  void run_until(std::string_view what, const std::function<bool()>& done);
  // Until it returns no fault.
  void await_last_word(const std::function<std::string()>& fault);

  Stage& stage_;
  Timestamp watermark_;

 private:
  // Keeps the last version of each closed window, and resumes by its cursor.
  struct Listener {
    const ViewSpec& view;
    Seat seat;
    std::string cursor;
    Windows windows;
  };

  Task<> listen(Listener& listener, node::Node& node, const sim::Machine& machine, window::ViewPtr view);
  void seal();
  std::string fault_in(const ViewSpec& view, const Windows& copy) const;
  bool is_reached(const std::function<bool()>& done);

  std::list<Listener> listeners_;
};

}  // namespace millrace::simulation
