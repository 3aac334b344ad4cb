// Sending a request's rows across changes of the table's epoch. See catalog/access/fence.h.
#pragma once

#include "base/actor.h"
#include "feed/delivery.h"
#include "format/readers/field_reading.h"
#include "partition/routing/audit_notes.h"

namespace millrace::feed {

// What a request's rows owe to the catalog of the process that sends them.
struct Terms {
  // Set on a node. Throws unless the user may write, by the catalog as the node knows it at the call.
  std::function<void()> authorise;
  // Set by a command or the library. As on a node, the request then fails once the table has another name.
  bool is_of_client = false;
  // Set if fields were matched to columns by name: how their values were read.
  std::optional<format::Options> named_fields;
  format::Conventions conventions;    // Likewise.
  bool is_restored = false;           // As in WriteRows.
  std::optional<Instant> arrived_at;  // If that may be long before the request begins.
  // The sender has given no zone. If the table's changes, the request fails rather than go by the old one.
  bool takes_table_zone = false;
  // As `authorise`: whether the user may replace a record by a higher version. If not, that is a conflict.
  std::function<bool()> may_correct;
  // A deleted key is saved again. If the deletion may have followed a try that got no answer, the row is
  // unacknowledged instead.
  bool revives = false;
  // A key that is stored is kDuplicate, whatever its values and version, and nothing is set aside for it.
  // If a try that got no answer may have stored it, the row is unacknowledged instead.
  bool keeps_conflicts_out = false;
  std::optional<uint32_t> fencing_token;  // As in WriteRows.
  // Rows that were read before a column was added are treated as if they had been stored before it too.
  bool cannot_read_again = false;
  // The definition may have been out of date from the start. A sender who knows that a column has been
  // dropped means other columns by the same positions, so the request fails if one turns out to be.
  bool doubts_positions = false;
  bool has_cluster_times = false;       // As in partition::TimeSample.
  std::optional<audit::Author> author;  // Set on a node, whose audit log then has the corrections.
};

// What only the reader knows of some rows.
struct Origin {
  bool is_csv = false;
  bool has_unknown_fields = false;    // They are unparsed, for want of a column.
  bool needs_no_zone = false;         // They would be the same in any.
  bool lacks_dropped_fields = false;  // No field was ignored because its column had been dropped.
};

class Sender {
 public:
  // `table` is the definition under which the rows are read, and the terms were met.
  Sender(partition::Router& router, partition::TablePtr table, Terms terms)
      : router_(router), read_under_(table), current_(std::move(table)), terms_(std::move(terms)) {}

  // As deliver(). If a partition has a newer epoch, this catches up with the catalog and meets the terms
  // again.
  Task<std::vector<partition::Outcome>> send(Shipment write, Instant deadline, Origin origin);

 private:
  Task<Delivery> deliver_all(Shipment write, Instant deadline, Origin origin,
                             partition::CorrectionWatch& watch);
  bool may_correct() const { return !terms_.may_correct || terms_.may_correct(); }
  void withdraw_doubtful(const Batch& rows, Delivery& delivery) const;
  Shipment as_of_now(Shipment write, Origin origin) const;
  format::FieldReading reading_of(Origin origin) const;
  // False if this process cannot learn of `epoch` by the deadline.
  Task<bool> renew(partition::Epoch epoch, Instant deadline);

  partition::Router& router_;
  partition::TablePtr read_under_;
  partition::TablePtr current_;  // Under which the terms were last met.
  Terms terms_;
};

}  // namespace millrace::feed
