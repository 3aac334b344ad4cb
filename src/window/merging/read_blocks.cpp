#include "window/merging/read_blocks.h"

namespace millrace::window {
namespace {

constexpr Duration kKeptFor = 2s;

}  // namespace

std::shared_ptr<BlockMemo> ReadBlocks::memo_for(const SharedPanes& panes) {
  if (context_.memory->is_short()) return nullptr;
  if (!kept_) {
    kept_ = std::make_shared<Kept>(context_.memory->limit_bytes / 16);
    forgetting_ = context_.runtime.after(kKeptFor, [this] {
      kept_ = nullptr;
      charge_.set(0);
    });
    return nullptr;
  }
  kept_->panes.insert(panes);
  charge_.set(kept_->memo.memory_bytes());
  return {kept_, &kept_->memo};
}

}  // namespace millrace::window
