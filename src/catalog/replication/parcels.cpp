#include "catalog/replication/parcels.h"

namespace millrace::catalog {
namespace {

// For one piece, and between two.
constexpr Duration kPatience = 5s;
constexpr size_t kShareOfMemory = 16;

}  // namespace

Parcels::Parcels(Rpc& rpc)
    : rpc_(rpc),
      serving_(rpc.serve<FetchPiece>([this](Caller, FetchPiece request) { return answer(request); })) {}

Parcel Parcels::offer(Kind kind, Name name, const std::function<Bytes()>& make) {
  make_room();
  if (!offers_.contains(name)) offers_.emplace(name, Offer{rpc_.runtime().random(), make()});
  offers_.at(name).may_go = kind == Kind::kUpdate;
  renew(name);
  return {offers_.at(name).id, offers_.at(name).bytes.size()};
}

// Otherwise a node would hold all the changes of the last seconds, twice over. One that is being fetched is
// asked for again and again, and so stays among the newest, however large it is.
void Parcels::make_room() {
  std::multimap<Instant, Name, std::greater<>> newest_first;
  for (const auto& [name, offer] : offers_) newest_first.emplace(offer.asked_at, name);
  size_t newer_bytes = 0;
  for (const auto& [asked_at, name] : newest_first) {
    const bool is_beyond = newer_bytes > rpc_.runtime().memory().limit_bytes() / kShareOfMemory;
    newer_bytes += offers_.at(name).bytes.size();
    if (is_beyond && offers_.at(name).may_go) offers_.erase(name);
  }
}

void Parcels::renew(Name name) {
  offers_.at(name).asked_at = rpc_.runtime().now();
  offers_.at(name).expiry = rpc_.runtime().after(kPatience, [this, name] { offers_.erase(auto(name)); });
}

Task<Bytes> Parcels::answer(FetchPiece request) {
  for (auto& [name, offer] : offers_) {
    if (offer.id != request.parcel || request.offset >= offer.bytes.size()) continue;
    renew(name);
    offer.may_go |= request.bytes_max >= offer.bytes.size() - request.offset;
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
