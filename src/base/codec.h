// The binary form of messages, log entries and manifests.
//
// Numbers are little-endian at their own width; strings and containers have a 32-bit count first; a plain
// struct is its fields in order. Any other class takes part by defining
//   void encode(Buffer&) const;  and  static T decode(Reader&);
// Nothing is tagged. So a struct gains fields only after a Since, and only if its bytes name their layout, as
// those of to_stored() and of messages do.
#pragma once

#include <boost/pfr/core.hpp>
#include <chrono>
#include <optional>
#include <ranges>
#include <variant>

#include "base/bytes.h"
#include "base/error.h"
#include "base/layout.h"

namespace millrace {

// A field that takes no bytes. Those after it came with layout `kFirst`. An older layout leaves them out, and
// they keep their defaults when it is read.
template <uint32_t kFirst>
struct Since {
  static constexpr uint32_t kFirstLayout = kFirst;
  auto operator<=>(const Since&) const = default;
};

// A position in encoded bytes. Reading past their end throws.
class Reader {
 public:
  explicit Reader(Bytes bytes, uint32_t layout = kUnmarkedLayout)
      : bytes_(std::move(bytes)), layout_(layout) {}

  uint32_t layout() const { return layout_; }
  size_t remaining() const { return bytes_.size() - offset_; }

  std::string_view view(size_t size) {
    if (size > remaining()) [[unlikely]]
      throw Error(sqlstate::kDamaged, "encoded data ends too early");
    return {bytes_.data() + std::exchange(offset_, offset_ + size), size};
  }

  // Shares the underlying storage.
  Bytes bytes(size_t size) {
    view(size);
    return bytes_.slice(offset_ - size, size);
  }

  template <class T>
  T get() {
    T value;
    std::memcpy(&value, view(sizeof(T)).data(), sizeof(T));
    return value;
  }

