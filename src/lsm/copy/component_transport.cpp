#include "lsm/copy/component_transport.h"

#include "base/handle.h"
#include "lsm/copy/messages.h"
#include "lsm/copy/mirror.h"

namespace millrace::lsm {
namespace {

constexpr size_t kFetchesMax = 3;
constexpr uint32_t kPieceBytesMin = 1 << 20;
constexpr uint32_t kPieceBytesMax = 4 << 20;

}  // namespace

ComponentTransport::ComponentTransport(Rpc& rpc) : rpc_(rpc), fetch_ended_(rpc.runtime()) {
  handlers_.push_back(
      rpc.serve<ReadManifest>([this](Caller caller, ReadManifest request) -> Task<ReadManifest::Reply> {
        co_return mirror_of(request.directory).offer_manifest(caller.address, request);
      }));
  handlers_.push_back(
      rpc.serve<ReadComponent>([this](Caller /*caller*/, ReadComponent request) -> Task<Bytes> {
        const ComponentPtr component = mirror_of(request.directory).offer(request.identity);
        const size_t size = std::min(request.size, kPieceBytesMax);
        if (const auto fresh = fresh_bytes(*component))
          co_return fresh->slice(std::min(request.offset, fresh->size()), size);
        co_return co_await offload(rpc_.runtime(), Priority::kFlush,
                                   [file = export_file(component), offset = request.offset, size] {
                                     return file->read(offset, size);
                                   });
      }));
  handlers_.push_back(
      rpc.serve<CheckComponent>([this](Caller /*caller*/, CheckComponent request) -> Task<bool> {
        const ComponentPtr component = mirror_of(request.directory).offer(request.identity);
        co_return co_await checksum_of(rpc_.runtime(), export_file(component)) == component->info.checksum;
      }));
  handlers_.push_back(
      rpc.listen<ManifestChanged>([this](const Address& /*from*/, const ManifestChanged& notice) {
        if (const auto found = mirrors_.find(notice.directory); found != mirrors_.end())
          found->second->wake();
      }));
}

std::shared_ptr<void> ComponentTransport::enrol(const std::string& directory, Mirror& mirror) {
  mirrors_[directory] = &mirror;
  return on_release([this, directory, &mirror] {
    if (const auto found = mirrors_.find(directory); found != mirrors_.end() && found->second == &mirror)
      mirrors_.erase(found);
  });
}

Mirror& ComponentTransport::mirror_of(const std::string& directory) const {
  const auto found = mirrors_.find(directory);
  if (found == mirrors_.end()) throw Error(sqlstate::kUnavailable, "{} is not here", directory);
  return *found->second;
}

// Each piece costs a call, a worker's turn and a write, whatever its size.
uint32_t ComponentTransport::piece_bytes() const {
  return std::clamp<size_t>(std::bit_floor(rpc_.runtime().memory().limit_bytes() / 256), kPieceBytesMin,
                            kPieceBytesMax);
}

Task<std::shared_ptr<void>> ComponentTransport::take_fetch_turn() {
  while (fetches_running_ == kFetchesMax) co_await fetch_ended_.wait();
  ++fetches_running_;
  co_return on_release([this] {
    --fetches_running_;
    fetch_ended_.notify();
  });
}

}  // namespace millrace::lsm
