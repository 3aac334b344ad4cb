#include "window/subscribe/empty_finals.h"

#include "window/definition/cursor.h"

namespace millrace::window {
namespace {

std::set<uint32_t> relations_of(const catalog::Restrictions& restrictions) {
  std::set<uint32_t> relations;
  for (const catalog::Restriction& one : restrictions.each) relations.insert(one.relation);
  return relations;
}

}  // namespace

EmptyFinals::EmptyFinals(const SubscribeRequest& request, const std::set<uint32_t>& views) {
  for (const uint32_t view : views) places_[view].through = request.from;
  for (const std::string& text : request.after) {
    const Cursor cursor = Cursor::parse(text);
    if (views.contains(cursor.view)) places_[cursor.view].through = cursor.through;
  }
}

EmptyFinals::EmptyFinals(const SubscribeRequest& request, const catalog::Restrictions& restrictions)
    : EmptyFinals(request, relations_of(restrictions)) {}

void EmptyFinals::drop_from(std::vector<EventPtr>& events) {
  if (places_.empty()) return;
  for (EventPtr& event : std::exchange(events, {})) {
    if (!is_left_out(*event)) events.push_back(std::move(event));
  }
}

// A window's first message takes nothing back.
bool EmptyFinals::is_left_out(const Event& event) {
  const auto found = places_.find(event.view->id);
  if (found == places_.end()) return false;
  const Place before = found->second;
  if (!event.cursor.empty()) found->second.through = Cursor::parse(event.cursor).through;
  if (event.type != Event::Type::kWindow) return false;
  found->second.is_within_window = event.more;
  if (!event.whole || event.error || event.rows.rows > 0 || before.is_within_window) return false;
  return event.revision == 1 &&
         (event.status == Status::kFinal || (before.through && event.window.end > *before.through));
}

}  // namespace millrace::window
