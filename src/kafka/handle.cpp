#include "kafka/handle.h"

#include <librdkafka/rdkafka.h>
#include <simdjson.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <syslog.h>

#include <array>

#include "base/handle.h"
#include "kafka/owned.h"
#include "runtime/descriptor.h"

namespace millrace::kafka {
namespace {

// librdkafka decompresses a whole answer at once, whatever its queue holds.
constexpr size_t kExpansion = 32;
constexpr size_t kFetchBytesMin = 4 << 10;
constexpr const char* kServers = "bootstrap.servers";

using Config = Owned<rd_kafka_conf_t, rd_kafka_conf_destroy>;
using ErrorText = std::array<char, 512>;

void set(const Config& config, const Properties& properties) {
  for (const auto& [name, value] : properties) {
    ErrorText error{};
    if (rd_kafka_conf_set(config.get(), name.c_str(), value.c_str(), error.data(), error.size()) !=
        RD_KAFKA_CONF_OK) {
      throw Error(sqlstate::kInvalidParameter, "CONNECTION has a value that {} cannot take", name);
    }
  }
}

// Before 2.8.0, librdkafka takes a whole chain of certificates only from a file. That must last until the
// consumer is made.
std::unique_ptr<Descriptor> move_certificates_to_file(Properties& properties) {
  const auto chain = properties.extract("ssl.certificate.pem");
  if (!chain) return nullptr;
  auto file = std::make_unique<Descriptor>(::memfd_create("certificates", MFD_CLOEXEC));
  if (::write(file->number(), chain.mapped().data(), chain.mapped().size()) != std::ssize(chain.mapped()))
    throw_io_error("keep", "ssl.certificate.pem");
  properties["ssl.certificate.location"] = fmt::format("/proc/self/fd/{}", file->number());
  return file;
}

// Before 2.6.1, librdkafka ends a SCRAM login with its nonce written twice, which Kafka 4 refuses.
bool has_flawed_scram(const Properties& properties) {
  constexpr int kMendedIn = 0x02060100;
  return rd_kafka_version() < kMendedIn && std::ranges::any_of(
                                               properties,
                                               [](const auto& property) {
                                                 return property.first.starts_with("sasl.mechanism") &&
                                                        property.second.starts_with("SCRAM");
                                               });
}

Properties tuned(Properties properties, const Tuning& tuning) {
  properties.insert(
      {{"client.id", "millrace"}, {"reconnect.backoff.max.ms", "2000"}, {"socket.keepalive.enable", "true"}});
  if (tuning.purpose == Purpose::kWriting) {
    // A window is written in one transaction, however large. Keys go where Java's producers would put them.
    properties.insert(
        {{"transaction.timeout.ms", "300000"}, {"partitioner", "murmur2"}, {"socket.nagle.disable", "true"}});
    return properties;
  }
  properties.insert(
      {{"enable.auto.commit", "false"},
       {"enable.auto.offset.store", "false"},
       {"enable.partition.eof", "true"},
       {"check.crcs", "true"},
       {"fetch.wait.max.ms", std::to_string(tuning.fetch_wait / 1ms)},
       {"queued.min.messages", std::to_string(tuning.queued_messages())},
       {"queued.max.messages.kbytes", std::to_string(tuning.queued_value_bytes() >> 10)},
       {"fetch.max.bytes", std::to_string(std::max(tuning.queue_bytes / kExpansion, kFetchBytesMin))}});
  // It refuses a fetch that is smaller than this. A broker sends a larger batch all the same.
  properties["message.max.bytes"] = properties.at("fetch.max.bytes");
  // Whatever the subscription says, this is asked only when an offset is out of range, which must be told.
  properties[catalog::SourceDef::kOffsetReset] = "error";
  if (tuning.purpose != Purpose::kReading) properties.erase(catalog::SourceDef::kGroup);
  if (tuning.tells_fetch_offsets) properties["statistics.interval.ms"] = "1000";
  if (tuning.purpose == Purpose::kLooking) properties["max.partition.fetch.bytes"] = "262144";
  if (tuning.purpose == Purpose::kGauging) {
    properties["isolation.level"] = "read_uncommitted";
    // librdkafka puts general questions to the broker that it last asked anything, until it gives that up.
    properties["socket.timeout.ms"] = "3000";
    properties.erase("fetch.wait.max.ms");
  }
  return properties;
}

}  // namespace

void Handle::check(const Properties& properties) { set(Config(rd_kafka_conf_new()), properties); }

Handle::Handle(Properties properties) : has_flawed_scram_(has_flawed_scram(properties)) {
  const std::unique_ptr<Descriptor> certificates = move_certificates_to_file(properties);
  Config config(rd_kafka_conf_new());
  set(config, properties);
  rd_kafka_conf_set_opaque(config.get(), this);
  rd_kafka_conf_set_log_cb(
      config.get(), [](const rd_kafka_t* client, int level, const char* /*facility*/, const char* text) {
        if (level <= LOG_WARNING) static_cast<Handle*>(rd_kafka_opaque(client))->complain(text);
      });
  rd_kafka_conf_set_error_cb(config.get(),
                             [](rd_kafka_t* /*client*/, int code, const char* text, void* self) {
                               // That all brokers are down comes after the cause, and would hide it.
                               if (code != RD_KAFKA_RESP_ERR__ALL_BROKERS_DOWN)
                                 static_cast<Handle*>(self)->complain(text);
                             });
  if (properties.contains(kTransactionalId)) {
    rd_kafka_conf_set_dr_msg_cb(
        config.get(), [](rd_kafka_t* /*client*/, const rd_kafka_message_t* message, void* self) {
          int none = 0;
          static_cast<Handle*>(self)->write_error_.compare_exchange_strong(none, message->err);
        });
  }
  rd_kafka_conf_set_stats_cb(config.get(), [](rd_kafka_t* /*client*/, char* json, size_t size, void* self) {
    const std::scoped_lock lock(static_cast<Handle*>(self)->mutex_);
    static_cast<Handle*>(self)->statistics_.assign(json, size);
    return 0;
  });

  ErrorText error{};
  client_ = rd_kafka_new(properties.contains(kTransactionalId) ? RD_KAFKA_PRODUCER : RD_KAFKA_CONSUMER,
                         config.get(), error.data(), error.size());
  if (client_ == nullptr) throw Error(sqlstate::kInvalidParameter, "{}", error.data());
  std::ignore = config.release();  // The client has taken it.
}

Handle::~Handle() { rd_kafka_destroy(client_); }

void Handle::claim(const std::set<TopicPartition>& partitions) {
  std::unique_lock lock(mutex_);
  released_.wait(lock, [&] {
    return std::ranges::none_of(partitions,
                                [&](const TopicPartition& each) { return claimed_.contains(each); });
  });
  claimed_.insert(partitions.begin(), partitions.end());
}

void Handle::release(const TopicPartition& partition) {
  const std::scoped_lock lock(mutex_);
  claimed_.erase(partition);
  released_.notify_all();
}

Offsets Handle::fetch_offsets() {
  rd_kafka_poll(client_, 0);
  const std::scoped_lock lock(mutex_);
  Offsets offsets;
  simdjson::dom::parser parser;
  simdjson::dom::object topics;
  if (parser.parse(statistics_)["topics"].get(topics) != simdjson::SUCCESS) return offsets;
  for (const auto [topic, of_topic] : topics) {
    for (const auto [name, partition] : of_topic["partitions"].get_object().value()) {
      offsets[{std::string(topic), static_cast<int32_t>(partition["partition"].get_int64().value())}] =
          partition["next_offset"].get_int64().value();
    }
  }
  return offsets;
}

void Handle::complain(std::string_view complaint) {
  spdlog::debug("librdkafka: {}", complaint);
  const std::scoped_lock lock(mutex_);
  complaint_ = complaint;
  if (has_flawed_scram_ && complaint.contains("SASL authentication error")) {
    complaint_ += fmt::format(
        "; if the password is right, the cause is librdkafka {}, since SCRAM with Kafka 4 needs 2.6.1 or "
        "later: "
        "use PLAIN over TLS, or a client certificate",
        rd_kafka_version_str());
  }
  ++complaints_;
}

std::string Handle::complaint_after(uint64_t& heard) {
  rd_kafka_poll(client_, 0);
  const std::scoped_lock lock(mutex_);
  return std::exchange(heard, complaints_) < complaints_ ? complaint_ : "";
}

std::shared_ptr<Handle> Handles::open(Properties connection, const Tuning& tuning) {
  const std::string servers = connection.at(kServers);
  const Properties properties = tuned(std::move(connection), tuning);
  const std::scoped_lock opening(opening_);
  std::erase_if(open_, [](const auto& entry) { return entry.second.expired(); });
  if (std::shared_ptr<Handle> shared = open_[properties].lock()) return shared;

  {
    const std::scoped_lock counting(counting_);
    check_room(clusters_[servers].threads_per_handle(servers));
    ++clusters_[servers].handles;
  }
  // A pair's second is destroyed first, so it counts until it has closed.
  const auto counted = std::make_shared<std::pair<std::shared_ptr<void>, Handle>>(
      on_release([self = shared_from_this(), servers] {
        const std::scoped_lock counting(self->counting_);
        --self->clusters_[servers].handles;
      }),
      properties);
  const std::shared_ptr<Handle> handle(counted, &counted->second);
  if (tuning.purpose != Purpose::kWriting) open_[properties] = handle;
  return handle;
}

void Handles::note_brokers(const Properties& connection, size_t brokers) {
  const std::scoped_lock counting(counting_);
  clusters_[connection.at(kServers)].brokers = brokers;
  check_room(0);
}

size_t Handles::threads() const {
  const std::scoped_lock counting(counting_);
  return count_threads();
}

// It also has one for each bootstrap server, for the group's coordinator, and two of its own.
size_t Handles::Cluster::threads_per_handle(std::string_view servers) const {
  return brokers + std::ranges::count_if(servers, [](char c) { return c == ',' || c == ' '; }) + 4;
}

size_t Handles::count_threads() const {
  size_t threads = 0;
  for (const auto& [servers, cluster] : clusters_)
    threads += cluster.handles * cluster.threads_per_handle(servers);
  return threads;
}

void Handles::check_room(size_t more_threads) const {
  if (count_threads() + more_threads <= threads_max_) return;
  throw Error(kTooManyClients,
              "this node's Kafka clients would need over {} threads and {} open files; drop a subscription "
              "or publication, "
              "add nodes, or raise the hard limit on open files",
              threads_max_, threads_max_ * kDescriptorsPerThread);
}

}  // namespace millrace::kafka
