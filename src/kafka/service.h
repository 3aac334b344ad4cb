// Kafka subscriptions on one node. It uses real threads and sockets, so the simulation leaves it out.
#pragma once

#include <list>

#include "catalog/service.h"
#include "consensus/host.h"
#include "kafka/protocol.h"
#include "kafka/reader.h"
#include "query/service.h"
#include "query/source_messages.h"

namespace millrace::kafka {

// A subscription's reader n runs wherever partition n of its table has its leader. So readers spread, fail
// over and drain as partitions do, and a node that is cut off stops reading.
class Service {
 public:
  // Has `queries` check the options of CREATE SUBSCRIPTION, and show millrace.subscriptions. Without a
  // vault, passwords are stored as they are.
  Service(catalog::Service& catalog, consensus::Host& groups, feed::Client& feeds, query::Service& queries,
          std::optional<Vault> vault);

  // Publications count against the same limits.
  std::shared_ptr<Handles> handles() const { return surroundings_.handles; }

 private:
  struct Subscription {
    std::shared_ptr<const catalog::SourceDef> source;
    Settings settings;
    Rule rule;
    std::map<uint32_t, Reader> readers;         // Those on this node.
    std::map<uint32_t, consensus::Term> terms;  // In which they were started.
    std::optional<Instant> resumes_at;          // If it is paused.
  };

  Task<> keep_placing();
  void follow(const catalog::State& state);
  void finish_readers(Subscription subscription);
  consensus::GroupId group_of(partition::TableId table, uint32_t reader) const;
  void divide_memory();
  void place_readers(Subscription& subscription);
  void resume_if_abandoned(Subscription& subscription);
  bool is_first(const catalog::SourceDef& source, uint32_t reader, consensus::Term term);
  Task<query::ListReaderTerms::Reply> list_terms(query::ListReaderTerms request) const;
  Task<> keep_closing_feeds(std::shared_ptr<const catalog::SourceDef> dropped);
  Task<> close_feeds(std::shared_ptr<const catalog::SourceDef> dropped);
  Task<AskReader::Reply> answer(AskReader request) const;
  Task<ListSettingAside::Reply> list_setting_aside() const;

  catalog::Service& catalog_;
  consensus::Host& groups_;
  feed::Client& feeds_;
  Runtime& runtime_;
  std::optional<Vault> vault_;
  Surroundings surroundings_;
  std::map<uint32_t, Subscription> subscriptions_;
  std::list<Subscription> finishing_;  // Altered or dropped. Readers of the same name wait for them.
  // By subscription and reader: the number of the last reading for which one has run here.
  std::map<std::pair<uint32_t, uint32_t>, uint64_t> begun_;
  std::vector<std::shared_ptr<void>> serving_;
  TaskScope tasks_;
};

}  // namespace millrace::kafka
