// Functions on bytea, digests, and the conversions between bytes and text. Positions count bytes.
#include "format/bytea.h"

#include <absl/strings/ascii.h>
#include <openssl/evp.h>

#include "expr/functions/define.h"
#include "expr/functions/text_search.h"
#include "format/parse.h"
#include "format/printable.h"

namespace millrace::expr {
namespace {

using Text = std::string_view;

// An argument has a view of its bytes. A result has them, unless they are a part of an argument.
template <class String>
struct ByteaOf {
  static constexpr TypeId kId = TypeId::kBytes;
  String bytes;

  explicit operator Text() const { return bytes; }
};
using Bytea = ByteaOf<Text>;
using NewBytea = ByteaOf<std::string>;

Bytea between(Bytea value, int64_t begin, int64_t end) {
  const auto within = [&](int64_t at) { return std::clamp<int64_t>(at, 0, std::ssize(value.bytes)); };
  return {value.bytes.substr(0, within(end)).substr(within(begin))};
}

Bytea substring(Bytea value, int32_t start, int32_t count) {
  if (count < 0) throw Error(errors::kBadSubstring, "negative substring length not allowed");
  return between(value, int64_t{start} - 1, int64_t{start} - 1 + count);
}

int32_t position(Bytea value, Bytea wanted) {
  const size_t at = find_text(value.bytes, wanted.bytes);
  return at == Text::npos ? 0 : static_cast<int32_t>(at) + 1;
}

template <bool kLeft, bool kRight>
Bytea trim(Bytea value, Bytea unwanted) {
  std::array<bool, 256> is_unwanted{};
  for (const uint8_t byte : unwanted.bytes) is_unwanted[byte] = true;
  Text rest = value.bytes;
  while (kLeft && !rest.empty() && is_unwanted[static_cast<uint8_t>(rest.front())]) rest.remove_prefix(1);
  while (kRight && !rest.empty() && is_unwanted[static_cast<uint8_t>(rest.back())]) rest.remove_suffix(1);
  return {rest};
}

// `index` counts from 0, in parts of which a byte has `per_byte`.
uint8_t byte_with(Bytea value, int64_t index, int per_byte) {
  const int64_t count = std::ssize(value.bytes) * per_byte;
  if (index < 0 || index >= count)
    throw Error("2202E", "index {} out of valid range, 0..{}", index, count - 1);
  return value.bytes[index / per_byte];
}

NewBytea set_byte(Bytea value, int32_t index, int32_t byte) {
  byte_with(value, index, 1);
  return {std::string(value.bytes).replace(index, 1, 1, static_cast<char>(byte))};
}

class Digest {
 public:
  // With EVP_md5() and its kin, every call would look the algorithm up under a lock.
  explicit Digest(const char* name) : name_(name), algorithm_(EVP_MD_fetch(nullptr, name, nullptr)) {}

  std::string of(Text bytes) const {
    std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
    unsigned size = 0;
    if (!algorithm_ || EVP_Digest(bytes.data(), bytes.size(), digest.data(), &size, algorithm_, nullptr) != 1)
      throw Error(sqlstate::kUnsupported, "this system's OpenSSL does not offer {}", name_);
    return {digest.begin(), digest.begin() + size};
  }

 private:
  const char* name_;
  const EVP_MD* algorithm_;
};

std::string md5(Text bytes) {
  static const Digest kMd5("MD5");
  return format::encode_hex(kMd5.of(bytes));
}

template <int kBits>
NewBytea sha(Bytea value) {
  static const std::string kName = fmt::format("SHA{}", kBits);
  static const Digest kSha(kName.c_str());
  return {kSha.of(value.bytes)};
}

struct Encoding {
  explicit Encoding(Text name) {
    const std::string lower = absl::AsciiStrToLower({name.data(), name.size()});
    if (lower == "hex") {
      encode = format::encode_hex, decode = format::decode_hex;
    } else if (lower == "base64") {
      encode = format::encode_base64, decode = format::decode_base64;
    } else if (lower == "escape") {
      encode = format::encode_escape, decode = format::decode_escape;
    } else {
      throw Error(sqlstate::kInvalidParameter, "unrecognized encoding: \"{}\"", format::printable(name, 100));
    }
  }

  std::string (*encode)(Text);
  std::string (*decode)(Text);
};

// The name of a character set, of which only letters and digits count.
struct Utf8 {
  explicit Utf8(Text name) {
    std::string plain = absl::AsciiStrToLower({name.data(), name.size()});
    std::erase_if(plain, [](char c) { return !absl::ascii_isalnum(c); });
    if (plain == "utf8" || plain == "unicode") return;
    throw Error(sqlstate::kUnsupported, "the encoding \"{}\" is not supported: only UTF8 is",
                format::printable(name, 100));
  }
};

void add_conversions_with_text(Registry& registry) {
  define(registry, "encode",
         [](Bytea value, const Encoding& encoding) { return encoding.encode(value.bytes); });
  define(registry, "decode",
         [](Text text, const Encoding& encoding) { return NewBytea{encoding.decode(text)}; });
  define(registry, "convert_to", [](Text text, const Utf8&) { return Bytea{text}; });
  define(registry, "convert_from", [](Bytea value, const Utf8&) {
    format::check_utf8(value.bytes);
    return value.bytes;
  });
  define(registry, "md5", md5);
  define(registry, "md5", [](Bytea value) { return md5(value.bytes); });
}

}  // namespace

void add_bytea(Registry& registry) {
  using enum TypeId;
  add_conversions_with_text(registry);
  define(registry, "||", [](Bytea a, Bytea b) { return NewBytea{std::string(a.bytes).append(b.bytes)}; });
  for (const char* name : {"length", "octet_length"})
    define(registry, name, [](Bytea value) {
      return static_cast<int32_t>(value.bytes.size());
    }).never_fails();
  for (const char* name : {"substr", "substring"}) {
    define(registry, name, substring);
    define(registry, name, [](Bytea value, int32_t start) {
      return between(value, int64_t{start} - 1, INT64_MAX);
    }).never_fails();
  }
  define(registry, "position", position).never_fails();
  define(registry, "btrim", trim<true, true>).never_fails();
  define(registry, "ltrim", trim<true, false>).never_fails();
  define(registry, "rtrim", trim<false, true>).never_fails();
  define(registry, "get_byte",
         [](Bytea value, int32_t index) -> int32_t { return byte_with(value, index, 1); });
  define(registry, "get_bit",
         [](Bytea value, int64_t index) -> int32_t { return byte_with(value, index, 8) >> index % 8 & 1; });
  define(registry, "set_byte", set_byte);
  define(registry, "sha224", sha<224>);
  define(registry, "sha256", sha<256>);
  define(registry, "sha384", sha<384>);
  define(registry, "sha512", sha<512>);
  for (const char* name : {"~~", "!~~", "like_escape"})
    define_refusal(registry, name, {kBytes, kBytes}, "LIKE on bytea");
  define_refusal(registry, "length", {kBytes, kText}, "length of bytea in an encoding");
}

}  // namespace millrace::expr
