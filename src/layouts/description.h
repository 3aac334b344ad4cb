// Says in text how base/codec.h encodes some types, so that a test can notice when that changes.
#pragma once

#include <fmt/ranges.h>

#include <set>
#include <typeindex>
#include <vector>

#include "base/retired.h"

namespace millrace::layouts {

class Description {
 public:
  explicit Description(uint32_t layout) : layout_(layout) {}

  // A line for each struct, enumerator, alternative and message. So a later layout can add to the last three
  // without changing a line.
  const std::set<std::string>& lines() const { return lines_; }
  uint32_t layout() const { return layout_; }

  // These three also describe all that these types hold.
  template <class... Types>
  void add_types() {
    (describe<Types>(name_of(typeid(Types))), ...);
  }
  template <class Variant>
  void add_variant(const std::string& name) {
    describe<Variant>(name);
  }
  template <class... Messages>
  void add_messages() {
    (add_message<Messages>(), ...);
  }

  // For what has an encoding of its own.
  void add_sample(std::string_view name, std::string_view bytes);

 private:
  static constexpr size_t kEnumeratorsMax = 128;

  // The compiler's spelling of these values, from which their names are taken.
  template <auto... kValues>
  static std::string_view spelled() {
    return __PRETTY_FUNCTION__;
  }

  // Only the addresses of its fields are used.
  template <class T>
  union Specimen {
    constexpr Specimen() {}
    constexpr ~Specimen() {}
    char unused = 0;
    T value;
  };
  template <class T>
  static constexpr Specimen<T> kSpecimen{};

  static std::string name_of(const std::type_info& type);
  static std::string_view field_name(std::string_view spelling);
  void add_enumerators(std::string_view name, std::string_view spelling);

  template <class Message>
  void add_message() {
    const std::string name = name_of(typeid(Message));
    std::string line = fmt::format("message {}: {}", Message::kName, describe<Message>(name));
    if constexpr (requires { typename Message::Reply; })
      line += " -> " + describe<typename Message::Reply>(name + "::Reply");
    lines_.insert(std::move(line));
  }

  // Returns what to call T. `place` is where it is used, since a variant has no name of its own.
  template <class T>
  std::string describe(const std::string& place) {
    using codec_detail::kIs;
    if constexpr (requires(const T& value, Buffer& out) { value.encode(out); } || std::is_same_v<T, Error> ||
                  std::is_same_v<T, bool> || std::is_floating_point_v<T>) {
      return name_of(typeid(T));
    } else if constexpr (std::is_same_v<T, Bytes> || std::is_same_v<T, std::string>) {
      return "bytes";
    } else if constexpr (std::is_integral_v<T> || std::is_same_v<T, __int128>) {
      return fmt::format("{}{}", std::is_unsigned_v<T> ? 'u' : 'i', sizeof(T) * 8);
    } else if constexpr (std::is_enum_v<T>) {
      return describe_enum<T>(std::make_index_sequence<kEnumeratorsMax>());
    } else if constexpr (kIs<T, std::chrono::duration>) {
      return std::is_same_v<T, std::chrono::microseconds> ? "micros" : name_of(typeid(T));
    } else if constexpr (kIs<T, std::chrono::time_point>) {
      return describe<typename T::duration>(place);
    } else if constexpr (kIs<T, std::optional> || kIs<T, std::shared_ptr>) {
      return fmt::format("optional<{}>", describe<std::remove_cvref_t<decltype(*std::declval<T>())>>(place));
    } else if constexpr (kIs<T, std::variant>) {
      return describe_variant<T>(place, std::make_index_sequence<std::variant_size_v<T>>());
    } else if constexpr (kIs<T, std::pair>) {
      return fmt::format("({}, {})", describe<std::remove_const_t<typename T::first_type>>(place),
                         describe<typename T::second_type>(place));
    } else if constexpr (std::ranges::sized_range<T>) {
      return fmt::format("[{}]", describe<std::ranges::range_value_t<T>>(place));
    } else if constexpr (std::is_empty_v<T>) {
      return describe_struct<T>(std::index_sequence<>());
    } else {
      return describe_struct<T>(std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
    }
  }

  template <class T, size_t... kNumbers>
  std::string describe_enum(std::index_sequence<kNumbers...> /*numbers*/) {
    const std::string name = name_of(typeid(T));
    add_enumerators(name, spelled<static_cast<T>(kNumbers)...>());
    return fmt::format("{} as {}", name, describe<std::underlying_type_t<T>>(name));
  }

  template <class T, size_t... kIndexes>
  std::string describe_variant(const std::string& place, std::index_sequence<kIndexes...> /*indexes*/) {
    (lines_.insert(fmt::format("variant {} {:2}: {}", place, kIndexes,
                               describe<std::variant_alternative_t<kIndexes, T>>(place))),
     ...);
    return "variant";
  }

  template <class T, size_t... kIndexes>
  std::string describe_struct(std::index_sequence<kIndexes...> /*indexes*/) {
    Fields fields{name_of(typeid(T))};
    if (described_.insert(typeid(T)).second) {
      std::ignore = (add_field(fields, field_name(spelled<&boost::pfr::get<kIndexes>(kSpecimen<T>.value)>()),
                               std::type_identity<boost::pfr::tuple_element_t<kIndexes, T>>()) &&
                     ...);
      lines_.insert(fmt::format("struct {} {{{}}}", fields.owner, fmt::join(fields.described, "; ")));
    }
    return fields.owner;
  }

  struct Fields {
    std::string owner;
    std::vector<std::string> described;
  };

  // These return whether the layout has the fields that follow.
  template <class T>
  bool add_field(Fields& fields, std::string_view name, std::type_identity<T> /*type*/) {
    fields.described.push_back(
        fmt::format("{}: {}", name, describe<T>(fmt::format("{}.{}", fields.owner, name))));
    return true;
  }
  template <uint32_t kFirst>
  bool add_field(Fields& /*fields*/, std::string_view /*name*/, std::type_identity<Since<kFirst>> /*type*/) {
    return layout_ >= kFirst;
  }
  template <class T, uint32_t kFirstWithout>
  bool add_field(Fields& fields, std::string_view name,
                 std::type_identity<Retired<T, kFirstWithout>> /*type*/) {
    return layout_ >= kFirstWithout || add_field(fields, name, std::type_identity<T>());
  }

  uint32_t layout_;
  std::set<std::type_index> described_;
  std::set<std::string> lines_;
};

}  // namespace millrace::layouts
