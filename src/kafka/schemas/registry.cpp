#include "kafka/schemas/registry.h"

#include <simdjson.h>

#include "runtime/http_client.h"

namespace millrace::kafka {
namespace {

constexpr size_t kReferencesMax = 100;
constexpr size_t kKnownBytesMax = 2 * kSchemaBytesMax;
// The code between these is for a version.
constexpr int64_t kSubjectNotFound = 40401;
constexpr int64_t kSchemaNotFound = 40403;

// A JSON Schema only says which messages are valid, and the table decides that here.
class JsonSchema final : public MessageSchema {
 public:
  void print_json(std::string_view body, Buffer& out, const Wanted& /*wanted*/) const override {
    out.append(body);
  }
};

// The prefix of a subject such as ":.north:readings-value". It is empty for the default context.
std::string context_of(std::string_view subject) {
  return std::string(subject.starts_with(":.") ? subject.substr(0, subject.find(':', 1) + 1) : "");
}

// Gathers a schema's texts.
class Download {
 public:
  explicit Download(const RegistryAccess& access) : access_(access) {}

  // Gives the schema's type. Nothing if the registry has no such schema.
  std::optional<std::string> add(const std::string& subject, uint32_t id) {
    const std::string path = fmt::format("/schemas/ids/{}", id);
    const std::string name = fmt::format("schema {}", id);
    simdjson::dom::parser parser;
    std::optional<simdjson::dom::element> answer = get(path + "?subject=" + percent_encoded(subject), parser);
    // The subject is not named after the topic. The id is then one of the context that the URL names.
    if (!answer) answer = get(path, parser);
    return answer.transform(
        [&](simdjson::dom::element found) { return add(name, found, find_context(subject, id)); });
  }

  const std::vector<SchemaText>& texts() const { return texts_; }
  const std::string& missing_reference() const { return missing_reference_; }
  size_t bytes() const { return bytes_; }
  bool is_too_large() const { return bytes_ > kSchemaBytesMax || names_.size() > kReferencesMax; }

 private:
  HttpResponse request(const std::string& path) const {
    return or_throw(
        send_http({.url = access_.url + path,
                   .headers = {"Accept: application/vnd.schemaregistry.v1+json, application/json"},
                   .user = access_.user,
                   .password = access_.password,
                   .authorities = access_.authorities,
                   .timeout = 10s}));
  }

  // Nothing if the registry says that it has no such subject or schema.
  std::optional<simdjson::dom::element> get(const std::string& path, simdjson::dom::parser& parser) const {
    const HttpResponse response = request(path);
    auto answer = parser.parse(std::string(response.body.view()));
    int64_t code = 0;
    if (response.status == 404 && answer["error_code"].get(code) == simdjson::SUCCESS &&
        code >= kSubjectNotFound && code <= kSchemaNotFound)
      return std::nullopt;
    if (response.status != 200)
      throw Error(sqlstate::kUnavailable, "it answers {} to {}", response.status, path);
    return answer.value();
  }

  // Only the list of a schema's subjects says in which context the registry found it. Where no context has
  // the subject, it gives the default one's schema of that id, which may be another's. So that is refused.
  std::string find_context(const std::string& subject, uint32_t id) const {
    if (access_.url.contains("/contexts/")) return "";
    simdjson::dom::parser parser;
    const HttpResponse contexts = request("/contexts");
    if (contexts.status == 404 ||
        (contexts.status == 200 &&
         parser.parse(std::string(contexts.body.view())).get_array().value().size() <= 1))
      return "";
    const std::string path =
        fmt::format("/schemas/ids/{}/versions?subject={}&deleted=true", id, percent_encoded(subject));
    if (const auto versions = get(path, parser)) {
      for (const simdjson::dom::element version : versions->get_array()) {
        const std::string_view listed = version["subject"];
        if (context_of(listed) + subject == listed) return context_of(listed);
      }
    }
    throw Error(sqlstate::kUnavailable,
                "it may have several contexts, and none has schema {} under the subject {}; end its URL with "
                "/contexts/NAME, or with /contexts/:.: for the default one",
                id, subject);
  }

