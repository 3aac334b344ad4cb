#include "window/subscribe/sent_windows.h"

namespace millrace::window {

bool SentWindow::has_baseline() const {
  const auto is_kept = [](const Baselines::Baseline& one) { return one && *one; };
  return is_kept(baseline) && std::ranges::all_of(patches, [&](const auto& patch) {
           return is_kept(patch.first) && is_kept(patch.second);
         });
}

void SentWindows::begin(Timestamp through, size_t count_max) {
  while (!windows_.empty()) forget_oldest();
  complete_after_ = through;
  count_max_ = count_max;
}

SentWindow SentWindows::find(Timestamp end) const {
  const auto found = std::ranges::lower_bound(windows_, end, {}, &SentWindow::end);
  if (found != windows_.end() && found->end == end) return *found;
  if (end <= doubted_through_) return {end, forgotten_revision_, SentWindow::State::kInDoubt};
  if (end <= complete_after_) return {end, forgotten_revision_, SentWindow::State::kEarlier};
  return {.end = end, .digest = 0};
}

void SentWindows::doubt(TimeRange ends) {
  doubted_through_ = std::max(doubted_through_, ends.end - 1us);
  for (auto next = std::ranges::lower_bound(windows_, ends.begin, {}, &SentWindow::end);
       next != windows_.end() && next->end < ends.end; ++next)
    *next = {next->end, next->revision, SentWindow::State::kInDoubt};
}

void SentWindows::note(SentWindow window) {
  const auto place = std::ranges::lower_bound(windows_, window.end, {}, &SentWindow::end);
  if (place != windows_.end() && place->end == window.end) {
    *place = std::move(window);
  } else {
    windows_.insert(place, std::move(window));
  }
  if (windows_.size() > count_max_) forget_oldest();
  charge_.set(windows_.size() * sizeof(SentWindow));
}

void SentWindows::forget_oldest() {
  complete_after_ = std::max(complete_after_, windows_.front().end);
  forgotten_revision_ = std::max(forgotten_revision_, windows_.front().revision);
  windows_.pop_front();
}

}  // namespace millrace::window
