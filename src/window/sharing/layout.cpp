#include "window/sharing/layout.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/finalized.h"
#include "consensus/group.h"

namespace millrace::window {
namespace {

// Of all sets together, since a layout must fit one log entry.
constexpr size_t kSetBytesMax = consensus::Group::kCommandBytesMax / 2;

// A set can be larger than the definitions of its views, and keeps parts of those that have been dropped.
void drop_largest_definitions(std::map<PaneSetId, Layout::Set>& sets, uint64_t version) {
  size_t bytes = 0;
  for (const auto& [id, set] : sets) bytes += set.def.size();
  while (bytes > kSetBytesMax) {
    Layout::Set& largest =
        std::ranges::max_element(sets, {}, [](const auto& set) { return set.second.def.size(); })->second;
    spdlog::warn("a pane set of {} bytes is too large beside its table's others; its views read the records",
                 largest.def.size());
    bytes -= std::exchange(largest.def, {}).size();
    largest.version = version;
  }
}

}  // namespace

Layout Layout::parse(const Bytes& bytes) {
  Reader in = bytes.view().starts_with(kLayoutMark) ? stored_reader(bytes) : Reader(bytes);
  if (in.remaining() < sizeof(kPaneFormat) || Reader(in).get<uint32_t>() != kPaneFormat) return {};
  auto layout = decode<Layout>(in);
  const auto has_own_rules = [](const Set& set) {
    return set.def.empty() ||
           std::ranges::all_of(from_bytes<PaneSetDef>(set.def).zone_digests, format::has_zone_digest);
  };
  const bool is_own = std::exchange(layout.zone_rules, format::zone_rules_id()) == format::zone_rules_id() ||
                      std::ranges::all_of(std::views::values(layout.sets), has_own_rules);
  return is_own ? std::move(layout) : Layout();
}

Bytes Layout::encoded() const {
  if (is_finalized()) return to_stored(*this);
  Buffer out;  // 0.5.1 expects no mark.
  out.set_layout(kUnmarkedLayout);
  encode(out, *this);
  return out.share();
}

Layout Layout::changes_after(uint64_t known_version) const {
  Layout changes{.version = version, .next_id = next_id};
  if (known_version == version) return changes;
  for (const auto& set : sets) {
    if (set.second.version > known_version) changes.sets.insert(changes.sets.end(), set);
  }
  return changes;
}

void Layout::revise(std::map<PaneSetId, Set> changed) {
  ++version;
  for (auto& [id, set] : changed) {
    set.version = version;
    sets.erase(id);
    if (!set.views.empty()) sets.emplace(id, std::move(set));
  }
  drop_largest_definitions(sets, version);
}

}  // namespace millrace::window
