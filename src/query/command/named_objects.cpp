#include "query/command/named_objects.h"

#include "catalog/model/names.h"
#include "query/parse/overloaded.h"

namespace millrace::query {
namespace {

using catalog::State;

template <auto kDefinitions, auto kIdentity>
std::optional<uint64_t> identity_of(const State& state, const std::string& name) {
  const auto found = catalog::find(state.*kDefinitions, name);
  return found ? std::optional<uint64_t>((*found).*kIdentity) : std::nullopt;
}

constexpr auto kUser = identity_of<&State::users, &catalog::User::incarnation>;
constexpr auto kSource = identity_of<&State::sources, &catalog::SourceDef::id>;
constexpr auto kPublication = identity_of<&State::publications, &catalog::PublicationDef::id>;
constexpr auto kSchema = identity_of<&State::schemas, &catalog::SchemaDef::id>;

}  // namespace

NamedObjects::NamedObjects(const catalog::Step& step, const State& committed) {
  const auto note = [&](Identify identify, const std::string& name) {
    if (const auto identity = identify(committed, name)) objects_.push_back({name, identify, *identity});
  };
  const auto note_schema_of = [&](const std::string& key) { note(kSchema, parts_of(committed, key).schema); };
  std::visit(Overloaded{
                 [&](const catalog::CreateTable& create) { note_schema_of(create.table.name); },
                 [&](const catalog::CreateReferenceTable& create) { note_schema_of(create.table.name); },
                 [&](const catalog::CreateView& create) { note_schema_of(create.view.name); },
                 [&](const catalog::PutPlainView& put) { note_schema_of(put.view.name); },
                 [&](const catalog::RenameRelation& rename) { note_schema_of(rename.name); },
                 [&](const catalog::CreateSchema& create) { note(kUser, create.owner); },
                 [&](const catalog::AlterSchema& alter) { note(kUser, alter.owner.value_or("")); },
                 [&](const catalog::CreateUser& create) {
                   for (const std::string& role : create.user.member_of) note(kUser, role);
                 },
                 [&](const catalog::AlterRole& alter) {
                   note(kUser, alter.name);
                   for (const std::string& role : std::views::keys(alter.memberships)) note(kUser, role);
                 },
                 [&](const catalog::ChangePolicy& change) {
                   if (!change.after) return;
                   for (const std::string& role : change.after->roles) note(kUser, role);
                 },
                 [&](const catalog::SetLocked& set) {
                   for (const std::string& user : set.users) note(kUser, user);
                 },
                 [&](const catalog::SetPassword& set) { note(kUser, set.user); },
                 [&](const catalog::Grant& grant) { note(kUser, grant.user); },
                 [&](const catalog::DropUser& drop) { note(kUser, drop.name); },
                 [&](const catalog::AlterSource& alter) { note(kSource, alter.name); },
                 [&](const catalog::DropSource& drop) { note(kSource, drop.name); },
                 [&](const catalog::DropPublication& drop) { note(kPublication, drop.name); },
                 [](const auto&) {},
             },
             step);
}

std::optional<std::string> NamedObjects::given_anew(const State& committed) const {
  for (const Object& object : objects_) {
    if (object.identify(committed, object.name).value_or(object.identity) != object.identity)
      return object.name;
  }
  return std::nullopt;
}

}  // namespace millrace::query
