#include "cluster_sim/results.h"

#include <fmt/ranges.h>

namespace millrace::simulation {
namespace {

std::string show(const WindowRows& rows) {
  std::string text;
  for (const auto& [group, totals] : rows)
    text += fmt::format(" {}:{}/{}/{}", group, totals.count, totals.total, totals.top);
  return text.empty() ? " nothing" : text;
}

std::string show(const Bounds& bounds) {
  return fmt::format("{}/{}/{} and perhaps some of [{}]", bounds.required.count, bounds.required.total,
                     bounds.required.top, fmt::join(bounds.optional, " "));
}

}  // namespace

void add_row(WindowRows& rows, const Batch& batch, size_t row) {
  const int32_t group = batch.columns[2].as<int32_t>()[row];
  const Totals totals{batch.columns[3].as<int64_t>()[row], batch.columns[4].as<int64_t>()[row],
                      batch.columns[5].as<int32_t>()[row]};
  require(rows.emplace(group, totals).second, "a window has group {} twice", group);
}

void judge(const Model& model, const Sighting& sighting) {
  const ViewSpec& view = *sighting.view;
  auto groups =
      model.bounds(view, sighting.end, is_closed(sighting.status), sighting.read_at, sighting.seen_at);
  if (!groups) return;
  for (const int32_t group : std::views::keys(sighting.rows)) groups->try_emplace(group);
  for (const auto& [group, bounds] : *groups) {
    const auto row = sighting.rows.find(group);
    if (row == sighting.rows.end() ? bounds.required.count < view.count_min
                                   : row->second.count >= view.count_min && bounds.admits(row->second))
      continue;
    require(false, "the {} window of {} ending at {}, {} at {} ms, has{}, but group {} must count {}",
            name_of(sighting.status), view.name, simulation::show(sighting.end),
            sighting.read_at ? "read" : "published", sighting.seen_at / 1ms, show(sighting.rows), group,
            show(bounds));
  }
}

}  // namespace millrace::simulation
