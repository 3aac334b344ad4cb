#include "layouts/description.h"

#include <boost/algorithm/string/erase.hpp>
#include <boost/core/demangle.hpp>

namespace millrace::layouts {
namespace {

// From "... [kValues = <a, b>]".
std::string_view values_in(std::string_view spelling) {
  constexpr std::string_view kBefore = "kValues = <";
  constexpr std::string_view kAfter = ">]";
  invariant(spelling.contains(kBefore) && spelling.ends_with(kAfter), "the compiler spells arguments so");
  spelling.remove_suffix(kAfter.size());
  return spelling.substr(spelling.find(kBefore) + kBefore.size());
}

}  // namespace

void Description::add_sample(std::string_view name, std::string_view bytes) {
  const auto numbers = bytes | std::views::transform([](char byte) { return static_cast<uint8_t>(byte); });
  lines_.insert(fmt::format("sample {}: {:02x}", name, fmt::join(numbers, "")));
}

std::string Description::name_of(const std::type_info& type) {
  return boost::erase_all_copy(boost::core::demangle(type.name()), "millrace::");
}

std::string_view Description::field_name(std::string_view spelling) {
  const std::string_view address = values_in(spelling);
  return address.substr(address.rfind('.') + 1);
}

void Description::add_enumerators(std::string_view name, std::string_view spelling) {
  for (size_t number = 0; const auto part : std::views::split(values_in(spelling), std::string_view(", "))) {
    // A number that has no name is spelled as a cast.
    if (const std::string_view value(part.begin(), part.end()); !value.starts_with('('))
      lines_.insert(fmt::format("enum {} {:2}: {}", name, number, value.substr(value.rfind(':') + 1)));
    ++number;
  }
}

}  // namespace millrace::layouts
