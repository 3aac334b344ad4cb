// Nodes of two releases work together only if a released layout never changes. If a test here fails, see
// docs/internals/formats/README.md.
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "layouts/tests/contents.h"

namespace millrace::layouts {
namespace {

using Lines = std::set<std::string>;

Lines described(uint32_t layout) {
  Description description(layout);
  add_messages(description);
  add_stored(description);
  add_samples(description);
  return description.lines();
}

// No node sends or answers these requests any more. A node of the previous release that sends one gets an
// error.
bool is_withdrawn(const std::string& line) {
  static const std::vector<std::string> kNames{"backup.restore_and_search", "backup::RestoreAndSearch",
                                               "partition.first_record", "partition::FindFirstRecord"};
  const std::string subject = line.substr(line.find(' ') + 1);
  return std::ranges::any_of(kNames, [&](const std::string& name) {
    return subject.starts_with(name) && std::string_view(":. ").contains(subject[name.size()]);
  });
}

std::string file_of(uint32_t layout) { return fmt::format("tests/layout_{}.txt", layout); }

Lines lines_of(const std::filesystem::path& path) {
  Lines lines;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) lines.insert(line);
  return lines;
}

TEST(Layouts, TheNewestIsPinnedWhole) {
  const std::string path = file_of(newest_layout());
  const Lines now = described(newest_layout());
  if (std::getenv("MILLRACE_REWRITE")) std::ofstream(path) << fmt::format("{}\n", fmt::join(now, "\n"));
  const Lines pinned = lines_of(path);
  for (const std::string& line : now) EXPECT_TRUE(pinned.contains(line)) << path << " lacks\n" << line;
}

TEST(Layouts, NothingThatIsPinnedHasChanged) {
  for (uint32_t layout = kUnmarkedLayout; layout <= newest_layout(); ++layout) {
    const Lines pinned = lines_of(file_of(layout));
    const Lines now = described(layout);
    EXPECT_FALSE(pinned.empty()) << file_of(layout);
    for (const std::string& line : pinned)
      EXPECT_TRUE(now.contains(line) || is_withdrawn(line)) << "Layout " << layout << " no longer has\n"
                                                            << line;
  }
}

TEST(Layouts, EveryMessageInTheSourceIsDescribed) {
  constexpr std::string_view kMark = "std::string_view kName = \"";
  const Lines now = described(newest_layout());
  size_t found = 0;
  for (const std::filesystem::path& path : std::filesystem::recursive_directory_iterator("..")) {
    if (path.string().contains("/tests/") || (path.extension() != ".h" && path.extension() != ".cpp"))
      continue;
    for (const std::string& line : lines_of(path)) {
      if (!line.contains(kMark)) continue;
      const size_t begin = line.find(kMark) + kMark.size();
      const std::string start = fmt::format("message {}:", line.substr(begin, line.rfind('"') - begin));
      const auto next = now.lower_bound(start);
      EXPECT_TRUE(next != now.end() && next->starts_with(start))
          << "messages.cpp lacks the " << start << path;
      ++found;
    }
  }
  EXPECT_GT(found, 0U);
}

}  // namespace
}  // namespace millrace::layouts
