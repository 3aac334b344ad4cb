// What a partition's leader is asked about erasures. See docs/internals/erasure.md.
#pragma once

#include "partition/routing/agents.h"
#include "partition/routing/snapshot.h"
#include "partition/table/doubtful_rows.h"

namespace millrace::partition {

// The code of an error that lasts until an operator says what the time is, or was.
inline constexpr std::string_view kTimeInDoubt = "55000";

// Each action may be repeated, or arrive late.
struct ErasureCommand {
  struct Erase {
    static constexpr size_t kKeysMax = 1024;

    // Then the keys' later rows are deleted too, as far as they are stored. No rule covers those.
    bool is_whole() const { return before == made_at; }

    Batch keys;  // Distinct, and never NULL.
    Timestamp before;
    Timestamp made_at;
    std::vector<uint32_t> columns;         // Of the keys. The same in all of a table's erasures.
    std::optional<uint32_t> blanked_from;  // As in lsm::ErasureShape. Only for saved windows.
  };

  // Begins a sweep of the partition's trees. It first waits for one that is running.
  struct Sweep {};

  // The rules through `sweep` have been swept and purged, by a VACUUM that began no earlier than `at`.
  struct NotePurged {
    lsm::Position sweep;
    Timestamp at;
    Since<7> since_7;
    lsm::Position exact_through = 0;  // For ErasureProgress.
  };

  // Deletes rows that nobody will write again, and leaves no audit trail.
  struct Drop {
    Batch keys;      // Their sort columns.
    uint32_t below;  // For PartitionState::dropped_below.
  };

  struct Read {
    static constexpr uint32_t kAll = UINT32_MAX;

    uint32_t receipts_max = 0;  // The latest, of the rules that have no beginning. kAll gives the others too.
  };

  // Since layout 7. Only says which rows of these keys and times there are.
  struct Find {
    Erase of;
    TimeRange times;
  };

  // Since layout 7. Erases the invalid rows whose text mentions one of the keys. Those lie in any partition.
  //
  // 0.5.1 kept a long Kafka message in several rows that have only their cause in common, and the last of
  // them looks like a whole message. So the long ones are spared at first, and go once the last has.
  struct EraseInvalid {
    Erase of;
    Since<9> since_9;
    bool spares_parts = false;              // Answer::causes_of_parts then has their causes.
    std::set<std::string> causes_of_parts;  // The shorter rows with these causes go too.
    DoubtfulRows doubtful =
        DoubtfulRows::kErase;  // With kAsk it erases nothing at all, and only counts those.
  };

  // Since layout 8. The erasures that claim to be from well after `now` were really made at `made_at`.
  struct Redate {
    Timestamp now;
    Timestamp made_at;
  };

  using Action = std::variant<Erase, Sweep, NotePurged, Drop, Read, Find, EraseInvalid, Redate>;

  struct Answer {
    ErasureProgress progress;
    Batch receipts;
    Since<7> since_7;
    // Of the rows that the action has erased or found: none is earlier, and there were at least so many.
    Timestamp earliest = kBeginningOfTime;
    uint64_t rows = 0;
    Timestamp found_before = kBeginningOfTime;  // Just past the latest row that Find has found.
    Since<9> since_9;
    std::set<std::string> causes_of_parts;
    uint64_t doubtful_rows = 0;  // That EraseInvalid has left.
  };

  static constexpr std::string_view kName = "partition.erasure";
  using Reply = FromRole<Answer>;

  TableId table;
  PartitionId partition;
  Action action;
};

// Throws kUnavailable if the partition has no majority.
Task<ErasureCommand::Answer> send(Router& router, ErasureCommand command, Duration patience = 6s);

}  // namespace millrace::partition
