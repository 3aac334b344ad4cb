// What readers and subscribers of a view get.
#pragma once

#include "base/time.h"
#include "catalog/model/state.h"
#include "format/gzip.h"

namespace millrace::catalog {
class ReadRights;
}

namespace millrace::window {

enum class Status : uint8_t { kProvisional, kIncomplete, kFinal, kRestated, kFailed };

std::string_view name_of(Status status);
inline bool is_closed(Status status) { return status >= Status::kFinal; }

// One window of one view, whole.
struct WindowResult {
  TimeRange window;
  Status status = Status::kFinal;
  Batch rows;  // The view's columns, without window_status.
  Batch keys;  // The group of each row.
  // If computing it failed, which leaves it without rows. For a closed window the status is then kFailed.
  std::optional<Error> error;
  std::vector<std::string> missing_feeds;
};

// The order of a closed window's rows.
Rows order_of(const Batch& keys);

// What a subscriber asks to be sent.
enum class Emit : uint8_t {
  kAll,      // Provisional revisions, finals, and changed windows whole.
  kFinal,    // The same without the revisions.
  kChanges,  // Finals, and then only their rows that change.
};

// Throws kInvalidParameter.
Emit parse_emit(std::string_view name);

// One message of a subscription. Subscribers on one node share it.
struct Event {
  // kChanged says that windows inside a period may have changed, and has none of their rows.
  // kEmptied, only for one that keeps a copy, says that the windows which end in a period have no rows.
  enum class Type : uint8_t { kWindow, kProgress, kChanged, kEmptied };

  // A window with more rows comes in several events.
  static constexpr size_t kRowsMax = 8192;

  Type type = Type::kWindow;
  std::shared_ptr<const catalog::ViewDef> view;

  std::optional<uint32_t> restatement;  // Under Emit::kChanges. It never falls in one subscription.

  // kWindow. kChanged and kEmptied have only `window`, which is the period, and `cursor`.
  TimeRange window;  // As WindowSpec::shown().
  Status status = Status::kFinal;
  uint32_t revision = 0;  // Rises within a window, for one subscription.
  Batch rows;             // The view's columns, without window_status. May lack columns if it has no rows.
  Batch removed;          // Likewise: the last rows published for groups that have left.
  bool whole = false;     // The window is closed, and its rows replace all that came for it before.
  std::vector<std::string> missing_feeds;
  bool more = false;
  std::string cursor;  // Empty while `more`. kProgress has one too, once the start is known, but not in JSON.
  std::optional<Error> error;

  // kProgress
  std::optional<Timestamp> watermark;
  std::optional<Timestamp> final_through;
  std::vector<std::string> waiting_for;

  // All of the above as one line of JSON, newline included, if the subscription asked for it.
  Bytes json;
  Since<9> since_9;
  format::Deflated json_head;  // If it asked for that too, the line may begin here, and `json` be its rest.
};

// Its JSON, with `suffix` added to the cursor if that has one.
std::array<std::string_view, 3> json_pieces(const Event& event, std::string_view suffix);

using EventPtr = std::shared_ptr<const Event>;

// The value of "error" in an event's JSON.
std::string json_of(const Error& error);

// The error of a view's computation can quote a record. So only a user who may read the table gets its text.
bool may_quote_a_record(const Error& error);
// Whether the user may read the view's table and its dimensions.
bool may_see_records(const catalog::ReadRights& rights, const catalog::ViewDef& view);
Error without_records(const Error& error, const catalog::ViewDef& view);

// Changes the events that need it. Call it after `rights` were checked.
void hide_records(std::span<EventPtr> events, const catalog::ReadRights& rights);

}  // namespace millrace::window
