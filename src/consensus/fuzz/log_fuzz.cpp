// Replays a log of arbitrary records. Their frames have good checksums, or nothing would get past those.
#include <spdlog/spdlog.h>

#include "consensus/log/replay.h"
#include "sim_runtime/memory_disk.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace millrace;
  using namespace millrace::consensus;
  spdlog::set_level(spdlog::level::off);

  const SegmentName name{1, 1};
  sim::MemoryDisk disk;
  disk.make_directory(kLogDirectory);
  const std::shared_ptr<File> file = disk.open(name.path(), OpenMode::kWrite);
  Reader in(Bytes::copy_of({reinterpret_cast<const char*>(data), size}));
  FrameBuilder frame;
  try {
    for (uint64_t sequence = 0; in.remaining() > 0;) {
      sequence += in.get<uint8_t>() % 3;
      frame.start();
      frame.add(decode<Record>(in));
      file->write(file->size(), frame.finish(name.salt, sequence, 1).view());
    }
    replay_log(disk);
  } catch (const Error&) {
    return 0;
  }
  return 0;
}
