// The catalog has an offset in a pass before any record of it is written, and no pass ends before the last
// offset that any reader may have written in it. So whatever Kafka's offsets say, a message that is read
// again meets the rule that first made records of it.
//
// An open pass has no end, so that reading and failovers need no catalog. Its reader closes it when the
// subscription changes. If that reader is gone, a successor closes it where the log ends.
#include <algorithm>

#include "kafka/blocking.h"
#include "kafka/reader.h"
#include "server/running.h"

namespace millrace::kafka {
namespace {

// For a reader of another number to close its pass. It has stopped fetching long before.
constexpr Duration kHandOver = 5s;
constexpr size_t kPassesMax = 100;  // Of a partition.

bool is_open(const Passes& passes) { return !passes.empty() && !passes.back().last; }

Passes passes_in(const catalog::SourceDef& source, const std::string& feed) {
  return source.passes.contains(feed) ? source.passes.at(feed) : Passes();
}

void close_last(Passes& passes, int64_t last, const partition::TableDef& table) {
  Pass& pass = passes.back();
  pass.last = last;
  pass.columns = table.schema.size();
  pass.open_column = table.options.column_of_fields();
  if (last < pass.first) passes.pop_back();
}

void give_witness(Pass& pass, const std::optional<Landmark>& message) {
  if (pass.witness || !message) return;
  pass.witness = message->offset;
  pass.fingerprint = message->fingerprint;
}

}  // namespace

Passes Reader::passes_of(const TopicPartition& partition) const {
  return passes_in(*source(), feed_of(partition));
}

bool Reader::may_continue(const Pass& pass) const {
  return pass.rule == rule_number_ && pass.reader.value_or(number_) == number_;
}

void Reader::replace_passes(const TopicPartition& partition, Passes before, Passes after,
                            catalog::NoteReading& note) const {
  if (before == after) return;
  note.passes_before[feed_of(partition)] = std::move(before);
  note.passes[feed_of(partition)] = std::move(after);
}

Task<> Reader::store(catalog::NoteReading note) {
  if (note.passes.empty() && note.first_invalid.empty()) co_return;
  const Result<> stored = co_await catalog_.change(std::move(note));
  if (!stored && stored.error().is(sqlstate::kChangedMeanwhile)) throw Error(kStartAgain, "");
  or_throw(stored);
}

// The group's offset ends a pass only if it was moved with Kafka's tools, to have the rest read afresh.
Task<> Reader::heed_offsets(Bookmarks starts) {
  catalog::NoteReading note{.source = source_};
  Bookmarks moved;
  for (const auto& [partition, start] : starts) {
    if (!is_mine(partition)) continue;
    Passes passes = passes_of(partition);
    if (is_open(passes) && start.is_foreign)
      close_last(passes, start.next_offset - 1, *router_.table(table_));
    for (Pass& pass : passes) {
      if (pass.last || pass.rule != rule_number_) give_witness(pass, start.last_message);
    }
    if (start.is_foreign) {
      moved[partition] = start;
      std::erase_if(passes, [&](const Pass& pass) { return pass.first >= start.next_offset; });
      for (Pass& pass : passes) pass.last = std::min(pass.last.value(), start.next_offset - 1);
    }
    replace_passes(partition, passes_of(partition), std::move(passes), note);
  }
  co_await store(std::move(note));
  for (const auto& [partition, start] : moved) reaches_.erase(partition);
  // They are its own from now on, and so end no later pass.
  co_await blocking(runtime_, [consumer = consumer_, moved] {
    consumer->commit_and_wait(moved);
    return true;
  });
}

// A partition is fetched only once this has given it its passes.
Task<> Reader::take_over() {
  Offsets ends;
  for (auto& [partition, position] : positions_) {
    if (std::exchange(position.is_end_fresh, false) && !position.passes) ends[partition] = position.end;
  }
  if (ends.empty()) co_return;
  co_await drop_passes_of_other_logs(ends);
  for (const TopicPartition& partition : co_await close_abandoned_passes(ends)) {
    const Passes passes = passes_of(partition);
    if (is_open(passes) && !may_continue(passes.back())) continue;  // Another has opened it meanwhile.
    reaches_.try_emplace(partition, Reach{.of_others = ends.at(partition) - 1});
    positions_.at(partition).passes = passes;
  }
}

// One that goes on from a landmark is in the log that was checked when reading began, or its trail will tell.
Task<> Reader::drop_passes_of_other_logs(Offsets ends) {
  std::map<TopicPartition, Passes> before;
  for (const auto& [partition, end] : ends) {
    if (!positions_.at(partition).is_known_log) before[partition] = passes_of(partition);
  }
  std::map<TopicPartition, Passes> after = before;
  for (size_t i = 0; std::ranges::any_of(before, [&](const auto& entry) { return i < entry.second.size(); });
       ++i) {
    Stretches wanted;
    for (const auto& [partition, passes] : before) {
      if (i >= passes.size() || !passes[i].witness) continue;
      if (const int64_t offset = *passes[i].witness; offset < ends.at(partition)) {
        wanted[partition] = {offset, offset};
      } else {
        std::erase(after.at(partition), passes[i]);
      }
    }
    const Duration patience = kPatienceMin * slowness_;
    const std::map<TopicPartition, Digest> found = co_await read_again(wanted, patience);
    for (const auto& [partition, stretch] : wanted) {
      if (!found.contains(partition)) throw no_answer_from(partition, patience);
      const Pass& pass = before.at(partition)[i];
      // Retention or compaction may have taken it.
      if (const std::optional<Landmark>& there = found.at(partition).last;
          there && there->fingerprint != pass.fingerprint)
        std::erase(after.at(partition), pass);
    }
  }
  catalog::NoteReading note{.source = source_};
  for (const auto& [partition, passes] : before) {
    if (passes != after.at(partition)) reaches_.erase(partition);
    replace_passes(partition, passes, after.at(partition), note);
  }
  co_await store(std::move(note));
}

// Returns the partitions in which no other reader's pass is still open.
Task<std::vector<TopicPartition>> Reader::close_abandoned_passes(Offsets ends) {
  catalog::NoteReading note{.source = source_};
  std::vector<TopicPartition> free;
  for (const auto& [partition, end] : ends) {
    if (Passes passes = passes_of(partition);
        is_open(passes) && !(settings_.is_enabled && may_continue(passes.back()))) {
      if (passes.back().reader.value_or(number_) != number_ && runtime_.now() < started_at_ + kHandOver)
        continue;
      close_last(passes, end - 1, *router_.table(table_));
      replace_passes(partition, passes_of(partition), std::move(passes), note);
    }
    free.push_back(partition);
  }
  co_await store(std::move(note));
  co_return free;
}

// All that the reader of a disabled subscription does, so that no pass gets what is produced meanwhile.
Task<> Reader::close_passes_left_open() {
  std::vector<TopicPartition> open = co_await list_partitions();
  std::erase_if(open, [&](const TopicPartition& partition) {
    return !is_mine(partition) || !is_being_read(passes_of(partition));
  });
  while (open.empty()) {  // Until it is cancelled.
    gauge_.reset();
    status_ = {.state = "disabled"};
    co_await catalog_.changes().wait();
  }
  const Ends ends =
      co_await blocking(runtime_, [gauge = gauge_, open] { return gauge->reachable_ends(open); });
  co_await close_abandoned_passes(ends.offsets);
}

// The partition's passes, once they have the messages of `own`.
Passes Reader::passes_with(const TopicPartition& partition, const std::optional<Stretch>& own) {
  Passes passes = passes_of(partition);
  if (passes != positions_.at(partition).passes) throw Error(kStartAgain, "");
  if (!own) return passes;
  Reach& reach = reaches_.at(partition);
  reach.own = std::max(reach.own, own->last);
  if (catalog_.state()->layout < 7) return passes;
  if (passes.empty() || passes.back().rule != rule_number_) {
    if (passes.size() == kPassesMax) passes.erase(passes.begin());
    passes.push_back({.rule = rule_number_, .first = own->first});
  }
  Pass& pass = passes.back();
  pass.reader = number_;
  pass.first = std::min(pass.first, own->first);
  reach.own = std::max(reach.own, std::exchange(pass.last, std::nullopt).value_or(-1));
  return passes;
}

// Returns whether the parcel must wait until that is stored. A later message will do for a witness.
bool Reader::add_to_note(const Parcel& parcel, catalog::NoteReading& note) {
  const std::shared_ptr<const catalog::SourceDef> stored = source();
  const std::string feed = feed_of(parcel.partition);
  const Passes before = passes_in(*stored, feed);
  Passes after = passes_with(parcel.partition, parcel.own);
  const bool needs_pass = parcel.own && after != before;
  for (Pass& pass : after) {
    if (parcel.own) give_witness(pass, parcel.first_message);
  }
  replace_passes(parcel.partition, before, std::move(after), note);
  int64_t least = stored->first_invalid.contains(feed) ? stored->first_invalid.at(feed) : INT64_MAX;
  for (const Decoded& decoded : parcel.decoded) {
    if (!decoded.invalid_offsets.empty() && *decoded.invalid_offsets.begin() < least)
      note.first_invalid[feed] = least = *decoded.invalid_offsets.begin();
  }
  return needs_pass || note.first_invalid.contains(feed);
}

// Stored before any record is written, so that REFRESH PUBLICATION misses no invalid message, and nothing
// saves another a second time. If the catalog is down, it starts again without the partitions that need it.
Task<> Reader::note_reading(const Load& load) {
  if (load.parcels.empty()) co_return;
  // So these messages were in the log before any successor asked where it ends.
  if (!co_await confirm_place_()) throw Error(kStartAgain, "");
  catalog::NoteReading note{.source = source_};
  std::set<TopicPartition> waiting;
  for (const Parcel& parcel : load.parcels) {
    if (add_to_note(parcel, note)) waiting.insert(parcel.partition);
  }
  if (!note.passes.empty()) note.rules[rule_number_] = rule_;
  if (!lacks_catalog_) {
    const std::optional<Error> error = co_await server::failure_of(store(note));
    if (!error) co_return adopt_passes(note);
    if (!error->is(sqlstate::kUnavailable)) throw Error(*error);
    lacks_catalog_ = true;
  }
  if (waiting.empty()) co_return;
  awaiting_catalog_.merge(waiting);
  throw Error(kStartAgain, "");
}

void Reader::adopt_passes(const catalog::NoteReading& stored) {
  if (stored.passes.empty()) return;
  for (auto& [partition, position] : positions_) {
    const std::string feed = feed_of(partition);
    if (!stored.passes.contains(feed)) continue;
    if (position.passes != stored.passes_before.at(feed)) throw Error(kStartAgain, "");
    if (!is_open(*std::exchange(position.passes, stored.passes.at(feed))))
      reaches_.at(partition).of_others = -1;
  }
}

Task<> Reader::keep_trying_catalog() {
  while (true) {
    if (lacks_catalog_ && co_await catalog_.sync()) {
      lacks_catalog_ = false;
      awaiting_catalog_.clear();
    }
    co_await sleep(runtime_, kRetryDelay);
  }
}

// The subscription may have been dropped by now, or made anew.
Task<> Reader::close_own_passes() {
  const std::shared_ptr<const catalog::State> state = catalog_.state();
  auto heir = catalog::find(state->sources, subscription_);
  if (!heir) heir = catalog::find(state->dropped_sources, subscription_);
  if (!heir || heir->table != table_ || !co_await confirm_place_()) co_return;
  catalog::NoteReading note{.source = heir->id};
  for (const auto& [partition, reach] : reaches_) {
    Passes passes = passes_in(*heir, feed_of(partition));
    if (!is_open(passes) || !may_continue(passes.back())) continue;
    close_last(passes, std::max(reach.own, reach.of_others), *catalog::find(state->tables, table_));
    replace_passes(partition, passes_in(*heir, feed_of(partition)), std::move(passes), note);
  }
  co_await store(std::move(note));
}

}  // namespace millrace::kafka
