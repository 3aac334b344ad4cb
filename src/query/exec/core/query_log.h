// The recent statements of one node's clients, and what they have cost on all nodes.
//
// Work for a statement is counted on the node that does it, and reported apart from its results, once a
// second. So a statement that is cancelled shows its cost too, and a short one sends no message of its own.
#pragma once

#include <deque>
#include <unordered_map>

#include "query/exec/core/query_log_messages.h"
#include "query/exec/core/usage.h"

namespace millrace::query {

// Use it only on the loop.
class QueryLog {
 public:
  struct Entry {
    uint64_t number = 0;
    std::optional<std::string> text;
    Timestamp started_at;
    Duration took{};
    std::string error_code;
    bool hides_rows = false;  // Then the number that it read would tell its user of hidden ones.
    std::shared_ptr<Usage> usage = std::make_shared<Usage>();
    bool is_listed = false;
  };
  using EntryPtr = std::shared_ptr<Entry>;

  static const Schema& columns();
  // All that it keeps of a statement's text.
  static std::string text_of(std::string_view sql);

  explicit QueryLog(Rpc& rpc);

  // Each must later be given to list() or discard().
  EntryPtr begin(std::optional<std::string> text);
  // Once it has ended. It may be listed again, as a portal is whenever it has run.
  void list(const catalog::Author& user, const EntryPtr& entry);
  void discard(const Entry& entry);

  // Where this node counts its work for a statement of any node.
  std::shared_ptr<Usage> usage_of(const StatementId& statement);

 private:
  struct OfUser {
    std::deque<EntryPtr> entries;
    size_t bytes = 0;
  };

  void make_room();
  Batch rows_for(const std::optional<catalog::Author>& asker) const;
  void add(const ReportUsage& report);
  Task<> report();
  Task<> keep_reporting();

  Rpc& rpc_;
  size_t bytes_max_;
  size_t bytes_ = 0;
  uint64_t next_number_;
  std::map<std::pair<std::string, uint64_t>, OfUser> users_;  // By name and incarnation.
  std::unordered_map<uint64_t, std::shared_ptr<Usage>> own_;  // By number.
  std::map<StatementId, std::shared_ptr<Usage>> for_others_;  // What has not been reported.
  bool is_reporting_ = false;
  std::vector<std::shared_ptr<void>> handlers_;
  TaskScope tasks_;
};

}  // namespace millrace::query
