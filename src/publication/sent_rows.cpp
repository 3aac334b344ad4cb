#include "publication/sent_rows.h"

#include <xxhash.h>

#include "base/codec.h"

namespace millrace::publication {
namespace {

// What a hash map takes for an entry, besides its key.
constexpr size_t kBytesPerEntry = 160;
// Disk is given back a file at a time.
constexpr size_t kFilesMax = 4;
constexpr size_t kRoomsPerFile = 16;
// Paired with the digest of a key that has had a tombstone. Any pair of the key itself is newer.
constexpr std::string_view kHashedTombstone = "-";
// Each step of a division writes a page for every part.
constexpr size_t kPartsMax = 16;

size_t share_of(std::string_view key, size_t shares, uint64_t seed = 0) {
  return shares == 1 ? 0 : XXH3_64bits_withSeed(key.data(), key.size(), seed) % shares;
}

// Empty for a tombstone.
std::string digest_of(std::string_view value) {
  const uint64_t hash = XXH3_64bits(value.data(), value.size());
  return {reinterpret_cast<const char*>(&hash), value.empty() ? 0 : sizeof(hash)};
}

}  // namespace

void PairLog::add(std::string_view first, std::string_view second) {
  const size_t shared = std::ranges::mismatch(first, last_first_).in1 - first.begin();
  last_page_.put(static_cast<uint32_t>(shared));
  for (const std::string_view text : {first.substr(shared), second}) {
    last_page_.put(static_cast<uint32_t>(text.size()));
    last_page_.append(text);
  }
  last_first_ = first;
  ++size_;
  text_bytes_ += first.size() + second.size();
}

void PairLog::spill(const std::shared_ptr<SpillFile>& file) {
  if (last_page_.empty()) return;
  spilled_.push_back({file, file->append(last_page_.view()), last_page_.size()});
  last_page_ = {};
  std::string().swap(last_first_);
}

void PairLog::visit_page(size_t page, const Visit& visit) const {
  Reader in(page < spilled_.size() ? spilled_[page].file->read(spilled_[page].offset, spilled_[page].bytes)
                                   : last_page_.share());
  for (std::string first; in.remaining() > 0;) {
    first.resize(in.get<uint32_t>());
    first += in.view(in.get<uint32_t>());
    visit(first, in.view(in.get<uint32_t>()));
  }
}

void PairLog::visit_all(const Visit& visit) const {
  for (size_t page = 0; page < pages(); ++page) visit_page(page, visit);
}

Replacement::Replacement(PairLog before, const Room& room) : room_(room), step_bytes_(room.bytes) {
  const size_t rooms = 1 + (before.text_bytes() + before.size() * kBytesPerEntry) / room.bytes;
  share_ = {.before = std::move(before), .rooms = rooms};
  if (rooms == 1) begin_share();
}

void Replacement::begin_share() {
  Share& share = share_.value();
  if (share.rooms > 1) {
    const size_t parts = std::min(share.rooms, kPartsMax);
    for (size_t part = 0; part < parts; ++part)
      parts_.push_back({.rooms = (share.rooms + parts - 1) / parts, .depth = share.depth + 1});
    file_ = std::make_shared<SpillFile>(room_.disk);
  }
  std::exchange(share.before, {}).visit_all([this](std::string_view key, std::string_view digest) {
    if (digest == kHashedTombstone) return;
    if (!parts_.empty()) {
      divide(&Share::before, key, digest);
    } else if (digest.empty()) {
      unmatched_.erase(std::string(key));
    } else {
      unmatched_[std::string(key)] = digest;
    }
  });
}

void Replacement::divide(PairLog Share::* log, std::string_view key, std::string_view value) {
  (parts_[share_of(key, parts_.size(), parts_.front().depth)].*log).add(key, value);
  unspilled_bytes_ += key.size() + value.size();
  if (unspilled_bytes_ >= step_bytes_) spill_parts();
}

void Replacement::spill_parts() {
  for (Share& part : parts_) {
    part.before.spill(file_);
    part.rows.spill(file_);
  }
  unspilled_bytes_ = 0;
}

bool Replacement::match(TopicMessage& row) {
  const auto old = unmatched_.find(row.key);
  if (old == unmatched_.end()) return true;
  row.replaces = true;
  const bool differs = old->second != digest_of(row.value);
  unmatched_.erase(old);
  return differs;
}

Messages Replacement::filter(Messages rows) {
  Messages news;
  if (share_.value().rooms == 1) {
    for (TopicMessage& row : rows) {
      if (match(row)) news.push_back(std::move(row));
    }
    return news;
  }
  uint64_t bytes = 0;
  for (const TopicMessage& row : rows) bytes += row.key.size() + row.value.size();
  step_bytes_ = std::max(step_bytes_, bytes);
  if (parts_.empty()) begin_share();
  for (const TopicMessage& row : rows) divide(&Share::rows, row.key, row.value);
  return news;
}

std::optional<Messages> Replacement::next() {
  if (!share_) {
    if (waiting_.empty()) return std::nullopt;
    share_ = std::move(waiting_.back());
    waiting_.pop_back();
    next_page_ = 0;
    begin_share();
  } else if (share_->rooms > 1 && parts_.empty()) {
    begin_share();  // The window has no rows.
  }
  Messages messages;
  for (uint64_t bytes = 0; next_page_ < share_->rows.pages(); ++next_page_) {
    if (bytes >= step_bytes_) return messages;
    share_->rows.visit_page(next_page_, [&](std::string_view key, std::string_view value) {
      bytes += key.size() + value.size();
      if (!parts_.empty()) return divide(&Share::rows, key, value);
      if (TopicMessage row{std::string(key), std::string(value)}; match(row))
        messages.push_back(std::move(row));
    });
  }
  for (const auto& [key, digest] : std::exchange(unmatched_, {})) messages.push_back({key});
  spill_parts();
  std::ranges::move(std::exchange(parts_, {}), std::back_inserter(waiting_));
  file_ = nullptr;
  share_.reset();
  return messages;
}

std::set<Timestamp> SentRows::windows_in(TimeRange ends) const {
  std::set<Timestamp> found;
  for (auto next = windows_.lower_bound(ends.begin); next != windows_.end() && next->first < ends.end; ++next)
    found.insert(next->first);
  return found;
}

void SentRows::add(Timestamp end, std::string_view key, std::string_view digest) {
  if (!knows(end)) return;
  const auto [window, is_new] = windows_.try_emplace(end);
  const size_t of_others = charge_.bytes() - (is_new ? 0 : window->second.memory_bytes());
  window->second.add(key, digest);
  charge_.set(of_others + window->second.memory_bytes());
}

// It first moves all that it can to disk, if it must.
bool SentRows::is_too_large() {
  if (charge_.bytes() > spill_above_) {
    if (files_.empty() || files_.back()->size() >= kRoomsPerFile * room_.bytes)
      files_.push_back(std::make_shared<SpillFile>(room_.disk));
    size_t bytes = 0;
    for (auto& [end, log] : windows_) {
      log.spill(files_.back());
      bytes += log.memory_bytes();
    }
    charge_.set(bytes);
    spill_above_ = std::max(room_.bytes, bytes + room_.bytes / 2);
  }
  std::erase_if(files_, [](const auto& file) { return file.use_count() == 1; });
  return charge_.bytes() > room_.bytes / 2 || files_.size() > kFilesMax;
}

void SentRows::forget_first() {
  known_.begin = windows_.begin()->first + 1us;
  take(windows_.begin()->first);
}

void SentRows::forget_last() {
  known_.end = windows_.rbegin()->first;
  take(known_.end);
}

void SentRows::recall(Timestamp end, const TopicMessage& message) {
  if (message.value.empty() && knows(end)) tombstone_bytes_[end] += message.key.size() + kBytesPerEntry;
  recall(end, message.key, digest_of(message.value));
}

void SentRows::end_recall() {
  std::map<Timestamp, size_t> tombstone_bytes = std::exchange(tombstone_bytes_, {});
  if (tombstone_bytes.empty()) return;
  // All are copied, so that the old files go.
  std::map<Timestamp, PairLog> logs = std::exchange(windows_, {});
  files_.clear();
  charge_.set(0);
  for (; !logs.empty() && knows(logs.begin()->first); logs.erase(logs.begin())) {
    const auto& [end, log] = *logs.begin();
    recall_remaining(end, log, 1 + tombstone_bytes[end] / room_.bytes);
  }
}

void SentRows::recall_remaining(Timestamp end, const PairLog& log, size_t shares) {
  for (size_t share = 0; share < shares; ++share) {
    boost::unordered_flat_map<std::string, size_t> tombstones_ahead;
    log.visit_all([&](std::string_view key, std::string_view digest) {
      if (digest.empty() && share_of(key, shares) == share) ++tombstones_ahead[std::string(key)];
    });
    log.visit_all([&](std::string_view key, std::string_view digest) {
      if (share_of(key, shares) != share) return;
      const auto ahead = tombstones_ahead.find(std::string(key));
      if (ahead == tombstones_ahead.end() || ahead->second == 0) {
        recall(end, key, digest);
      } else if (digest.empty() && --ahead->second == 0) {
        recall(end, digest_of(key), kHashedTombstone);
      }
    });
  }
}

void SentRows::recall(Timestamp end, std::string_view key, std::string_view digest) {
  add(end, key, digest);
  if (charge_.bytes() <= spill_above_) return;
  while (is_too_large() && windows_.size() > 1) {
    forget_last();
  }
}

void SentRows::note(Timestamp end, const Messages& messages) {
  for (const TopicMessage& message : messages) {
    add(end, message.key, digest_of(message.value));
    if (charge_.bytes() <= spill_above_) continue;
    while (is_too_large() && windows_.size() > 1) {
      windows_.begin()->first < end ? forget_first() : forget_last();
    }
  }
}

PairLog SentRows::take(Timestamp end) {
  auto window = windows_.extract(end);
  if (!window) return {};
  charge_.set(charge_.bytes() - window.mapped().memory_bytes());
  return std::move(window.mapped());
}

void SentRows::clear(TimeRange ends) {
  for (const Timestamp end : windows_in(ends)) take(end);
}

void SentRows::drop_repeats(Timestamp end, bool is_partial, Messages& messages) const {
  boost::unordered_flat_map<std::string_view, size_t> places;
  boost::unordered_flat_map<std::string, size_t> tombstones;  // By the digests of their keys.
  for (size_t place = 0; place < messages.size(); ++place) {
    places[messages[place].key] = place;
    messages[place].replaces = is_partial;
    if (messages[place].value.empty()) tombstones[digest_of(messages[place].key)] = place;
  }
  std::vector<std::optional<bool>> repeats(messages.size());
  const auto compare = [&](std::string_view key, std::string_view digest) {
    if (digest == kHashedTombstone) {
      if (const auto found = tombstones.find(std::string(key)); found != tombstones.end())
        repeats[found->second] = repeats[found->second].value_or(true);
    } else if (const auto found = places.find(key); found != places.end()) {
      repeats[found->second] = digest == digest_of(messages[found->second].value);
      messages[found->second].replaces = !digest.empty();
    }
  };
  if (windows_.contains(end)) windows_.at(end).visit_all(compare);
  Messages news;
  for (size_t place = 0; place < messages.size(); ++place) {
    if (!repeats[place].value_or(messages[place].value.empty() && !is_partial))
      news.push_back(std::move(messages[place]));
  }
  messages = std::move(news);
}

}  // namespace millrace::publication
