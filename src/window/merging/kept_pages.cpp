#include "window/merging/kept_pages.h"

namespace millrace::window {

// A restatement that leaves a window alone leaves its pages alone too.
KeptPages::Key KeptPages::key_of(const ReadPage& request) {
  Basis basis = request.basis;
  basis.restated = 0;
  return {request.view, request.end, request.is_closed, basis, request.spread};
}

KeptPages::Key KeptPages::key_of(ViewId view, Spread spread, const WindowVersion& window_version) {
  const WindowResult& result = window_version.result;
  return key_of({.view = view,
                 .end = result.window.end,
                 .is_closed = is_closed(result.status),
                 .basis = window_version.basis,
                 .spread = spread});
}

bool KeptPages::keep(ViewId view, Spread spread, const SharedWindowVersion& window_version) {
  if (!window_version->is_paged()) return false;
  Kept& kept = kept_.try_emplace(key_of(view, spread, *window_version), window_version).first->second;
  kept.used_at = context_.runtime.now();
  ++kept.readers;
  return true;
}

void KeptPages::keep_from(const ResultLog& result_log, const ReadPage& request) {
  const auto open = result_log.provisional().find(request.end);
  const SharedWindowVersion found =
      open != result_log.provisional().end() ? open->second : result_log.final_after(request.end - 1us);
  if (found && key_of(request.view, request.spread, *found) == key_of(request))
    keep(request.view, request.spread, found);
}

Bytes KeptPages::read(const ReadPage& request) {
  const auto found = kept_.find(key_of(request));
  if (found == kept_.end() || request.page >= found->second.window_version->pages.size())
    throw Error(kClockMoved, "a large window changed while it was being read");
  Kept& kept = found->second;
  kept.used_at = context_.runtime.now();
  if (request.page + 1 == kept.window_version->pieces[0].pages) --kept.readers;
  return kept.window_version->pages[request.page];
}

// Each read of a window that has changed leaves a copy of its rows. Those must not crowd out the panes.
void KeptPages::trim() {
  const Instant now = context_.runtime.now();
  std::multimap<Instant, Key> passing;
  size_t bytes = 0;
  for (auto next = kept_.begin(); next != kept_.end();) {
    const auto place = next++;
    const auto& [view, end, is_closed, basis, spread] = place->first;
    const Kept& kept = place->second;
    const bool is_replaced = next != kept_.end() && std::get<ViewId>(next->first) == view &&
                             std::get<Timestamp>(next->first) == end;
    if (now - kept.used_at > kKeptFor || (!is_closed && is_replaced && kept.readers <= 0)) {
      kept_.erase(place);
      continue;
    }
    bytes += kept.window_version->memory_bytes();
    if (!is_closed || is_replaced) passing.emplace(kept.used_at, place->first);
  }
  charge_.set(bytes);
  // Readers may also have left half way.
  const ViewMemory& memory = *context_.memory;
  for (; passing.size() > 1 && memory.is_short() && bytes > memory.room_bytes() / 4;
       passing.erase(passing.begin()))
    charge_.set(bytes -= kept_.extract(passing.begin()->second).mapped().window_version->memory_bytes());
}

}  // namespace millrace::window
