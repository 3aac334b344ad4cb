// A naive account of what clients sent and were told, against which the promises are checked. It shares no
// code with the product.
#pragma once

#include "cluster_sim/ledger.h"

namespace millrace::simulation {

class Model : public Timeline {
 public:
  using Timeline::Timeline;

  // Those of the tables that the scenario has.
  std::vector<Ledger*> ledgers();
  // The tables go back to a backup that was taken between those moments. Erasures stay.
  void rewind(Moment earliest, Moment latest);

  // Its CREATE has returned, or the table's clock knows of it.
  void note_created(const std::string& view) { created_at_.try_emplace(view, now()); }
  bool is_created(const std::string& view, Moment by = kNever) const {
    return created_at_.contains(view) && created_at_.at(view) <= by;
  }
  // At that moment the view had all the windows that start from here on.
  Timestamp shown_from(const ViewSpec& view, Moment at) const;
  // The view itself, or one under it. Null if there is none.
  const ViewSpec* lowest_rollup(const ViewSpec& view) const;

  Ledger readings{kReadings, *this};
  Ledger wiring{kWiring, *this};
  Ledger districts{kDistricts, *this};
  std::map<std::string, Timing> replacements;  // By the view's name.

 private:
  std::map<std::string, Moment> created_at_;  // Likewise.
};

}  // namespace millrace::simulation
