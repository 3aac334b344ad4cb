#include "format/readers/spool.h"

namespace millrace::format {

void Spool::push(std::string_view bytes) {
  if (!make_file_ || kept_bytes_ + bytes.size() <= kKeptBytesMax) {
    kept_bytes_ += bytes.size();
    pieces_.push_back({Bytes::copy_of(bytes)});
    return;
  }
  if (!file_) file_ = make_file_();
  pieces_.push_back({{}, file_->append(bytes), bytes.size()});
}

Bytes Spool::pop() {
  const Piece piece = std::move(pieces_.front());
  pieces_.pop_front();
  kept_bytes_ -= piece.kept.size();
  Bytes bytes = piece.size == 0 ? piece.kept : file_->read(piece.offset, piece.size);
  if (pieces_.empty()) file_.reset();
  return bytes;
}

}  // namespace millrace::format
