// Sends a stream of records as one request of a feed, with several batches in flight.
#pragma once

#include <deque>

#include "feed/client.h"
#include "feed/key_order.h"
#include "format/readers/record_reader.h"
#include "server/running.h"

namespace millrace::server {

class Upload {
 public:
  // Gets every record's outcome, in the order of the input.
  using OnOutcomes = std::function<void(std::span<const feed::Outcome>)>;

  Upload(Runtime& runtime, feed::Request request, OnOutcomes on_outcomes);

  // Waits while too much is in flight. With no patience the records are not sent, and are unacknowledged.
  Task<> add(format::Records records, Duration patience);
  // Waits for the outcomes of all that was added. Nothing can be added afterwards.
  Task<> drain();
  // Drains, and then moves the feed's progress unless a record is unacknowledged.
  Task<> finish(feed::Progress progress);

  // These four are as in feed::Request.
  Task<> ask_to_begin() { return request_.ask_to_begin(); }
  partition::UnheardWrites unheard() const { return request_.unheard(); }
  void stop_gathering() { request_.stop_gathering(); }
  [[nodiscard]] std::shared_ptr<void> note_wait() { return request_.note_wait(); }

  const feed::Tally& tally() const { return tally_; }
  Timestamp earliest_change() const { return request_.earliest_change(); }

 private:
  static constexpr size_t kInFlightMax = 8;

  Task<std::vector<feed::Outcome>> send(format::Records records, Duration patience);
  Task<std::vector<feed::Outcome>> send_valid(format::Records& records, Duration patience);
  Task<> retire_down_to(size_t in_flight);

  Runtime& runtime_;
  feed::Request request_;
  feed::KeyOrder order_{runtime_, *request_.table()};
  OnOutcomes on_outcomes_;
  feed::Tally tally_;
  Metrics::Value& bytes_of_all_;  // That this process's uploads have in flight.
  Signal retired_;
  std::deque<Running<std::vector<feed::Outcome>>> in_flight_;
};

}  // namespace millrace::server
