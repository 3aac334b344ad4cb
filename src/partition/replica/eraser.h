// The part of a partition's leader that logs erasures, and keeps out the rows that they cover.
//
// An erasure first reads its keys' records, so that views can subtract them. Until it is committed, rows that
// it may cover are left unacknowledged. So no such row is logged after that reading, and none is called
// erased by a rule that could yet be lost.
//
// Only a rule for the records before some time holds for ever. Any other lapses once a VACUUM has purged it:
// that of saved windows, and one that 0.5.0 made for rows which lay ahead of its erasure.
#pragma once

#include "base/semaphore.h"
#include "partition/replica/dated_receipts.h"
#include "partition/replica/erasure_plan.h"
#include "partition/replica/write.h"

namespace millrace::partition {

class ColocatedLeaders;
class Leader;
class Store;
struct DraftEntry;
struct TableContext;

class Eraser {
 public:
  // Nothing if the leader's term has ended first.
  using Outcome = Result<std::optional<ErasureCommand::Answer>>;

  // A colocated dimension, which has `through`, also refuses what its table had erased before it came.
  Eraser(TableContext& context, Leader& leader, Store& store, const ColocatedLeaders* through);

  // Answers the rows of a new part that are erased, or are being, and takes them out of it. While the
  // receipts are being read it takes all, and submits them again later.
  void screen(Part& part);
  // Whether an erasure that has begun since the part was screened may cover one of its rows.
  bool has_overtaken(const Part& part) const {
    return part.arrived_at <= began_at_ &&
           !(covered(receipts_.erased, part).empty() && covered(erasing_, part).empty());
  }

  bool has_erased(std::string_view invalid_row) const { return receipts_.erased.has_text(invalid_row); }

  void follow_clock();
  // The action goes on even if nobody waits for it.
  Future<Outcome> start(ErasureCommand::Action action);

 private:
  using Answer = ErasureCommand::Answer;

  Task<> begin();
  void mend_header(PartitionState& header) const;
  Task<Batch> read_inherited() const;
  Task<> read_receipts();
  Task<> read_receipts_again();
  Task<> redate_old_rules(Timestamp now);
  // Gives the receipts that are from well after `now` the date `made_at`. The caller has the turn.
  Task<> redate(Timestamp now, Timestamp made_at, bool ends_old_erasures);
  Task<> sweep_if_due();
  void follow_secret();
  // Of the part's whole frame, in order.
  Rows covered(const lsm::ErasedKeys& keys, const Part& part) const;

  Task<> run(ErasureCommand::Action action, Future<Outcome> outcome);
  Task<> carry_out(ErasureCommand::Erase erase, Answer& answer);
  Task<> carry_out(ErasureCommand::Redate command, Answer& answer);
  Task<> carry_out(ErasureCommand::Sweep sweep, Answer& answer);
  Task<> carry_out(ErasureCommand::NotePurged purged, Answer& answer);
  Task<> carry_out(ErasureCommand::Drop drop, Answer& answer);
  Task<> carry_out(ErasureCommand::Read read, Answer& answer) const;
  Task<> carry_out(ErasureCommand::Find find, Answer& answer) const;
  Task<> carry_out(ErasureCommand::EraseInvalid invalid, Answer& answer);
  // These take what rules_for_texts() gives. A table logs those of its dimensions too, since a restore of an
  // earlier backup is given only its receipts.
  Task<> log_texts_of_dimension(Batch rules, Timestamp made_at, Future<> logged);
  Task<> log_texts(Batch rules, Timestamp made_at);
  void refuse_texts(const Batch& rules);
  // Returns the earliest of their times.
  Task<Timestamp> delete_later_rows(lsm::ErasureRules rules);
  void note_rule(DraftEntry& draft, Timestamp made_at) const;
  bool is_sweeping() const;
  bool is_sweep_due() const;
  // The entry of a sweep.
  void begin_sweep(DraftEntry& draft);
  // Stages those of ErasurePlan::restarted that no earlier erasure covers, and returns what is to be logged.
  Bytes restart(lsm::Position position, const Batch& rows);
  void add_to(DraftEntry& draft, const ErasureCommand::Erase& erase, ErasurePlan plan);
  // Returns once the entry is committed.
  Task<> log(std::function<void(DraftEntry&)> fill);

  TableContext& context_;
  Leader& leader_;
  Store& store_;
  std::vector<uint32_t> columns_;  // Of the keys.
  DatedReceipts receipts_;
  lsm::ErasedKeys erasing_;
  lsm::ErasedKeys lapsing_;            // Their rows are not erased, but some replica may still hide them.
  const ColocatedLeaders* through_;    // If this is a colocated dimension.
  Instant began_at_ = Instant::min();  // The last erasure.
  std::optional<std::vector<Part>> waiting_;  // While the receipts are being read.
  bool is_redating_ = false;
  bool is_reading_again_ = false;
  bool wants_sweep_ = false;
  size_t sweeps_asked_for_ =
      0;  // By a VACUUM. Meanwhile none begins by itself, or it might never get its turn.
  MemoryCharge charge_;
  Semaphore turn_;
  TaskScope tasks_;
};

}  // namespace millrace::partition
