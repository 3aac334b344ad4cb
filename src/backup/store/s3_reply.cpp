#include "backup/store/s3_reply.h"

#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include <pugixml.hpp>

namespace millrace::backup {

S3Page parse_s3_page(std::string_view xml) {
  const auto check = [](bool holds) {
    if (!holds) throw Error(sqlstate::kStoreFailed, "the endpoint's list of objects is not one of S3");
  };
  pugi::xml_document document;
  check(document.load_buffer(xml.data(), xml.size()));
  const pugi::xml_node result = document.child("ListBucketResult");
  S3Page page;
  for (const pugi::xml_node listed : result.children("Contents")) {
    ObjectInfo& object = page.objects.emplace_back(listed.child_value("Key"));
    absl::Time time;
    check(absl::SimpleAtoi(listed.child_value("Size"), &object.bytes) &&
          absl::ParseTime(absl::RFC3339_full, listed.child_value("LastModified"), &time, nullptr));
    object.modified_at = timestamp(absl::ToUnixMicros(time));
    check(object.modified_at >= Timestamp() && object.modified_at < kEndOfTime);
  }
  if (std::string_view(result.child_value("IsTruncated")) != "false") {
    page.next = result.child_value("NextContinuationToken");
    check(!page.next.empty());
  }
  return page;
}

S3Error parse_s3_error(std::string_view xml) {
  pugi::xml_document document;
  document.load_buffer(xml.data(), xml.size());
  const pugi::xml_node error = document.child("Error");
  return {error.child_value("Code"), error.child_value("Message")};
}

}  // namespace millrace::backup
