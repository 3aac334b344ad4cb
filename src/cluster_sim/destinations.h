// A Kafka topic with transactions, and a webhook, for the simulated nodes to publish to.
#pragma once

#include "publication/destination.h"
#include "sim_runtime/world.h"

namespace millrace::simulation {

class Destinations {
 public:
  explicit Destinations(sim::World& world) : random_(world.random()) {}

  publication::Connectors connectors(Runtime& runtime);

  // These do at once what Kafka does now and then.
  void compact();
  void cut();
  // The latest window that a log's deleted messages may be of, as the first that is left says. Nobody can
  // tell more, nor whether they had been aborted. Nothing if none has been deleted.
  std::optional<Timestamp> in_doubt_through() const;
  void widen() { partitions_.emplace_back(); }

  // While it is set, calls fail before or after they take effect, and requests arrive after later ones.
  bool is_faulty = true;
  bool is_compacted = false;
  std::function<void(const publication::TopicMessage&)> on_commit;
  std::function<void(const publication::TopicMessage&)> on_cut;  // For each committed one that is deleted.
  std::function<void(const HttpRequest&)> on_request;

 private:
  class Producer;
  class Reader;

  struct Stored {
    enum class Fate : uint8_t {
      kOpen,
      kCommitted,
      kAborted,
      kHidden
    };  // A marker is hidden, and so is what compaction has removed.

    publication::TopicMessage message;
    std::map<std::string, std::string> headers;
    Fate fate = Fate::kOpen;
  };

  struct Partition {
    std::vector<Stored> log;
    int64_t first = 0;
  };

  // One way of a call. Throws if it is lost.
  Task<> travel(Runtime& runtime);
  void end_transaction(Stored::Fate fate);
  Task<Result<HttpResponse>> post(Runtime& runtime, HttpRequest request);

  sim::Random& random_;
  std::vector<Partition> partitions_{2};
  uint64_t epoch_ = 0;
  std::vector<HttpRequest> held_up_;
};

}  // namespace millrace::simulation
