// Decodes arbitrary bytes as each of the documents that describe a backup, as if they had passed their
// checksum.
#include "backup/archive/manifest.h"

namespace millrace::backup {
namespace {

template <class Document>
bool decodes(const Bytes& bytes) {
  try {
    backup::from_archived<Document>(bytes);
  } catch (const Error&) {
    return false;
  }
  return true;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const Bytes bytes = Bytes::copy_of({reinterpret_cast<const char*>(data), size});
  decodes<Manifest>(bytes);
  decodes<SavedImage>(bytes);
  decodes<decltype(Contents::tables)>(bytes);
  decodes<catalog::State>(bytes);
  decodes<catalog::ByName<catalog::ReferenceTable>>(bytes);
  return 0;
}

}  // namespace millrace::backup
