#include "backup/store/s3_reply.h"

#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include <pugixml.hpp>
#include <sstream>

namespace millrace::backup {

namespace {

void check(bool holds) {
  if (!holds) throw Error(sqlstate::kStoreFailed, "the endpoint's list of objects is not one of S3");
}

// A delete marker has no size.
ObjectInfo object_in(pugi::xml_node listed, bool has_size) {
  ObjectInfo object{listed.child_value("Key")};
  absl::Time time;
  check((!has_size || absl::SimpleAtoi(listed.child_value("Size"), &object.bytes)) &&
        absl::ParseTime(absl::RFC3339_full, listed.child_value("LastModified"), &time, nullptr));
  object.modified_at = timestamp(absl::ToUnixMicros(time));
  check(object.modified_at >= Timestamp() && object.modified_at < kEndOfTime);
  return object;
}

// The element that says where the next page starts, which must be there unless this page is the last.
std::string next_in(pugi::xml_node result, const char* element) {
  if (std::string_view(result.child_value("IsTruncated")) == "false") return "";
  std::string next = result.child_value(element);
  check(!next.empty());
  return next;
}

}  // namespace

S3Page parse_s3_page(std::string_view xml) {
  pugi::xml_document document;
  check(document.load_buffer(xml.data(), xml.size()));
  const pugi::xml_node result = document.child("ListBucketResult");
  S3Page page{.next = next_in(result, "NextContinuationToken")};
  for (const pugi::xml_node listed : result.children("Contents"))
    page.objects.push_back(object_in(listed, true));
  return page;
}

S3VersionPage parse_s3_versions(std::string_view xml) {
  pugi::xml_document document;
  check(document.load_buffer(xml.data(), xml.size()));
  const pugi::xml_node result = document.child("ListVersionsResult");
  S3VersionPage page{.next_key = next_in(result, "NextKeyMarker"),
                     .next_id = result.child_value("NextVersionIdMarker")};
  for (const pugi::xml_node listed : result.children()) {
    const std::string_view kind = listed.name();
    if (kind != "Version" && kind != "DeleteMarker") continue;
    page.versions.push_back(
        {object_in(listed, kind == "Version"), listed.child_value("VersionId"), kind == "DeleteMarker"});
    check(!page.versions.back().id.empty());
  }
  return page;
}

std::vector<S3Upload> parse_s3_uploads(std::string_view xml) {
  pugi::xml_document document;
  check(document.load_buffer(xml.data(), xml.size()));
  std::vector<S3Upload> uploads;
  for (const pugi::xml_node listed : document.child("ListMultipartUploadsResult").children("Upload")) {
    uploads.push_back({listed.child_value("Key"), listed.child_value("UploadId")});
    check(!uploads.back().id.empty());
  }
  return uploads;
}

std::string parse_s3_upload_id(std::string_view xml) {
  pugi::xml_document document;
  document.load_buffer(xml.data(), xml.size());
  std::string id = document.child("InitiateMultipartUploadResult").child_value("UploadId");
  if (id.empty()) throw Error(sqlstate::kStoreFailed, "the endpoint has begun no upload");
  return id;
}

void check_s3_completed(std::string_view xml) {
  pugi::xml_document document;
  if (!document.load_buffer(xml.data(), xml.size()) || !document.child("CompleteMultipartUploadResult"))
    throw Error(sqlstate::kStoreFailed, "the upload was not completed ({})", parse_s3_error(xml).code);
}

std::string s3_completion(std::span<const std::string> tags) {
  pugi::xml_document document;
  pugi::xml_node upload = document.append_child("CompleteMultipartUpload");
  for (size_t number = 1; number <= tags.size(); ++number) {
    pugi::xml_node part = upload.append_child("Part");
    part.append_child("PartNumber").text() = number;
    part.append_child("ETag").text() = tags[number - 1].c_str();
  }
  std::ostringstream xml;
  document.save(xml, "", pugi::format_raw);
  return xml.str();
}

S3Error parse_s3_error(std::string_view xml) {
  pugi::xml_document document;
  document.load_buffer(xml.data(), xml.size());
  const pugi::xml_node error = document.child("Error");
  return {error.child_value("Code"), error.child_value("Message")};
}

}  // namespace millrace::backup
