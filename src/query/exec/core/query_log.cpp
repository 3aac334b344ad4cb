#include "query/exec/core/query_log.h"

#include "column/builder.h"
#include "expr/expr.h"
#include "query/parse/without_constants.h"

namespace millrace::query {
namespace {

constexpr size_t kTextBytesMax = 4096;
constexpr size_t kBytesPerEntry = 256;  // Beside its text.
constexpr size_t kBytesMax = size_t{8} << 20;
constexpr size_t kShareOfMemory = 256;
constexpr Duration kReportPeriod = 1s;
constexpr Duration kReportPatience = 1s;

size_t bytes_of(const QueryLog::Entry& entry) {
  return kBytesPerEntry + (entry.text ? entry.text->size() : 0);
}

double in_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

}  // namespace

const Schema& QueryLog::columns() {
  using namespace expr;
  static const Schema kColumns{{"user_name", kText},  {"query", kText},         {"started_at", kTimestamp},
                               {"seconds", kDouble},  {"cpu_seconds", kDouble}, {"rows_read", kBigint},
                               {"error_code", kText}, {"node", kText}};
  return kColumns;
}

std::string QueryLog::text_of(std::string_view sql) {
  std::string text = without_constants(sql, kTextBytesMax);
  if (text.capacity() > text.size() + kBytesPerEntry / 8) text.shrink_to_fit();
  return text;
}

// Its numbers begin at random, since reports for the node's last process may still come.
QueryLog::QueryLog(Rpc& rpc)
    : rpc_(rpc),
      bytes_max_(std::min(kBytesMax, rpc.runtime().memory().limit_bytes() / kShareOfMemory)),
      next_number_(rpc.runtime().random()),
      handlers_{rpc.serve<ReportUsage>([this](Caller, ReportUsage report) -> Task<std::monostate> {
                  add(report);
                  co_return {};
                }),
                rpc.serve<FlushUsage>([this](Caller, FlushUsage) -> Task<std::monostate> {
                  co_await report();
                  co_return {};
                }),
                rpc.serve<ListStatements>([this](Caller, ListStatements request) -> Task<Batch> {
                  co_return rows_for(request.asker);
                })} {}

QueryLog::EntryPtr QueryLog::begin(std::optional<std::string> text) {
  EntryPtr entry = std::make_shared<Entry>(next_number_++, std::move(text), rpc_.runtime().wall_time());
  own_.emplace(entry->number, entry->usage);
  return entry;
}

void QueryLog::list(const catalog::Author& user, const EntryPtr& entry) {
  if (std::exchange(entry->is_listed, true)) return;
  own_.try_emplace(entry->number, entry->usage);
  OfUser& own = users_[{user.user, user.incarnation}];
  own.entries.push_back(entry);
  own.bytes += bytes_of(*entry);
  bytes_ += bytes_of(*entry);
  while (bytes_ > bytes_max_) make_room();
}

void QueryLog::discard(const Entry& entry) { own_.erase(entry.number); }

// From the user who has most, so that nobody's flood pushes out the statements of others. It takes many at a
// time, to look through the users seldom.
void QueryLog::make_room() {
  const auto largest = std::ranges::max_element(users_, {}, [](const auto& one) { return one.second.bytes; });
  auto& [entries, bytes] = largest->second;
  for (const size_t kept = bytes - bytes / 64 - 1; bytes > kept; entries.pop_front()) {
    Entry& oldest = *entries.front();
    bytes -= bytes_of(oldest);
    bytes_ -= bytes_of(oldest);
    oldest.is_listed = false;
    discard(oldest);
  }
  if (entries.empty()) users_.erase(largest);
}

Batch QueryLog::rows_for(const std::optional<catalog::Author>& asker) const {
  BatchBuilder rows(types_of(columns()));
  for (const auto& [user, own] : users_) {
    if (asker && user != std::pair(asker->user, asker->incarnation)) continue;
    for (const EntryPtr& entry : own.entries) {
      rows[0].add_string(user.first);
      entry->text ? rows[1].add_string(*entry->text) : rows[1].add_null();
      rows[2].add(micros(entry->started_at));
      rows[3].add(in_seconds(entry->took));
      rows[4].add(in_seconds(Duration(entry->usage->processor_micros)));
      asker && entry->hides_rows ? rows[5].add_null()
                                 : rows[5].add(static_cast<int64_t>(entry->usage->rows_read));
      entry->error_code.empty() ? rows[6].add_null() : rows[6].add_string(entry->error_code);
      rows[7].add_string(rpc_.self());
    }
  }
  return rows.view();
}

std::shared_ptr<Usage> QueryLog::usage_of(const StatementId& statement) {
  if (statement.node.empty()) return std::make_shared<Usage>();
  if (statement.node == rpc_.self()) {
    const auto found = own_.find(statement.number);
    return found != own_.end() ? found->second : std::make_shared<Usage>();
  }
  std::shared_ptr<Usage>& known = for_others_[statement];
  if (!known) known = std::make_shared<Usage>();
  if (!std::exchange(is_reporting_, true)) tasks_.spawn(keep_reporting());
  return known;
}

void QueryLog::add(const ReportUsage& report) {
  for (const auto& [statement, processor_time, rows_read] : report.spent) {
    const auto found = own_.find(statement);
    if (found == own_.end()) continue;
    found->second->processor_micros += processor_time.count();
    found->second->rows_read += rows_read;
  }
}

// A report that does not arrive is not repeated, since its node has probably lost the log too.
Task<> QueryLog::report() {
  std::map<Address, ReportUsage> reports;
  std::erase_if(for_others_, [&](const auto& one) {
    const auto& [statement, usage] = one;
    const bool has_ended = usage.use_count() == 1;
    const ReportUsage::Spent spent{statement.number, Duration(usage->processor_micros.exchange(0)),
                                   usage->rows_read.exchange(0)};
    if (spent.processor_time > 0s || spent.rows_read > 0) reports[statement.node].spent.push_back(spent);
    return has_ended;
  });
  const std::vector<std::pair<Address, ReportUsage>> all(reports.begin(), reports.end());
  co_await for_each_index(rpc_.runtime(), all.size(), all.size(), [&](size_t i) -> Task<> {
    std::ignore = co_await rpc_.call(all[i].first, all[i].second, kReportPatience);
  });
}

Task<> QueryLog::keep_reporting() {
  while (!for_others_.empty()) {
    co_await sleep(rpc_.runtime(), kReportPeriod);
    co_await report();
  }
  is_reporting_ = false;
}

}  // namespace millrace::query
