#include "catalog/replication/parcels.h"

namespace millrace::catalog {
namespace {

// For one piece, and between two.
constexpr Duration kPatience = 5s;

}  // namespace

Parcels::Parcels(Rpc& rpc)
    : rpc_(rpc),
      serving_(rpc.serve<FetchPiece>([this](Caller, FetchPiece request) { return answer(request); })) {}

Parcel Parcels::offer(Name name, const std::function<Bytes()>& make) {
  if (!offers_.contains(name)) offers_.emplace(name, Offer{rpc_.runtime().random(), make()});
  renew(name);
  return {offers_.at(name).id, offers_.at(name).bytes.size()};
}

void Parcels::renew(Name name) {
  offers_.at(name).expiry = rpc_.runtime().after(kPatience, [this, name] { offers_.erase(auto(name)); });
}

Task<Bytes> Parcels::answer(FetchPiece request) {
  for (const auto& [name, offer] : offers_) {
    if (offer.id != request.parcel || request.offset >= offer.bytes.size()) continue;
    renew(name);
    co_return offer.bytes.slice(request.offset,
                                std::min(request.bytes_max, offer.bytes.size() - request.offset));
  }
  throw Error(sqlstate::kUnavailable, "node {} no longer has that part of the catalog", rpc_.self());
}

Task<Result<Bytes>> Parcels::fetch(Address from, Parcel parcel, std::function<bool()> is_wanted) {
  Buffer whole;
  for (PieceSize size; whole.size() < parcel.bytes;) {
    if (!is_wanted()) co_return fail(sqlstate::kUnavailable, "the catalog has moved on");
    const Instant asked_at = rpc_.runtime().now();
    const Result<Bytes> piece =
        co_await rpc_.call(from, FetchPiece{parcel.id, whole.size(), size.bytes()}, kPatience);
    if (!piece) co_return piece;
    size.note_time(rpc_.runtime().now() - asked_at);
    whole.reserve(parcel.bytes);
    whole.append(piece->view());
  }
  co_return whole.share();
}

}  // namespace millrace::catalog
