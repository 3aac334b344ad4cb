// What a node's readers of windows have in common: the memory that those in convoys divide among them, and
// the account of what each view costs where no merger computes it.
#pragma once

#include "partition/routing/agents.h"
#include "window/definition/context.h"

namespace millrace::window {

// What one view's readers and subscribers take, on one node or on all.
struct ReadingCost {
  Duration processor_time{};  // Theirs, and that of the leaders' scans for them.
  uint64_t memory_bytes = 0;
  // While subscribers wait for finals that their node computes: how far it has come.
  Timestamp final_through = kEndOfTime;
  Duration finals_behind{};  // How late the next is that subscribers wait for, whoever computes it.
};

using ReadingCosts = std::map<ViewId, ReadingCost>;

// To the merger of the table's first shard, every few seconds while the sender has readers.
struct NoteReadingCosts {
  static constexpr std::string_view kName = "window.note_reading_costs";
  using Reply = partition::FromRole<bool>;

  partition::TableId table;
  ReadingCosts costs;  // The processor time is that since the last.
};

// What that merger has been told.
struct ListReadingCosts {
  static constexpr std::string_view kName = "window.list_reading_costs";
  using Reply = partition::FromRole<ReadingCosts>;

  partition::TableId table;
};

class Readers {
 public:
  // One view's use of this node.
  struct Use {
    SharedView view;
    SharedSetCost cost = std::make_shared<SetCost>();
    size_t memory_bytes = 0;
    size_t awaiting_finals = 0;  // Subscribers.
    Timestamp final_through = kBeginningOfTime;
    Duration sending_behind{};  // How late the next final is for the subscriber that has come furthest.
  };

  // The memory of one recomputation. Hundreds are under way while they share scans, so those that have joined
  // the crowd have a budget between them.
  class Seat {
   public:
    Seat(const Context& context, const SharedView& view);
    Seat(const Seat&) = delete;
    ~Seat();

    const SharedSetCost& cost() const { return use_->cost; }
    void join_crowd();
    void set(size_t bytes);
    size_t bytes() const { return bytes_; }
    bool is_excessive() const { return charge_.is_excessive(); }
    // Whether it must give its memory up, since the crowd is over its budget and this has more than its
    // share.
    bool is_crowding() const;
    // Call it once the memory is given up. It may then take so much.
    Task<> await_room(size_t bytes);

   private:
    size_t counted() const { return is_in_crowd_ ? std::max(bytes_, granted_) : 0; }
    void change(const std::function<void()>& apply);

    Readers& readers_;
    std::shared_ptr<Use> use_;
    Charge charge_;
    size_t bytes_ = 0;
    size_t granted_ = 0;
    bool is_in_crowd_ = false;
  };

  explicit Readers(const Context& context);
  static Readers& of(const Context& context);

  std::shared_ptr<Use> use_of(const SharedView& view);
  // An equal part of the crowd's budget.
  size_t share_bytes() const { return budget_bytes() / std::max<size_t>(crowd_size_, 1); }
  // Of the whole cluster, since the table's first shard last changed its merger. Nothing if that is missing.
  static Task<std::optional<ReadingCosts>> list_costs(partition::Router& router, partition::TableId table);
  // The most that this node's subscribers wait for a final.
  Duration finals_behind() const;

 private:
  // What a merger has been told.
  struct Told {
    std::map<ViewId, Duration> processor_times;
    std::map<Address, std::pair<Instant, ReadingCosts>> latest;
  };

  size_t budget_bytes() const { return context_.memory->room_bytes() / 4; }
  Task<> keep_reporting();
  // Nothing if this node is that merger, and otherwise a hint.
  std::optional<Address> merger_elsewhere(partition::TableId table) const;
  NoteReadingCosts::Reply answer(const Address& node, NoteReadingCosts request);
  ListReadingCosts::Reply answer(const Address& node, ListReadingCosts request);

  const Context& context_;
  std::map<ViewId, std::shared_ptr<Use>> uses_;
  size_t crowd_size_ = 0;
  size_t crowd_bytes_ = 0;
  size_t crowd_holders_ = 0;  // Those that have any.
  Turns awaiting_room_;
  Signal freed_;
  std::map<partition::TableId, Told> told_;
  std::vector<std::shared_ptr<void>> handlers_;
  TaskScope reporting_;
};

}  // namespace millrace::window
