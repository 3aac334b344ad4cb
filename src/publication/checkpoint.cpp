#include "publication/checkpoint.h"

namespace millrace::publication {
namespace {

Position position_of(const partition::PublicationMark& mark) {
  const std::string& stored = mark.progress.position;
  return stored.empty() ? Position() : from_stored<Position>(Bytes::copy_of(stored));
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

// It compares what would be stored, since an older layout leaves some fields out.
bool Checkpoint::is_saved() const { return to_stored(position_).view() == mark_.progress.position; }

Task<> Checkpoint::save() {
  ++progress_.number;
  progress_.position = to_stored(position_).view();
  mark_ = co_await partition::note_published(router_, table_, publication_, progress_);
}

}  // namespace millrace::publication
