// The XML that S3 answers with.
#pragma once

#include "backup/store/object_store.h"

namespace millrace::backup {

struct S3Page {
  std::vector<ObjectInfo> objects;
  std::string next;  // The token for the next page. Empty if this is the last.
};

// Of ListObjectsV2. Throws kStoreFailed unless it is whole, since what a list leaves out may be deleted.
S3Page parse_s3_page(std::string_view xml);

struct S3Version {
  ObjectInfo object;
  std::string id;
  bool is_delete_marker = false;
};

struct S3VersionPage {
  std::vector<S3Version> versions;  // Those of one key are newest first.
  // Where the next page starts. The key is empty if this page is the last.
  std::string next_key;
  std::string next_id;
};

// Of ListObjectVersions. It throws as parse_s3_page() does.
S3VersionPage parse_s3_versions(std::string_view xml);

// An upload in parts that has not ended.
struct S3Upload {
  std::string key;
  std::string id;
};

// These three throw as parse_s3_page() does. They are of the first page of ListMultipartUploads, of
// CreateMultipartUpload, and of CompleteMultipartUpload, which can fail after it has sent status 200.
std::vector<S3Upload> parse_s3_uploads(std::string_view xml);
std::string parse_s3_upload_id(std::string_view xml);
void check_s3_completed(std::string_view xml);

// The request of CompleteMultipartUpload, for parts with these ETags.
std::string s3_completion(std::span<const std::string> tags);

// Both are empty if it is not one of S3's errors.
struct S3Error {
  std::string code;
  std::string message;
};

S3Error parse_s3_error(std::string_view xml);

}  // namespace millrace::backup
