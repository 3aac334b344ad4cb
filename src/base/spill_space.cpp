#include "base/spill_space.h"

#include <openssl/evp.h>
#include <openssl/rand.h>

#include <bit>

#include "base/error.h"

namespace millrace {
namespace {

// Spilling stops well before the disk is so full that writes are refused.
constexpr uint64_t kFreeBytesMin = uint64_t{1} << 30;
constexpr size_t kCipherBlockBytes = 16;
constexpr size_t kPieceBytes = size_t{256} << 10;

}  // namespace

bool SpillSpace::has_retired() {
  const std::scoped_lock lock(retiring_);
  return !retired_.empty();
}

void SpillSpace::close_retired() {
  std::unique_lock lock(retiring_);
  std::vector<Retired> closing = std::exchange(retired_, {});
  lock.unlock();
  for (auto& [file, bytes] : closing) {
    file.reset();
    used_bytes_ -= static_cast<int64_t>(bytes);
  }
}

void SpillSpace::retire(Retired file) {
  const std::scoped_lock lock(retiring_);
  retired_.push_back(std::move(file));
}

std::shared_ptr<File> SpillSpace::create() {
  const std::scoped_lock lock(naming_);
  if (!has_directory_) disk_.make_directory("spill");
  has_directory_ = true;
  // A crash here leaves one empty file, which is the next to be used.
  std::shared_ptr<File> file = disk_.open("spill/next", OpenMode::kWrite);
  disk_.remove("spill/next");
  return file;
}

// The files may have half of the space that would be free without them.
void SpillSpace::reserve(size_t bytes) {
  close_retired();
  if (disk_.free_bytes() < std::max(used_bytes() + bytes, kFreeBytesMin)) {
    throw Error(kDiskFull, "the query must spill to disk, and a node has no room beyond the {} MiB in use",
                used_bytes() >> 20);
  }
  used_bytes_ += static_cast<int64_t>(bytes);
  written_bytes_ += static_cast<int64_t>(bytes);
}

SpillFile::SpillFile(std::shared_ptr<SpillSpace> space) : space_(std::move(space)), file_(space_->create()) {
  if (RAND_bytes(key_.data(), key_.size()) != 1) throw Error(sqlstate::kInternal, "cannot make a random key");
}

// AES in counter mode, so that any range can be read.
Bytes SpillFile::apply_cipher(uint64_t offset, std::string_view bytes) const {
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher(EVP_CIPHER_CTX_new(),
                                                                               EVP_CIPHER_CTX_free);
  const auto update = [&](std::string_view in, char* out) {
    int size = 0;
    return EVP_EncryptUpdate(cipher.get(), reinterpret_cast<unsigned char*>(out), &size,
                             reinterpret_cast<const unsigned char*>(in.data()), in.size()) == 1;
  };
  const std::array<uint64_t, 2> counter{0, std::byteswap(offset / kCipherBlockBytes)};
  std::array<char, kCipherBlockBytes> skipped{};
  bool works = cipher &&
               EVP_EncryptInit_ex(cipher.get(), EVP_aes_128_ctr(), nullptr, key_.data(),
                                  reinterpret_cast<const unsigned char*>(counter.data())) == 1 &&
               update({skipped.data(), offset % kCipherBlockBytes}, skipped.data());
  Buffer out;
  out.reserve(bytes.size());
  while (works && out.size() < bytes.size()) {
    const std::string_view piece = bytes.substr(out.size(), kPieceBytes);
    works = update(piece, out.extend(piece.size()));
  }
  if (!works) throw Error(sqlstate::kInternal, "the cipher of a spill file has failed");
  return out.share();
}

Bytes SpillFile::read(uint64_t offset, size_t size) const {
  return apply_cipher(offset, file_->read(offset, size).view());
}

uint64_t SpillFile::append(std::string_view bytes) {
  space_->reserve(bytes.size());
  const uint64_t offset = size_.fetch_add(bytes.size());
  for (size_t done = 0; done < bytes.size(); done += kPieceBytes)
    file_->write(offset + done, apply_cipher(offset + done, bytes.substr(done, kPieceBytes)).view());
  return offset;
}

}  // namespace millrace
