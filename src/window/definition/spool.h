// Pages that wait on disk for their readers.
#pragma once

#include "base/spill_space.h"

namespace millrace::window {

// Fill it on one thread; any may then read it. add() and read() block, and throw if the disk fails or is
// full.
class Spool {
 public:
  explicit Spool(std::shared_ptr<SpillSpace> space) : file_(std::move(space)) {}

  size_t pages() const { return edges_.size() - 1; }
  uint64_t bytes() const { return edges_.back(); }

  void add(const Bytes& page) { edges_.push_back(file_.append(page.view()) + page.size()); }
  Bytes read(size_t page) const { return file_.read(edges_[page], edges_[page + 1] - edges_[page]); }

 private:
  SpillFile file_;
  std::vector<uint64_t> edges_ = {0};
};

using SharedSpool = std::shared_ptr<const Spool>;

}  // namespace millrace::window
