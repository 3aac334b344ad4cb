#include "publication/checkpoint.h"

#include "base/finalized.h"

namespace millrace::publication {
namespace {

Position position_of(const partition::PublicationMark& mark) {
  const std::string& stored = mark.progress.position;
  if (stored.empty()) return {};
  Reader in = stored_reader(Bytes::copy_of(stored));
  auto position = decode<Position>(in);
  if (in.remaining() > 0) position.topic = decode<TopicMark>(in);
  return position;
}

// Layout 7 has no field for the topic's mark, so that follows the position, where 0.5.1 does not look.
std::string stored_form(const Position& position) {
  const bool mark_follows = !has_layout_8() && !position.topic.topic.empty();
  std::string stored(to_stored(position).view());
  if (mark_follows) stored += to_bytes(position.topic).view();
  return stored;
}

}  // namespace

Task<> Checkpoint::claim() {
  mark_ = co_await partition::claim_publication(router_, table_, publication_);
  progress_ = mark_.progress;
  position_ = position_of(mark_);
}

void Checkpoint::release(Timestamp needed_from, uint32_t restated) {
  progress_.needed_from = needed_from;
  progress_.restated = restated;
}

bool Checkpoint::is_saved() const { return stored_form(position_) == mark_.progress.position; }

Task<> Checkpoint::save() {
  ++progress_.number;
  progress_.position = stored_form(position_);
  mark_ = co_await partition::note_published(router_, table_, publication_, progress_);
}

}  // namespace millrace::publication