 private:
  Bytes bytes_;
  uint32_t layout_;
  size_t offset_ = 0;
};

inline bool has_reached(const Buffer& out, uint32_t layout) {
  if (layout <= kUnmarkedLayout) return true;
  invariant(out.layout() != 0, "a struct that has changed goes only into bytes that name their layout");
  return out.layout() >= layout;
}

namespace codec_detail {

template <class T, template <class...> class Template>
inline constexpr bool kIs = false;
template <template <class...> class Template, class... Args>
inline constexpr bool kIs<Template<Args...>, Template> = true;

template <class T>
concept Plain = std::is_arithmetic_v<T> || std::is_enum_v<T> || std::is_same_v<T, __int128> ||
                kIs<T, std::chrono::duration> || kIs<T, std::chrono::time_point>;

template <class T>
concept PlainArray = std::ranges::contiguous_range<T> && Plain<std::ranges::range_value_t<T>>;

template <class T>
struct Element {
  using Type = T::value_type;
};
template <class T>
  requires requires { typename T::mapped_type; }
struct Element<T> {
  using Type = std::pair<typename T::key_type, typename T::mapped_type>;
};

}  // namespace codec_detail

template <class T>
void encode(Buffer& out, const T& value) {
  using namespace codec_detail;
  if constexpr (requires { value.encode(out); }) {
    value.encode(out);
  } else if constexpr (Plain<T>) {
    out.put(value);
  } else if constexpr (std::is_same_v<T, Bytes>) {
    encode(out, value.view());
  } else if constexpr (std::is_same_v<T, Error>) {
    encode(out, value.code());
    encode(out, value.message());
  } else if constexpr (kIs<T, std::optional> || kIs<T, std::shared_ptr>) {
    out.put(static_cast<bool>(value));
    if (value) encode(out, *value);
  } else if constexpr (kIs<T, std::variant>) {
    out.put(static_cast<uint8_t>(value.index()));
    std::visit([&](const auto& held) { encode(out, held); }, value);
  } else if constexpr (kIs<T, std::pair>) {
    encode(out, value.first);
    encode(out, value.second);
  } else if constexpr (PlainArray<T>) {
    out.put(static_cast<uint32_t>(value.size()));
    out.append({reinterpret_cast<const char*>(value.data()), value.size() * sizeof(*value.data())});
  } else if constexpr (std::ranges::sized_range<T>) {
    out.put(static_cast<uint32_t>(value.size()));
    for (const auto& element : value) encode(out, element);
  } else if constexpr (!std::is_empty_v<T>) {
    bool present = true;
    boost::pfr::for_each_field(value, [&]<class Field>(const Field& field) {
      if constexpr (requires { Field::kFirstLayout; }) present = has_reached(out, Field::kFirstLayout);
      if (present) encode(out, field);
    });
  }
}

template <class T>
T decode(Reader& in);

namespace codec_detail {

template <class Variant, size_t kIndex = 0>
Variant decode_alternative(Reader& in, size_t index) {
  if constexpr (kIndex == std::variant_size_v<Variant>) {
    throw Error(sqlstate::kDamaged, "encoded data has unknown kind {}", index);
  } else {
    if (index != kIndex) return decode_alternative<Variant, kIndex + 1>(in, index);
    return Variant(std::in_place_index<kIndex>, decode<std::variant_alternative_t<kIndex, Variant>>(in));
  }
}

}  // namespace codec_detail

template <class T>
T decode(Reader& in) {
  using namespace codec_detail;
  if constexpr (requires { T::decode(in); }) {
    return T::decode(in);
  } else if constexpr (std::is_same_v<T, bool>) {
    return in.get<uint8_t>() != 0;
  } else if constexpr (Plain<T>) {
    return in.get<T>();
  } else if constexpr (std::is_same_v<T, Bytes>) {
    return in.bytes(in.get<uint32_t>());
  } else if constexpr (std::is_same_v<T, Error>) {
    const auto code = decode<std::string>(in);
    return Error(code, "{}", decode<std::string>(in));
  } else if constexpr (kIs<T, std::optional>) {
    return decode<bool>(in) ? T(decode<typename T::value_type>(in)) : T();
  } else if constexpr (kIs<T, std::shared_ptr>) {
    using Held = std::remove_const_t<typename T::element_type>;
    return decode<bool>(in) ? std::make_shared<Held>(decode<Held>(in)) : nullptr;
  } else if constexpr (kIs<T, std::variant>) {
    return decode_alternative<T>(in, in.get<uint8_t>());
  } else if constexpr (kIs<T, std::pair>) {
    return T{decode<typename T::first_type>(in), decode<typename T::second_type>(in)};
  } else if constexpr (PlainArray<T>) {
    const size_t count = in.get<uint32_t>();
    const std::string_view bytes = in.view(count * sizeof(typename T::value_type));
    T values(count, typename T::value_type{});
    if (count > 0) std::memcpy(values.data(), bytes.data(), bytes.size());
    return values;
  } else if constexpr (std::ranges::sized_range<T>) {
    T values;
    for (auto left = in.get<uint32_t>(); left > 0; --left) {
      values.insert(values.end(), decode<typename Element<T>::Type>(in));
    }
    return values;
  } else {
    T value{};
    if constexpr (!std::is_empty_v<T>) {
      bool present = true;
      boost::pfr::for_each_field(value, [&]<class Field>(Field& field) {
        if constexpr (requires { Field::kFirstLayout; }) present = in.layout() >= Field::kFirstLayout;
        if (present) field = decode<Field>(in);
      });
    }
    return value;
  }
}

template <class T>
Bytes to_bytes(const T& value) {
  Buffer out;
  encode(out, value);
  return out.share();
}

template <class T>
T from_bytes(Bytes bytes, uint32_t layout = kUnmarkedLayout) {
  Reader in(std::move(bytes), layout);
  return decode<T>(in);
}

// Precedes the number of the layout. Layout 1 has neither, and nothing in it begins like this.
inline constexpr std::string_view kLayoutMark = "\xffMILLR\xff\x7f";

// As to_bytes(), for what a later release may have to read.
template <class T>
Bytes to_stored(const T& value) {
  Buffer out;
  out.append(kLayoutMark);
  out.set_layout(active_layout());
  out.put(out.layout());
  encode(out, value);
  return out.share();
}

// Activates its layout, or storing it again would lose fields. Throws kUnsupported if a later release stored
// it.
inline Reader stored_reader(Bytes bytes) {
  if (!bytes.view().starts_with(kLayoutMark)) return Reader(std::move(bytes), 1);
  Reader in(std::move(bytes));
  in.view(kLayoutMark.size());
  const auto layout = in.get<uint32_t>();
  activate_layout(layout);
  return Reader(in.bytes(in.remaining()), layout);
}

template <class T>
T from_stored(Bytes bytes) {
  Reader in = stored_reader(std::move(bytes));
  return decode<T>(in);
}

}  // namespace millrace
