// A session's settings, as SET and SHOW see them.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "format/options.h"

namespace millrace::query {

// Names ignore case. Unknown names and bad values throw, so a stored value is always valid.
class Settings {
 public:
  // With `as_default`, reset() returns to this value.
  void set(std::string_view name, std::string_view value, bool as_default = false);
  void reset(std::string_view name);
  void reset_all() { values_.clear(); }

  // set() refuses a limit. This gives the values that SHOW has for them, in their stored form.
  void show_limits(const std::map<std::string, std::string>& limits);
  static bool is_limit(std::string_view name);
  // A limit's value as a number of its least unit. Nothing for zero, which sets no limit.
  static std::optional<std::string> stored_limit(std::string_view name, std::string_view value);
  // The value of a role's setting, as SHOW gives it.
  static std::string shown(std::string_view name, const std::string& stored);

  bool has(std::string_view name) const;
  std::string show(std::string_view name) const;
  // By the names that PostgreSQL spells them with.
  std::map<std::string, std::string> all() const;
  // Those that clients are told of. Setting them to these values restores them exactly, as a pooler does.
  std::map<std::string, std::string> reported() const;
  static std::string spelling(std::string_view name);

  // The schemas that search_path lists, whether or not they exist.
  std::vector<std::string> listed_schemas() const;
  // Whether the client has said what its zone is, even if that is UTC.
  bool has_zone() const;
  bool allows_incomplete() const { return show("millrace.allow_incomplete") == "on"; }
  bool expects_aside() const { return show("millrace.on_error") == "aside"; }
  bool resends() const { return show("millrace.resend") == "on"; }
  // Of a setting that is an amount of time, or of memory, unless that is zero.
  std::optional<Duration> timeout(std::string_view name) const;
  std::optional<size_t> size_in_bytes(std::string_view name) const;

 private:
  std::string value_of(std::string_view name) const;

  std::map<std::string, std::string> values_;
  std::map<std::string, std::string> defaults_;
};

// A call of set_config(). Without a value, it resets the setting.
struct SettingChange {
  void apply_to(Settings& settings) const { value ? settings.set(name, *value) : settings.reset(name); }

  std::string name;
  std::optional<std::string> value;
  bool is_local = false;  // It lasts only until the transaction ends.
};

// These take the values that SHOW gives. The order is "MDY", "DMY" or "YMD".
std::string date_order_in(std::string_view date_style);
format::Options format_options(std::string_view time_zone, std::string_view date_style);

}  // namespace millrace::query
