#include "backup/command/schemas.h"

#include "catalog/model/schemas.h"

namespace millrace::backup {
namespace {

using catalog::State;

bool may_be_repeated(const State& /*state*/) { return false; }

bool is_relied_on(const State& present, std::string_view schema) {
  return !catalog::relations_in(present, schema).empty() || present.users.size() > 1;
}

// The right to create just views is on the schema that a cluster begins with, whatever its name.
Task<> rename_first_schema(const Session& session, const State& original) {
  constexpr uint32_t kFirst = catalog::SchemaDef::kFirstPublicId;
  const State present = co_await session.state();
  const auto saved = catalog::find(original.schemas, kFirst);
  const auto found = catalog::find(present.schemas, kFirst);
  if (!saved || !found || original.users.empty() || present.schemas.contains(saved->name) ||
      is_relied_on(present, found->name))
    co_return;
  co_await session.change({catalog::AlterSchema{.id = kFirst, .name = saved->name}},
                          [&](const State& state) { return state.schemas.contains(saved->name); });
}

}  // namespace

void keep_schemas_in_use(const State& all, State& kept) {
  kept.schemas.clear();
  const auto keep = [&](const auto& defs) {
    for (const auto& [key, def] : defs) {
      if (const auto schema = catalog::schema_of(all, key)) kept.schemas[schema->name] = schema;
      if (const auto found = all.comments.find(def->id); found != all.comments.end())
        kept.comments.insert(*found);
      if (const auto found = all.row_security.find(def->id); found != all.row_security.end())
        kept.row_security.insert(*found);
    }
  };
  keep(kept.tables);
  keep(kept.reference_tables);
  keep(kept.views);
}

Task<> restore_schemas(const Session& session, const State& original) {
  co_await rename_first_schema(session, original);
  const State present = co_await session.state();
  for (const auto& [name, schema] : original.schemas) {
    const auto found = catalog::find(present.schemas, name);
    if (!found) {
      co_await session.change({catalog::CreateSchema{.name = name, .everybody = schema->everybody}},
                              [&](const State& state) { return state.schemas.contains(name); });
    } else if (found->everybody == schema->everybody || original.users.empty()) {
      continue;
    } else if (!is_relied_on(present, name)) {
      const catalog::AlterSchema as_saved{.id = found->id,
                                          .granted_to_all = schema->everybody,
                                          .revoked_from_all = static_cast<uint8_t>(~schema->everybody)};
      co_await session.change({as_saved}, may_be_repeated);
    } else {
      session.report(fmt::format(
          "PUBLIC keeps its rights on this cluster's schema {}. It had others in the backup", name));
    }
  }
}

Task<> restore_comments(const Session& session, const State& original,
                        const std::map<uint32_t, uint32_t>& new_ids) {
  const State present = co_await session.state();
  for (const auto& [id, comments] : original.comments) {
    // A schema that the cluster had already keeps its own.
    if (!new_ids.contains(id) || present.comments.contains(new_ids.at(id))) continue;
    co_await session.change({catalog::SetComments{new_ids.at(id), *comments}}, may_be_repeated);
  }
}

}  // namespace millrace::backup
