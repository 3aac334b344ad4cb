// A pass is the offsets of a partition that one rule has read, so that a message which is read again meets
// the rule that first made records of it, whatever Kafka's offsets say.
//
// The statement that enables a subscription opens the next pass of every partition at once, by beginning a
// reading. So readers need no catalog to write, and store a partition's own pass when they can. A pass is
// closed only at an offset up to which every message has its outcome, and beyond which nobody has written. A
// reader with a predecessor knows only that this has not passed the log's end, so it first reads up to there.
#include <algorithm>

#include "kafka/blocking.h"
#include "kafka/reader.h"
#include "server/running.h"

namespace millrace::kafka {
namespace {

constexpr size_t kPassesMax = 100;  // Of a partition.

// Where a reading begins.
int64_t end_of_closed(const Passes& passes) {
  int64_t end = 0;
  for (const Pass& pass : passes) end = std::max(end, pass.last.value_or(-1) + 1);
  return end;
}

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

void Reader::replace_passes(const TopicPartition& partition, Passes before, Passes after,
                            catalog::NoteReading& note) const {
  if (before == after) return;
  note.passes_before[feed_of(partition)] = std::move(before);
  note.passes[feed_of(partition)] = std::move(after);
}

Task<> Reader::store(catalog::NoteReading note) {
  if (note.passes.empty() && note.first_invalid.empty() && note.finished.empty()) co_return;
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
  for (const auto& [partition, start] : moved) reaches_[partition] = {};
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
  if (!ends.empty()) {
    co_await drop_passes_of_other_logs(ends);
    co_await settle_passes(ends);
  }
  for (const auto& [partition, end] : ends) {
    Position& position = positions_.at(partition);
    const Passes passes = passes_of(partition);
    if (is_open(passes) && passes.back().rule != rule_number_) continue;
    const auto [entry, is_new] = reaches_.try_emplace(partition);
    Reach& reach = entry->second;
    if ((is_new && !is_first_) || (is_open(passes) && reach.end() == 0)) reach.others_end = end;
    reach.saved_end = std::max(reach.saved_end, position.trail.next_offset());
    if (position.trail.fetched() && !reach.witness) reach.witness = position.trail.fetched()->last_message;
    position.passes = passes;
    position.trouble.clear();
  }
  const auto has_reach = [&](const auto& entry) { return reaches_.contains(entry.first); };
  if (missing_topic_.empty() && std::ranges::all_of(positions_, has_reach)) knows_all_reaches_ = true;
}

// For a log that is no longer the one that was read. Records may have come of any message that it has.
void Reader::forget_reach(const TopicPartition& partition) {
  reaches_.erase(partition);
  is_first_ = knows_all_reaches_ = false;
  if (positions_.contains(partition)) positions_.at(partition).passes.reset();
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
    if (passes != after.at(partition)) forget_reach(partition);
    replace_passes(partition, passes, after.at(partition), note);
  }
  co_await store(std::move(note));
}

// Ends the open passes that this reader cannot go on with. A partition that its topic has lost needs none.
// A pass has another rule only if 0.5.1 changed that while no reader could close it. Either rule may then be
// right for a message after the group's offset, so the partition waits until somebody moves that offset.
Task<> Reader::settle_passes(Offsets ends) {
  catalog::NoteReading note{.source = source_};
  std::vector<TopicPartition> in_doubt;
  for (const TopicPartition& partition : open_partitions(*source(), settings_, number_)) {
    Passes passes = passes_of(partition);
    if (!discovered_.contains(partition) && discovered_.contains({partition.topic, 0})) {
      passes.clear();
    } else if (passes.back().rule != rule_number_ && ends.contains(partition)) {
      Position& position = positions_.at(partition);
      if (const int64_t next = position.trail.next_offset(); next < ends.at(partition)) {
        position.trouble = fmt::format(
            "{}: waiting, since it is not known which messages from offset {} on were saved before release "
            "0.5.1 changed the options. Set the group's offset with Kafka's tools to where the new ones "
            "begin",
            feed_of(partition), next);
        in_doubt.push_back(partition);
      } else {
        close_last(passes, next - 1, *router_.table(table_));
      }
    }
    replace_passes(partition, passes_of(partition), std::move(passes), note);
  }
  co_await store(std::move(note));
  if (in_doubt.empty()) co_return;
  const Bookmarks starts =
      co_await blocking(runtime_, [consumer = consumer_, in_doubt] { return consumer->committed(in_doubt); });
  if (std::ranges::any_of(starts, [](const auto& entry) { return entry.second.is_foreign; }))
    throw Error(kStartAgain, "");
}

// Makes the last pass an open one of the present rule, which begins no later than its records may.
void Reader::open_last(Passes& passes, Reach& reach) const {
  const int64_t first = std::min(reach.first, reach.others_end > 0 ? end_of_closed(passes) : INT64_MAX);
  if (passes.empty() || passes.back().rule != rule_number_) {
    if (passes.size() == kPassesMax) passes.erase(passes.begin());
    passes.push_back({.rule = rule_number_, .first = first});
  }
  Pass& pass = passes.back();
  pass.reader = number_;
  pass.first = std::min(pass.first, reach.first);
  const int64_t closed_end = std::exchange(pass.last, std::nullopt).value_or(-1) + 1;
  reach.own_end = std::max(reach.own_end, closed_end);
  reach.saved_end = std::max(reach.saved_end, closed_end);
}

// The partition's passes, once they have the messages of `own`.
Passes Reader::passes_with(const TopicPartition& partition, const std::optional<Stretch>& own) {
  Passes passes = passes_of(partition);
  if (passes != positions_.at(partition).passes) throw Error(kStartAgain, "");
  if (!own) return passes;
  Reach& reach = reaches_.at(partition);
  reach.first = std::min(reach.first, own->first);
  reach.own_end = std::max(reach.own_end, own->last + 1);
  open_last(passes, reach);
  return passes;
}

// Returns whether the parcel must wait until that is stored. A later message will do for a witness.
bool Reader::add_to_note(const Parcel& parcel, catalog::NoteReading& note) {
  const std::shared_ptr<const catalog::SourceDef> stored = source();
  const std::string feed = feed_of(parcel.partition);
  const Passes before = passes_in(*stored, feed);
  Passes after = passes_with(parcel.partition, parcel.own);
  const bool goes_on = !before.empty() && before.back().rule == rule_number_;
  const bool is_in_reading = parcel.own && stored->reading.unfinished.contains(number_) &&
                             parcel.own->first >= (goes_on ? before.back().first : end_of_closed(before));
  const bool needs_pass = parcel.own && after != before && !is_in_reading;
  if (Reach& reach = reaches_.at(parcel.partition); !reach.witness) reach.witness = parcel.first_message;
  for (Pass& pass : after) {
    if (parcel.own) give_witness(pass, parcel.first_message);
  }
  replace_passes(parcel.partition, before, std::move(after), note);
  int64_t least = stored->first_invalid.contains(feed) ? stored->first_invalid.at(feed) : INT64_MAX;
  for (const Decoded& decoded : parcel.decoded) {
    if (!decoded.invalid_offsets.empty() && *decoded.invalid_offsets.begin() < least)
      note.first_invalid[feed] = least = *decoded.invalid_offsets.begin();
  }
  return needs_pass;
}

// Stored before any record is written, so that REFRESH PUBLICATION misses no invalid message, and nothing
// saves another a second time. If the catalog is down, it starts again without the partitions that need a
// pass.
Task<> Reader::note_reading(const Load& load) {
  if (!lacks_catalog_ && !std::exchange(with_unnoted_invalid_, {}).empty()) throw Error(kStartAgain, "");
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
  for (const Parcel& parcel : load.parcels) {
    if (note.first_invalid.contains(feed_of(parcel.partition)))
      with_unnoted_invalid_.insert(parcel.partition);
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
    position.passes = stored.passes.at(feed);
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

// A rule that lacks a zone can read no further, and leaves the messages that need one to the next.
bool Reader::may_close(const Reach& reach) const {
  return reach.saved_end >= (lacks_zone_ ? reach.own_end : reach.end());
}

bool Reader::may_close_all(const catalog::SourceDef& source) const {
  const auto has_reach = [&](const TopicPartition& partition) { return reaches_.contains(partition); };
  return (is_first_ || knows_all_reaches_) &&
         std::ranges::all_of(open_partitions(source, settings_, number_), has_reach) &&
         std::ranges::all_of(reaches_, [&](const auto& entry) { return may_close(entry.second); });
}

Task<> Reader::finish_when_saved() {
  while (true) {
    const auto stored = catalog::find(catalog_.state()->sources, source_);
    if (stored && may_close_all(*stored)) co_return finish();
    co_await sleep(runtime_, 20ms);
  }
}

// The subscription may have been dropped by now, or made anew.
Task<> Reader::close_passes() {
  const std::shared_ptr<const catalog::State> state = catalog_.state();
  auto heir = catalog::find(state->sources, subscription_);
  if (!heir) heir = catalog::find(state->dropped_sources, subscription_);
  if (!heir || heir->table != table_ || !co_await confirm_place_()) co_return;
  catalog::NoteReading note{.source = heir->id, .rules = {{rule_number_, rule_}}};
  if (heir->reading.number == reading_ && heir->reading.unfinished.contains(number_) &&
      may_close_all(*heir) && (!catalog::find(state->sources, heir->id) || !is_enabled(*heir)))
    note.finished[number_] = *reading_;
  // A node of 0.5.1 changes the rule without waiting. What earlier readers may have saved then keeps this
  // one.
  const bool is_outdated = catalog::find(state->sources, heir->id) &&
                           catalog::rule_of(*heir, *catalog::find(state->tables, table_)) != rule_;
  for (auto& [partition, reach] : reaches_) {
    const Passes before = passes_in(*heir, feed_of(partition));
    const bool is_own = is_open(before) ? before.back().rule == rule_number_
                                        : heir->id == source_ && reach.end() > end_of_closed(before);
    if (!is_own || !(is_outdated || may_close(reach))) continue;
    Passes passes = before;
    open_last(passes, reach);
    give_witness(passes.back(), reach.witness);
    close_last(passes, reach.end() - 1, *catalog::find(state->tables, table_));
    replace_passes(partition, before, std::move(passes), note);
  }
  co_await store(std::move(note));
}

}  // namespace millrace::kafka
