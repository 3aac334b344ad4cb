#include "cluster_sim/destinations.h"

#include <absl/strings/str_split.h>

#include <ranges>
#include <set>

#include "base/async.h"

namespace millrace::simulation {

class Destinations::Reader final : public publication::TopicReader {
 public:
  Reader(Destinations& kafka, Runtime& runtime) : kafka_(kafka), runtime_(runtime) {}

  Task<Fetched> read(int32_t partition, Offsets offsets) override {
    using Fate = Destinations::Stored::Fate;
    constexpr size_t kMessagesMax = 100;
    co_await sleep(runtime_, 1ms);
    const auto& [log, first] = kafka_.partitions_.at(partition);
    if (offsets.first < first) throw Error(sqlstate::kUnavailable, "the offset is out of range");
    if (log[offsets.first].fate == Fate::kOpen) throw Error(sqlstate::kUnavailable, "a transaction is open");
    Fetched fetched{.next = offsets.first};
    for (; fetched.next < offsets.end && fetched.messages.size() < kMessagesMax; ++fetched.next) {
      const auto& [message, headers, fate] = log[fetched.next];
      if (fate == Fate::kOpen) break;
      if (fate == Fate::kCommitted)
        fetched.messages.push_back({message, headers.at(publication::kOriginHeader)});
    }
    co_return fetched;
  }

 private:
  Destinations& kafka_;
  Runtime& runtime_;
};

class Destinations::Producer final : public publication::Topic {
 public:
  Producer(Destinations& kafka, Runtime& runtime) : kafka_(kafka), runtime_(runtime) {}

  Task<> fence() override {
    co_await kafka_.travel(runtime_);
    kafka_.end_transaction(Stored::Fate::kAborted);
    epoch_ = ++kafka_.epoch_;
    co_await kafka_.travel(runtime_);
  }

  Task<> write(std::vector<publication::MessageRun> runs) override {
    co_await arrive();
    for (const publication::MessageRun& run : runs) {
      for (const publication::TopicMessage& message : run.messages) {
        kafka_.partitions_.at(run.partition.value_or(checksum(message.key) % kafka_.partitions_.size()))
            .log.push_back({message, {run.headers.begin(), run.headers.end()}});
      }
    }
    co_await kafka_.travel(runtime_);
  }

  Task<> commit() override {
    co_await arrive();
    kafka_.end_transaction(Stored::Fate::kCommitted);
    co_await kafka_.travel(runtime_);
  }

  Task<std::optional<publication::CleanupPolicy>> cleanup_policy() override {
    co_await kafka_.travel(runtime_);
    co_return publication::CleanupPolicy{kafka_.is_compacted ? "compact" : "delete", 0s};  // See compact().
  }

  Task<std::vector<publication::TopicReader::Offsets>> offsets() override {
    co_await kafka_.travel(runtime_);
    std::vector<publication::TopicReader::Offsets> all;
    all.reserve(kafka_.partitions_.size());
    for (const auto& [log, first] : kafka_.partitions_) all.push_back({first, std::ssize(log)});
    co_return all;
  }

  Task<std::unique_ptr<publication::TopicReader>> open_reader() override {
    co_return std::make_unique<Reader>(kafka_, runtime_);
  }

 private:
  Task<> arrive() {
    co_await kafka_.travel(runtime_);
    if (epoch_ != kafka_.epoch_) throw Error(sqlstate::kUnavailable, "the producer is fenced");
  }

  Destinations& kafka_;
  Runtime& runtime_;
  uint64_t epoch_ = 0;
};

publication::Connectors Destinations::connectors(Runtime& runtime) {
  return {[](std::string_view connection) { return std::string(connection); },
          [this, &runtime](const publication::TopicAddress&) {
            return std::make_unique<Producer>(*this, runtime);
          },
          [this, &runtime](HttpRequest request) { return post(runtime, std::move(request)); }};
}

Task<> Destinations::travel(Runtime& runtime) {
  co_await sleep(runtime, random_.between(1ms, is_faulty && random_.chance(0.02) ? 3s : 20ms));
  if (is_faulty && random_.chance(0.03)) throw Error(sqlstate::kUnavailable, "the connection is lost");
}

void Destinations::end_transaction(Stored::Fate fate) {
  for (auto& [log, first] : partitions_) {
    if (log.empty() || log.back().fate != Stored::Fate::kOpen) continue;
    for (Stored& stored : log) {
      if (stored.fate != Stored::Fate::kOpen) continue;
      stored.fate = fate;
      if (fate == Stored::Fate::kCommitted) on_commit(stored.message);
    }
    log.push_back({.fate = Stored::Fate::kHidden});
  }
}

// It keeps the last committed message of each key, unless that is a tombstone.
void Destinations::compact() {
  for (auto& [log, first] : partitions_) {
    std::set<std::string_view> later_keys;
    for (auto& [message, headers, fate] : std::views::reverse(log)) {
      if (fate == Stored::Fate::kCommitted &&
          (!later_keys.insert(message.key).second || message.value.empty()))
        fate = Stored::Fate::kHidden;
    }
  }
}

// It deletes some or all of the messages before any open transaction.
void Destinations::cut() {
  for (auto& [log, first] : partitions_) {
    const int64_t end = random_.chance(0.3) ? std::ssize(log) : first + random_.below(log.size() - first + 1);
    for (; first < end && log[first].fate != Stored::Fate::kOpen; ++first) {
      if (log[first].fate == Stored::Fate::kCommitted) on_cut(log[first].message);
    }
  }
}

std::optional<Timestamp> Destinations::in_doubt_through() const {
  const auto& [log, first] = partitions_.front();
  if (first == 0) return std::nullopt;
  const auto left =
      std::ranges::find(log.begin() + first, log.end(), Stored::Fate::kCommitted, &Stored::fate);
  if (left == log.end()) return kEndOfTime;
  const std::vector<std::string> words = absl::StrSplit(left->headers.at(publication::kOriginHeader), ' ');
  return timestamp(std::stoll(words.at(2)));
}

Task<Result<HttpResponse>> Destinations::post(Runtime& runtime, HttpRequest request) {
  try {
    co_await travel(runtime);
    if (is_faulty && random_.chance(0.1)) {
      held_up_.push_back(std::move(request));
      co_return HttpResponse{504};
    }
    on_request(request);
    if (random_.chance(0.3)) std::ranges::for_each(std::exchange(held_up_, {}), on_request);
    co_await travel(runtime);
    co_return HttpResponse{is_faulty && random_.chance(0.3) ? 500 : 200};
  } catch (const Error& error) {
    co_return std::unexpected(error);
  }
}

}  // namespace millrace::simulation
