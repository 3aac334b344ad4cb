// A Kafka topic with transactions, and a webhook, for the simulated nodes to publish to.
#pragma once

#include "publication/destination.h"
#include "sim_runtime/world.h"

namespace millrace::simulation {

class Destinations {
 public:
  explicit Destinations(sim::World& world) : random_(world.random()) {}

  publication::Connectors connectors(Runtime& runtime);

  // While it is set, calls fail before or after they take effect, and requests arrive after later ones.
  bool is_faulty = true;
  std::function<void(const publication::TopicMessage&)> on_commit;
  std::function<void(const HttpRequest&)> on_request;

 private:
  class Producer;
  class Reader;

  struct Stored {
    enum class Fate : uint8_t { kOpen, kCommitted, kAborted };

    publication::TopicMessage message;
    std::map<std::string, std::string> headers;
    Fate fate = Fate::kOpen;
  };

  // One way of a call. Throws if it is lost.
  Task<> travel(Runtime& runtime);
  void end_transaction(Stored::Fate fate);
  Task<Result<HttpResponse>> post(Runtime& runtime, HttpRequest request);

  sim::Random& random_;
  std::array<std::vector<Stored>, 2> partitions_;
  uint64_t epoch_ = 0;
  std::vector<HttpRequest> held_up_;
};

}  // namespace millrace::simulation
