#include "cli/load_feed.h"

#include <absl/strings/str_replace.h>

#include "column/kernels.h"
#include "feed/cut_links.h"
#include "partition/clock/stand_in.h"

namespace millrace::cli {
namespace {

// Nobody knows what the rest of an input has, so finals name the load even while it has sent only history.
Task<> foretell_live_rows(partition::Router& router, const partition::TableDef& table, std::string feed) {
  const partition::ReportFeed report{table.id, {.feed = std::move(feed), .has_live_rows = true}, true};
  if (!co_await feed::report_directly(router, table.id, 5s, [report] { return auto(report); }))
    throw partition::unreachable(table, std::array{partition::kClock});
}

}  // namespace

LoadFeed::LoadFeed(feed::Client& client, partition::TablePtr table, Options options)
    : client_(client), table_(std::move(table)), options_(std::move(options)), name_(options_.name) {
  // Two loads that shared a feed would move its progress, and close it, under each other.
  if (name_.empty()) name_ = fmt::format("load-{:016x}", router_.runtime().random());
}

Task<> LoadFeed::open() {
  partition::check_feed_name(name_);
  if (options_.resends) co_return;
  co_await patiently([this] { return try_to_open(); });
}

Task<> LoadFeed::try_to_open() {
  // A try that failed may have opened it all the same.
  if (!before_) before_ = co_await partition::known_feeds(router_, table_->id);
  left_open_ = options_.name;
  if (options_.name.empty()) {
    co_await partition::lease_feed(router_, table_->id, name_);
    if (lease_.size() == 0) lease_.spawn(partition::keep_lease(router_, table_->id, name_));
  } else {
    co_await partition::open_feed(router_, table_->id, name_);
  }
  if (!table_->valid_from) co_await foretell_live_rows(router_, *table_, name_);
}

Task<> LoadFeed::begin_input(Batch first_records) {
  // A feed's name outlives an erasure, so it has too few bits to tell the key.
  stand_in_ = fmt::format("{}{:06x}", partition::kStandInPrefix,
                          hash_rows(first_records.slice(0, 1), table_->key).front() >> 40);
  if (before_ && stand_in_ != name_ && before_->is_unclosed(stand_in_))
    co_await patiently([this] { return close(stand_in_); });
}

Task<> LoadFeed::finish() {
  // That a live pipe has ended does not say that its sender is done.
  const bool may_return = !options_.name.empty() && (options_.is_live || options_.keeps_open);
  if (before_ && !may_return) co_await patiently([this] { return close(name_); });
}

Task<> LoadFeed::stop(bool saved_nothing) {
  if (!before_) co_return;
  if (options_.name.empty()) {
    if (!stand_in_.empty()) co_await leave_stand_in();
  } else if (!saved_nothing || options_.keeps_open || before_->is_unclosed(name_) ||
             before_->is_unclosed(stand_in_)) {
    co_return;
  }
  co_await close(name_);
}

Task<> LoadFeed::interrupt() {
  // That is how a live pipe usually ends.
  if (options_.is_live) stand_in_.clear();
  return stop(false);
}

Task<> LoadFeed::leave_stand_in() {
  co_await client_.leave();  // The clock then knows whether this was history, for which nothing waits.
  if (!(co_await partition::known_feeds(router_, table_->id)).is_waited_for(name_)) co_return;
  left_open_ = stand_in_;
  co_await partition::open_feed(router_, table_->id, stand_in_);
}

Task<> LoadFeed::close(std::string feed) {
  co_await partition::close_feed(router_, table_->id, feed);
  if (left_open_ == feed) left_open_.clear();
}

Task<> LoadFeed::patiently(std::function<Task<>()> action) {
  for (;; co_await sleep(router_.runtime(), 100ms)) {
    try {
      co_return co_await action();
    } catch (const Error& error) {
      if (!error.is(sqlstate::kUnavailable)) throw;
    }
  }
}

std::string LoadFeed::how_to_release(const std::string& name) const {
  if (left_open_.empty() || table_->valid_from) return "";
  const auto quoted = [](const std::string& text) { return absl::StrReplaceAll(text, {{"'", "''"}}); };
  return fmt::format(
      "\nThe feed {} stays open and holds the watermark of {}, so finals wait. To finish the load, send it "
      "again "
      "with {}that --name. To give it up, run in SQL: CALL close_feed('{}', '{}')",
      left_open_, name, options_.name.empty() ? "the same first record, or with " : "", quoted(name),
      quoted(left_open_));
}

}  // namespace millrace::cli
