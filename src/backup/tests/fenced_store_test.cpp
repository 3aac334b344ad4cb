// Buckets are tested against MinIO, in tests/publications/test_lakes.py.
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "backup/store/system_stores.h"
#include "runtime/descriptor.h"
#include "runtime/system_runtime.h"

namespace millrace::backup {
namespace {

TEST(FencedStore, InADirectoryALaterWriterFencesEarlierOnesAndDeletesTheirDrafts) {
  std::string path = testing::TempDir() + "fenced-XXXXXX";
  ASSERT_NE(::mkdtemp(path.data()), nullptr);
  SystemRuntime runtime({});
  SystemStores stores(runtime);
  const std::unique_ptr<FencedStore> store = stores.open(Directory{path, geteuid()});
  const auto begin = [&](const char* key, std::string_view contents) {
    std::unique_ptr<Replacement> replacement = runtime.run(store->replace(key));
    runtime.run(replacement->append(Bytes::copy_of(contents)));
    return replacement;
  };

  const auto deposed = begin("a/b", "erased");
  const auto beside = begin("a/bc", "beside");
  const auto later = begin("a/b", "ke");
  EXPECT_FALSE(later->has_predecessor());
  runtime.run(later->append(Bytes::copy_of("pt")));
  EXPECT_EQ(runtime.run(store->get("a/b")), std::nullopt);
  runtime.run(later->commit());
  runtime.run(beside->commit());
  EXPECT_THROW(runtime.run(deposed->append(Bytes::copy_of("more"))), Error);
  EXPECT_THROW(runtime.run(deposed->commit()), Error);
  EXPECT_EQ(runtime.run(store->get("a/b")).value().view(), "kept");
  EXPECT_EQ(runtime.run(store->list_all("")).size(), 2);
  EXPECT_TRUE(begin("a/b", "")->has_predecessor());
  std::filesystem::remove_all(path);
}

TEST(FencedStore, ADirectoryThatHangsFailsItsCallsAndKeepsOnlyItsOwnThreads) {
  std::string path = testing::TempDir() + "fenced-XXXXXX";
  ASSERT_NE(::mkdtemp(path.data()), nullptr);
  const std::string pipe = path + "/hangs";  // Opening it waits for its other end.
  ASSERT_EQ(::mkfifo(pipe.c_str(), 0600), 0);
  SystemRuntime runtime({});
  std::optional<Descriptor> other_end;
  {
    SystemStores stores(runtime, {.calls_per_location = 2, .locations = 2, .directory_call_time_max = 20ms});
    const std::unique_ptr<FencedStore> hung = stores.open(Directory{path, geteuid()});
    for (int call = 0; call < 5; ++call) EXPECT_THROW(runtime.run(hung->get("hangs")), Error);
    EXPECT_TRUE(runtime.run(stores.open(Directory{path + "/well", geteuid()})->list_all("")).empty());
    other_end.emplace(pipe, O_RDWR);
  }
  std::filesystem::remove_all(path);
}

}  // namespace
}  // namespace millrace::backup
