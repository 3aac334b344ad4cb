#include "expr/steadiness.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "expr/resolve.h"
#include "expr/types.h"

namespace millrace::expr {
namespace {

bool is_among(std::string_view name, std::initializer_list<std::string_view> names) {
  return std::ranges::count(names, name) > 0;
}

// Null unless exactly one is not a constant.
const Expr* moving_argument(const Expr& call) {
  const auto moves = [](const Expr& argument) { return !argument.is_constant() || argument.is_null(); };
  return std::ranges::count_if(call.args, moves) == 1 ? &*std::ranges::find_if(call.args, moves) : nullptr;
}

bool rounds_down(const Expr& call, const Expr& time) {
  if (call.is_call("cast")) return call.type == kDate;
  return is_among(call.function, {"date_trunc", "date_bin"}) && &time == &call.args[1];
}

// Given that its zone's offset stays the same. A local time may be skipped or repeated, so turning one into
// an instant does not keep order. Nor does adding months: January 30 and 31 have the same day a month later.
bool only_shifts(const Expr& call, const Expr& time) {
  if (is_among(call.function, {"cast", "timezone"})) return call.type == kLocalTimestamp;
  if (!is_among(call.function, {"+", "-"}) || call.args.size() < 2 || call.args[1].type != kInterval)
    return false;
  const auto span = call.args[1].as<Interval>();
  return span.months == 0 && (span.days == 0 || time.type != kTimestamp);
}

// Whether it cannot leave a value and come back to it while its argument rises for an hour.
bool never_returns(const Expr& call) {
  if (is_among(call.function, {"<", "<=", ">", ">="})) return true;
  return is_among(call.function, {"extract", "date_part"}) &&
         is_among(absl::AsciiStrToLower(call.args[0].value.value_or("")),
                  {"hour", "day", "dow", "isodow", "doy", "week", "month", "quarter", "year", "isoyear"});
}

std::optional<Expr> zone_offset_in(const Expr& call, const Expr& time) {
  const Expr& zone = call.is_call("timezone") ? call.args.front() : call.args.back();
  if (time.type != kTimestamp || zone.type != kText) return std::nullopt;
  const auto local = [&](const Expr& in) { return make_call("timezone", kLocalTimestamp, {in, time}); };
  return expr::call("-", {local(zone), local(text("UTC"))});
}

}  // namespace

std::vector<Expr> witnesses_of_steadiness(const Expr& value, const Expr& time) {
  // It stays the same while the bucket's local start and the zone's offset do.
  if (value.is_call("bucket start")) return witnesses_of_steadiness(value.args[1], time);
  std::vector<Expr> witnesses;
  bool has_steps = false;
  for (const Expr* call = &value; *call != time;) {
    const Expr* argument = moving_argument(*call);
    if (argument == nullptr || !is_time(argument->type)) return {};
    if (rounds_down(*call, *argument) || (call == &value && never_returns(value))) {
      has_steps = true;
    } else if (!only_shifts(*call, *argument)) {
      return {};
    }
    if (std::optional<Expr> offset = zone_offset_in(*call, *argument))
      witnesses.push_back(std::move(*offset));
    call = argument;
  }
  if (!has_steps) return {};
  witnesses.push_back(value);
  return witnesses;
}

}  // namespace millrace::expr
