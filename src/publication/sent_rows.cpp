#include "publication/sent_rows.h"

#include <xxhash.h>

#include "base/codec.h"

namespace millrace::publication {
namespace {

// What a hash map takes for an entry, besides its key.
constexpr size_t kBytesPerEntry = 160;

// Empty for a tombstone.
std::string digest_of(std::string_view value) {
  const uint64_t hash = XXH3_64bits(value.data(), value.size());
  return {reinterpret_cast<const char*>(&hash), value.empty() ? 0 : sizeof(hash)};
}

}  // namespace

void PairLog::add(std::string_view first, std::string_view second) {
  if (last_page_.size() >= room_.bytes) {
    if (!spool_) spool_ = std::make_unique<window::Spool>(room_.disk);
    spool_->add(std::exchange(last_page_, {}).share());
  }
  for (const std::string_view text : {first, second}) {
    last_page_.put(static_cast<uint32_t>(text.size()));
    last_page_.append(text);
  }
  ++size_;
}

void PairLog::visit_page(size_t page, const Visit& visit) const {
  for (Reader in(page + 1 < pages() ? spool_->read(page) : last_page_.share()); in.remaining() > 0;) {
    const std::string_view first = in.view(in.get<uint32_t>());
    visit(first, in.view(in.get<uint32_t>()));
  }
}

void PairLog::visit_all(const Visit& visit) const {
  for (size_t page = 0; page < pages(); ++page) visit_page(page, visit);
}

Replacement::Replacement(PairLog before, const Room& room)
    : before_(std::move(before)),
      deferred_(room),
      shares_(1 + (before_.bytes() + before_.size() * kBytesPerEntry) / room.bytes) {
  load_share();
}

bool Replacement::is_in_share(std::string_view key) const {
  return shares_ == 1 || XXH3_64bits(key.data(), key.size()) % shares_ == share_;
}

void Replacement::load_share() {
  before_.visit_all([this](std::string_view key, std::string_view digest) {
    if (!is_in_share(key)) return;
    if (digest.empty()) {
      unmatched_.erase(std::string(key));
    } else {
      unmatched_[std::string(key)] = digest;
    }
  });
}

bool Replacement::match(const TopicMessage& row) {
  const auto old = unmatched_.find(row.key);
  if (old == unmatched_.end()) return true;
  const bool differs = old->second != digest_of(row.value);
  unmatched_.erase(old);
  return differs;
}

Messages Replacement::filter(Messages rows) {
  std::erase_if(rows, [this](const TopicMessage& row) {
    if (is_in_share(row.key)) return !match(row);
    deferred_.add(row.key, row.value);
    return true;
  });
  return rows;
}

std::optional<Messages> Replacement::next() {
  if (share_ == shares_) return std::nullopt;
  Messages messages;
  if (next_page_ < deferred_.pages()) {
    deferred_.visit_page(next_page_++, [&](std::string_view key, std::string_view value) {
      if (!is_in_share(key)) return;
      if (TopicMessage row{std::string(key), std::string(value)}; match(row))
        messages.push_back(std::move(row));
    });
    return messages;
  }
  for (const auto& [key, digest] : std::exchange(unmatched_, {})) messages.push_back({key});
  next_page_ = 0;
  if (++share_ < shares_) load_share();
  return messages;
}

void SentRows::begin_at(Timestamp end) {
  windows_.clear();
  charge_.set(0);
  known_ = {.begin = end};
}

void SentRows::add(Timestamp end, const TopicMessage& message) {
  if (!knows(end)) return;
  const auto [window, is_new] = windows_.try_emplace(end, room_);
  const size_t of_others = charge_.bytes() - (is_new ? 0 : window->second.memory_bytes());
  window->second.add(message.key, digest_of(message.value));
  charge_.set(of_others + window->second.memory_bytes());
}

void SentRows::forget(std::map<Timestamp, PairLog>::iterator window) {
  charge_.set(charge_.bytes() - window->second.memory_bytes());
  windows_.erase(window);
}

void SentRows::recall(Timestamp end, const TopicMessage& message) {
  add(end, message);
  while (charge_.bytes() > room_.bytes && windows_.size() > 1) {
    known_.end = windows_.rbegin()->first;
    forget(std::prev(windows_.end()));
  }
}

void SentRows::note(Timestamp end, const Messages& messages) {
  for (const TopicMessage& message : messages) {
    add(end, message);
    while (charge_.bytes() > room_.bytes) {
      known_.begin = windows_.begin()->first + 1us;
      forget(windows_.begin());
    }
  }
}

PairLog SentRows::take(Timestamp end) {
  auto window = windows_.extract(end);
  if (!window) return PairLog(room_);
  charge_.set(charge_.bytes() - window.mapped().memory_bytes());
  return std::move(window.mapped());
}

void SentRows::drop_repeats(Timestamp end, Messages& messages) const {
  const auto window = windows_.find(end);
  if (window == windows_.end()) return;
  boost::unordered_flat_map<std::string_view, size_t> places;
  for (size_t place = 0; place < messages.size(); ++place) places[messages[place].key] = place;
  std::vector<bool> repeats(messages.size());
  window->second.visit_all([&](std::string_view key, std::string_view digest) {
    if (const auto found = places.find(key); found != places.end())
      repeats[found->second] = digest == digest_of(messages[found->second].value);
  });
  Messages news;
  for (size_t place = 0; place < messages.size(); ++place) {
    if (!repeats[place]) news.push_back(std::move(messages[place]));
  }
  messages = std::move(news);
}

}  // namespace millrace::publication
