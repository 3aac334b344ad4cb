#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "backup/store/system_stores.h"

namespace millrace::backup {
namespace {

constexpr std::string_view kS3Scheme = "s3://";

bool is_made_of(std::string_view text, std::string_view punctuation) {
  return !text.empty() &&
         std::ranges::all_of(text, [&](char c) { return absl::ascii_isalnum(c) || punctuation.contains(c); });
}

std::string first_set(const Environment& environment, const char* preferred, const char* other) {
  const std::string value = environment(preferred);
  return value.empty() ? environment(other) : value;
}

std::string url_of(std::string_view bucket, std::string_view region, const Environment& environment) {
  std::string endpoint = first_set(environment, "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL");
  if (endpoint.empty()) {
    const std::string host =
        fmt::format("s3.{}.amazonaws.com{}", region, region.starts_with("cn-") ? ".cn" : "");
    // Amazon's certificate covers only one more label.
    return bucket.contains('.') ? fmt::format("https://{}/{}", host, bucket)
                                : fmt::format("https://{}.{}", bucket, host);
  }
  if (!(endpoint.starts_with("http://") || endpoint.starts_with("https://")) ||
      !is_made_of(endpoint, ":/.-_[]"))
    throw Error(sqlstate::kInvalidParameter, "AWS_ENDPOINT_URL must look like https://host:port");
  while (endpoint.ends_with('/')) endpoint.pop_back();
  return fmt::format("{}/{}", endpoint, bucket);
}

std::string read_authorities(const std::string& path) {
  if (path.empty()) return "";
  std::ostringstream text;
  if (!(text << std::ifstream(path).rdbuf()))
    throw Error(sqlstate::kInvalidParameter, "cannot read {}, which AWS_CA_BUNDLE names", path);
  return text.str();
}

Bucket parse_bucket(std::string_view path, const Environment& environment) {
  const std::string_view name = path.substr(0, path.find('/'));
  if (!is_made_of(name, ".-_") || name.starts_with('.'))
    throw Error(sqlstate::kInvalidParameter, "\"{}\" is not the name of a bucket", name);
  Bucket bucket{.region = first_set(environment, "AWS_REGION", "AWS_DEFAULT_REGION"),
                .access_key = environment("AWS_ACCESS_KEY_ID"),
                .secret_key = environment("AWS_SECRET_ACCESS_KEY"),
                .session_token = environment("AWS_SESSION_TOKEN"),
                .authorities = read_authorities(environment("AWS_CA_BUNDLE"))};
  const std::vector<std::string> parts =
      absl::StrSplit(std::string(path.substr(name.size())), '/', absl::SkipEmpty());
  for (const std::string& part : parts) {
    if (part == "." || part == "..")
      throw Error(sqlstate::kInvalidParameter, "the prefix in a bucket cannot have \"{}\" as a part", part);
    bucket.prefix += part + "/";
  }
  if ((bucket.access_key.empty() || bucket.secret_key.empty()) && environment(kCredentialsCommand).empty()) {
    throw Error(sqlstate::kInvalidParameter, "s3:// needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or {}",
                kCredentialsCommand);
  }
  if (bucket.region.empty()) bucket.region = "us-east-1";
  if (!is_made_of(bucket.region, "-_"))
    throw Error(sqlstate::kInvalidParameter, "\"{}\" is not the name of a region", bucket.region);
  bucket.url = url_of(name, bucket.region, environment);
  return bucket;
}

}  // namespace

std::string process_environment(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

Location parse_location(const std::string& text, const Environment& environment) {
  if (text.starts_with(kS3Scheme))
    return parse_bucket(std::string_view(text).substr(kS3Scheme.size()), environment);
  // "gs://lake/x" is also a valid relative path, and would be taken for one without a word.
  if (const std::string scheme = text.substr(0, text.find(":/"));
      scheme != text && is_made_of(scheme, "+-.")) {
    throw Error(sqlstate::kInvalidParameter, "{} is not supported; give a directory, or s3://bucket/prefix",
                text.substr(0, text.find_first_not_of('/', scheme.size() + 1)));
  }
  if (text.empty()) throw Error(sqlstate::kInvalidParameter, "give a directory, or s3://bucket/prefix");
  return Directory{std::filesystem::absolute(text), geteuid()};
}

}  // namespace millrace::backup
