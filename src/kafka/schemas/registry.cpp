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

// Gathers a schema's texts.
class Download {
 public:
  explicit Download(const RegistryAccess& access) : access_(access) {}

  // Adds one after those that it refers to, and gives its type. Nothing if the registry has no such schema.
  std::optional<std::string> add(const std::string& name, const std::string& path) {
    const HttpResponse response =
        or_throw(send_http({.url = access_.url + path,
                            .headers = {"Accept: application/vnd.schemaregistry.v1+json, application/json"},
                            .user = access_.user,
                            .password = access_.password,
                            .authorities = access_.authorities,
                            .timeout = 10s}));
    simdjson::dom::parser parser;
    const std::string body(response.body.view());
    const auto answer = parser.parse(body);
    int64_t code = 0;
    if (response.status == 404 && answer["error_code"].get(code) == simdjson::SUCCESS &&
        code >= kSubjectNotFound && code <= kSchemaNotFound)
      return std::nullopt;
    if (response.status != 200)
      throw Error(sqlstate::kUnavailable, "it answers {} to {}", response.status, path);

    const std::string_view text = answer["schema"];
    bytes_ += text.size();
    if (simdjson::dom::array references; answer["references"].get(references) == simdjson::SUCCESS) {
      for (const simdjson::dom::element reference : references) add_reference(reference);
    }
    texts_.push_back({name, std::string(text)});
    std::string_view type;
    return std::string(answer["schemaType"].get(type) == simdjson::SUCCESS ? type : "AVRO");
  }

  const std::vector<SchemaText>& texts() const { return texts_; }
  const std::string& missing_reference() const { return missing_reference_; }
  size_t bytes() const { return bytes_; }
  bool is_too_large() const { return bytes_ > kSchemaBytesMax || names_.size() > kReferencesMax; }

 private:
  void add_reference(simdjson::dom::element reference) {
    const std::string name(reference["name"].get_string().value());
    if (!names_.insert(name).second || is_too_large()) return;
    const std::string path = fmt::format("/subjects/{}/versions/{}?deleted=true",
                                         percent_encoded(reference["subject"].get_string().value()),
                                         reference["version"].get_int64().value());
    if (!add(name, path)) missing_reference_ = path;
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

Schemas Registry::find(const std::set<uint32_t>& ids) {
  if (known_bytes_ > kKnownBytesMax) {
    std::erase_if(known_, [&](const auto& entry) { return !ids.contains(entry.first); });
    known_bytes_ = 0;
  }
  Schemas found;
  for (const uint32_t id : ids) found.emplace(id, known_.contains(id) ? known_.at(id) : fetch(id));
  return found;
}

Result<SchemaPtr> Registry::fetch(uint32_t id) {
  Download download(access_);
  std::optional<std::string> type;
  try {
    // Ids are signed there, and it would answer a larger one as it does a wrong URL.
    if (std::in_range<int32_t>(id))
      type = download.add(fmt::format("schema {}", id), fmt::format("/schemas/ids/{}", id));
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
    return known_[id] = parse(*type, download);
  } catch (const Error& error) {
    return known_[id] = fail(error.code(), "schema {} cannot be used: {}", id, error.message());
  }
}

}  // namespace millrace::kafka
