// Reads arbitrary replies of S3, and of a credentials command.
#include "backup/store/credentials.h"
#include "backup/store/s3_reply.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view xml(reinterpret_cast<const char*>(data), size);
  millrace::backup::parse_s3_error(xml);
  try {
    if (xml.starts_with('{')) return millrace::backup::parse_credentials(xml), 0;
    if (xml.contains("Uploads")) return millrace::backup::parse_s3_uploads(xml), 0;
    if (xml.contains("Initiate")) return millrace::backup::parse_s3_upload_id(xml), 0;
    if (xml.contains("Complete")) return millrace::backup::check_s3_completed(xml), 0;
    xml.contains("ListVersionsResult") ? void(millrace::backup::parse_s3_versions(xml))
                                       : void(millrace::backup::parse_s3_page(xml));
  } catch (const millrace::Error&) {
    return 0;
  }
  return 0;
}
