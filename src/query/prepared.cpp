#include "query/prepared.h"

#include "base/async.h"
#include "expr/types.h"
#include "query/parse/syntax.h"

namespace millrace::query {
namespace {

size_t description_bytes(const Prepared& prepared) {
  constexpr size_t kMapEntryBytes = 48;
  return sizeof(KeptStatement) + prepared.parameter_types.size() * sizeof(Type) +
         prepared.declared_oids.size() * sizeof(uint32_t) +
         prepared.array_parameters.size() * kMapEntryBytes +
         (prepared.columns ? prepared.columns->size() * 2 * sizeof(Field) : 0);
}

}  // namespace

bool Prepared::runs_like(const Prepared& other) const {
  // Each number is bound by its own type, which drivers choose by the value.
  const auto alike = [](Type a, Type b) { return a == b || (expr::is_number(a) && expr::is_number(b)); };
  return statement.text() == other.statement.text() &&
         std::ranges::equal(parameter_types, other.parameter_types, alike) &&
         array_parameters == other.array_parameters && takes_table_zone == other.takes_table_zone;
}

KeptStatement::KeptStatement(SessionMemory& memory, Prepared prepared, std::string_view name)
    : prepared_(std::move(prepared)), parsed_bytes_(prepared_.statement.memory_bytes()) {
  // Some drivers give COMMIT a name.
  const bool must_go_on = name.empty() || (parsed_bytes_ > 0 && is(&prepared_.statement.tree(),
                                                                   PG_QUERY__NODE__NODE_TRANSACTION_STMT));
  if (parsed_bytes_ > 0 && !memory.can_spare(parsed_bytes_)) {
    unparsed_ = std::exchange(prepared_.statement, {}).unparsed();
    for (const size_t parameter : std::exchange(prepared_.stored_parameters, {})) {
      is_stored_.resize(parameter + 1);
      is_stored_.back() = true;
    }
  }
  prepared_.memory = memory.hold(
      name.size() + description_bytes(prepared_) + (unparsed_ ? unparsed_->source.size() : parsed_bytes_),
      must_go_on ? SessionMemory::Use::kGoingOn : SessionMemory::Use::kKeeping);
}

Task<Prepared> KeptStatement::load(Runtime& runtime, SessionMemory& memory) const {
  Prepared prepared = prepared_;
  if (!unparsed_) co_return prepared;
  prepared.memory = memory.hold(parsed_bytes_, SessionMemory::Use::kGoingOn);
  for (size_t parameter = 0; parameter < is_stored_.size(); ++parameter) {
    if (is_stored_[parameter]) prepared.stored_parameters.insert(parameter);
  }
  if (unparsed_->source.size() <= Statement::kBytesOnLoopMax) {
    prepared.statement = unparsed_->parse();
  } else {
    prepared.statement =
        co_await offload(runtime, Priority::kScan, [text = *unparsed_] { return text.parse(); });
  }
  co_return prepared;
}

}  // namespace millrace::query
