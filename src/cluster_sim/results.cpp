#include "cluster_sim/results.h"

namespace millrace::simulation {
namespace {

std::string show(const WindowRows& rows) {
  std::string text;
  for (const auto& [group, totals] : rows)
    text += fmt::format(" {}:{}/{}/{}", group, totals.count, totals.total, totals.top);
  return text.empty() ? " nothing" : text;
}

// Whether `part` could be an aggregate of some of the records of `whole`.
bool is_within(const WindowRows& part, const WindowRows& whole) {
  return std::ranges::all_of(part, [&](const auto& row) {
    const auto found = whole.find(row.first);
    if (found == whole.end()) return false;
    const Totals& some = row.second;
    const Totals& all = found->second;
    return some == all || (some.count < all.count && some.total <= all.total && some.top <= all.top);
  });
}

}  // namespace

void add_row(WindowRows& rows, const Batch& batch, size_t row) {
  const int32_t group = batch.columns[2].as<int32_t>()[row];
  const Totals totals{batch.columns[3].as<int64_t>()[row], batch.columns[4].as<int64_t>()[row],
                      batch.columns[5].as<int32_t>()[row]};
  require(rows.emplace(group, totals).second, "a window has group {} twice", group);
}

void judge(const Model& model, const Sighting& sighting) {
  using window::Status;
  const auto first = model.window(*sighting.view, sighting.end, Model::WindowVersion::kFirst);
  const auto restated = model.window(*sighting.view, sighting.end, Model::WindowVersion::kRestated);
  if (!first) return;
  const std::string what =
      fmt::format("the {} window of {} ending at {}, {} at {} ms, has{}", name_of(sighting.status),
                  sighting.view->name, simulation::show(sighting.end),
                  sighting.read_at ? "read" : "published", sighting.seen_at / 1ms, show(sighting.rows));

  if (sighting.status == Status::kProvisional || sighting.status == Status::kIncomplete) {
    require(is_within(sighting.rows, *restated), "{}, but the table has only{}", what, show(*restated));
  } else {
    // A final that was computed after the restatement already has its records.
    require(sighting.rows == *restated || (sighting.status == Status::kFinal && sighting.rows == *first),
            "{}, but the table has{}", what, show(*restated));
  }
  if (!sighting.read_at) return;
  const WindowRows saved = model.window_as_of(*sighting.view, sighting.end, *sighting.read_at);
  require(is_within(saved, sighting.rows), "{}, but before the read there was{}", what, show(saved));
}

}  // namespace millrace::simulation
