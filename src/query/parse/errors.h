// The SQLSTATEs that only SQL statements raise.
#pragma once

#include "base/error.h"

namespace millrace::query {

namespace code {
inline constexpr std::string_view kWarning = "01000";
inline constexpr std::string_view kNotice = "00000";
inline constexpr std::string_view kReservedName = "42939";
inline constexpr std::string_view kTooManyConnections = "53300";
inline constexpr std::string_view kCardinality = "21000";
inline constexpr std::string_view kDataException = "22000";
inline constexpr std::string_view kNullNotAllowed = "22004";
inline constexpr std::string_view kInvalidFrameSize = "22013";
inline constexpr std::string_view kInvalidNtile = "22014";
inline constexpr std::string_view kInvalidNthValue = "22016";
inline constexpr std::string_view kInvalidLimit = "2201W";
inline constexpr std::string_view kInvalidOffset = "2201X";
inline constexpr std::string_view kNotNullViolation = "23502";
inline constexpr std::string_view kUniqueViolation = "23505";
inline constexpr std::string_view kCheckViolation = "23514";
inline constexpr std::string_view kActiveTransaction = "25001";
inline constexpr std::string_view kReadOnlyTransaction = "25006";
inline constexpr std::string_view kNoTransaction = "25P01";
inline constexpr std::string_view kIdleInTransaction = "25P03";
inline constexpr std::string_view kFailedTransaction = "25P02";
inline constexpr std::string_view kUndefinedStatement = "26000";
inline constexpr std::string_view kUndefinedCursor = "34000";
inline constexpr std::string_view kUndefinedSavepoint = "3B001";
inline constexpr std::string_view kCompletionUnknown = "40003";
inline constexpr std::string_view kSyntax = "42601";
inline constexpr std::string_view kDuplicateColumn = "42701";
inline constexpr std::string_view kAmbiguousColumn = "42702";
inline constexpr std::string_view kUndefinedColumn = "42703";
inline constexpr std::string_view kUndefinedObject = "42704";
inline constexpr std::string_view kDuplicateAlias = "42712";
inline constexpr std::string_view kGrouping = "42803";
inline constexpr std::string_view kTypeMismatch = "42804";
inline constexpr std::string_view kWrongObjectType = "42809";
inline constexpr std::string_view kUndefinedFunction = "42883";
inline constexpr std::string_view kUndefinedParameter = "42P02";
inline constexpr std::string_view kDuplicateCursor = "42P03";
inline constexpr std::string_view kDuplicateStatement = "42P05";
inline constexpr std::string_view kInvalidColumnReference = "42P10";
inline constexpr std::string_view kInvalidTableDefinition = "42P16";
inline constexpr std::string_view kWindowing = "42P20";
inline constexpr std::string_view kDiskFull = "53100";
inline constexpr std::string_view kTooComplex = "54001";
inline constexpr std::string_view kWrongState = "55000";
inline constexpr std::string_view kFixedSetting = "55P02";
inline constexpr std::string_view kTerminated = "57P01";
inline constexpr std::string_view kIdleSession = "57P05";
}  // namespace code

// Refuses a construct by name.
[[noreturn]] inline void unsupported(std::string_view construct) {
  throw Error(sqlstate::kUnsupported, "{} is not supported", construct);
}

inline Error too_many_rows() {
  return {code::kCardinality, "more than one row returned by a subquery used as an expression"};
}

inline Error asof_join() {
  return {sqlstate::kUnsupported,
          "ASOF JOIN is not supported; to join each row to the one that is in force at its time, create the "
          "other table WITH (valid_from = ...) and write JOIN AS_OF(<that table>, <time>) ON <its key>"};
}

inline Error changed_result_type() {
  return {sqlstate::kUnsupported, "cached plan must not change result type"};
}

inline Error cancelled_by_user() { return {sqlstate::kCancelled, "canceling statement due to user request"}; }

inline Error query_has_ended() { return {sqlstate::kCancelled, "the query has ended"}; }

inline Error undefined_cursor(std::string_view name) {
  return {code::kUndefinedCursor, "cursor \"{}\" does not exist", name};
}

inline Error duplicate_cursor(std::string_view name) {
  return {code::kDuplicateCursor, "cursor \"{}\" already exists", name};
}

inline Error undefined_statement(std::string_view name) {
  return {code::kUndefinedStatement, "prepared statement \"{}\" does not exist", name};
}

inline void refuse_if(bool used, std::string_view construct) {
  if (used) unsupported(construct);
}

// Whether some value caused the error, so that it matters only if that value is needed.
inline bool is_data_error(const Error& error) {
  return error.code().starts_with("21") || error.code().starts_with("22");
}

}  // namespace millrace::query
