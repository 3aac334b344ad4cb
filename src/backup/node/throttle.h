// Keeps a node's backups and restores within its memory, and out of the way of its log.
#pragma once

#include "backup/archive/files.h"
#include "base/semaphore.h"
#include "consensus/copy_pace.h"
#include "consensus/host.h"

namespace millrace::backup {

class Throttle {
 public:
  Throttle(Runtime& runtime, const consensus::Host& groups)
      : runtime_(runtime),
        groups_(groups),
        pieces_(runtime, std::clamp<size_t>(runtime.memory().limit_bytes() / 16 / StoredFile::kPieceBytes, 1,
                                            kPiecesMax)) {}

  // For copying one piece of about that size.
  Task<Semaphore::Permit> acquire(uint64_t bytes) {
    Semaphore::Permit permit = co_await pieces_.acquire();
    co_await sleep(runtime_, pace_.pause_after(bytes, groups_.log_delay(), runtime_.now()));
    co_return permit;
  }

 private:
  static constexpr size_t kPiecesMax = 8;
  static constexpr uint64_t kBytesPerSecondMax = uint64_t{16} << 30;

  Runtime& runtime_;
  const consensus::Host& groups_;
  Semaphore pieces_;
  consensus::CopyPace pace_{kBytesPerSecondMax};
};

}  // namespace millrace::backup