  // Adds one after those that it refers to, and gives its type.
  std::string add(const std::string& name, simdjson::dom::element answer, const std::string& context) {
    const std::string_view text = answer["schema"];
    bytes_ += text.size();
    if (simdjson::dom::array references; answer["references"].get(references) == simdjson::SUCCESS) {
      for (const simdjson::dom::element reference : references) add_reference(reference, context);
    }
    texts_.push_back({name, std::string(text)});
    std::string_view type;
    return std::string(answer["schemaType"].get(type) == simdjson::SUCCESS ? type : "AVRO");
  }

  // A subject that names no context is in that of the schema which refers to it.
  void add_reference(simdjson::dom::element reference, const std::string& context) {
    const std::string name(reference["name"].get_string().value());
    if (!names_.insert(name).second || is_too_large()) return;
    std::string subject(reference["subject"].get_string().value());
    if (context_of(subject).empty()) subject.insert(0, context);
    const std::string path = fmt::format("/subjects/{}/versions/{}?deleted=true", percent_encoded(subject),
                                         reference["version"].get_int64().value());
    simdjson::dom::parser parser;
    if (const auto answer = get(path, parser)) {
      add(name, *answer, context_of(subject));
    } else {
      missing_reference_ = path;
    }
  }

  const RegistryAccess& access_;
  std::vector<SchemaText> texts_;
  std::set<std::string> names_;
  std::string missing_reference_;
  size_t bytes_ = 0;
};

SchemaPtr parse(std::string_view type, const Download& download) {
  if (download.is_too_large())
    throw Error(sqlstate::kLimitExceeded, "it has over {} MiB or {} references", kSchemaBytesMax >> 20,
                kReferencesMax);
  if (type == "AVRO") return parse_avro_schema(download.texts());
  if (type == "PROTOBUF") return parse_protobuf_schema(download.texts());
  if (type == "JSON") return std::make_shared<JsonSchema>();
  throw Error(sqlstate::kUnsupported, "it is of an unknown type");
}

}  // namespace

Schemas Registry::find(const SchemaIds& ids) {
  if (known_bytes_ > kKnownBytesMax) {
    for (auto& [subject, schemas] : known_) {
      std::erase_if(schemas, [&](const auto& entry) {
        return !ids.contains(subject) || !ids.at(subject).contains(entry.first);
      });
    }
    known_bytes_ = 0;
  }
  Schemas found;
  for (const auto& [subject, of_subject] : ids) {
    const SchemasOfSubject& known = known_[subject];
    for (const uint32_t id : of_subject)
      found[subject].emplace(id, known.contains(id) ? known.at(id) : fetch(subject, id));
  }
  return found;
}

Result<SchemaPtr> Registry::fetch(const std::string& subject, uint32_t id) {
  Download download(access_);
  std::optional<std::string> type;
  try {
    // Ids are signed there, and it would answer a larger one as it does a wrong URL.
    if (std::in_range<int32_t>(id)) type = download.add(subject, id);
  } catch (const simdjson::simdjson_error&) {
    throw Error(sqlstate::kUnavailable, "its answer for schema {} is not a registry's", id);
  }
  // That is not remembered, since the id may yet be given out.
  if (!type) return fail(sqlstate::kInvalidText, "the registry has no schema {}", id);
  if (!download.missing_reference().empty())
    return fail(sqlstate::kInvalidText, "schema {} refers to {}, which the registry lacks", id,
                download.missing_reference());
  known_bytes_ += download.bytes();
  try {
    return known_[subject][id] = parse(*type, download);
  } catch (const Error& error) {
    return known_[subject][id] = fail(error.code(), "schema {} cannot be used: {}", id, error.message());
  }
}

}  // namespace millrace::kafka
