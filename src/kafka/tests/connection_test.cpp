#include "kafka/connection.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace millrace::kafka {
namespace {

constexpr std::string_view kText =
    R"(bootstrap.servers=a:1 security.protocol=sasl_ssl sasl.username=ana sasl.password="hidden \"word\"")";

catalog::SourceDef stored(const std::optional<Vault>& vault) {
  catalog::SourceDef source{.name = "meters", .table = 7};
  store_connection(parse_connection(kText), vault, source);
  return source;
}

TEST(Connection, EveryStoredFormGivesTheSameProperties) {
  const Vault vault("the cluster's secret");
  const Properties whole = whole_connection(stored(vault), 1, vault);
  EXPECT_EQ(whole.at("sasl.password"), R"(hidden "word")");
  EXPECT_EQ(whole.at("group.id"), "millrace-0000000000000001-7-meters");
  EXPECT_EQ(whole_connection(stored(std::nullopt), 1, vault), whole);
  const catalog::SourceDef as_written{0, "meters", 7, {{"connection", std::string(kText)}}};
  EXPECT_EQ(whole_connection(as_written, 1, vault), whole);
}

TEST(Connection, APasswordOpensOnlyWithItsSecretAndForItsBrokers) {
  const Vault vault("the cluster's secret");
  catalog::SourceDef source = stored(vault);
  EXPECT_FALSE(to_stored(source).view().contains("hidden"));
  EXPECT_THROW(whole_connection(source, 1, Vault("another cluster's")), Error);
  EXPECT_THROW(whole_connection(source, 1, std::nullopt), Error);
  EXPECT_NO_THROW(whole_connection(source, 2, vault));
  source.options["bootstrap.servers"] = "b:1";
  EXPECT_THROW(whole_connection(source, 1, vault), Error);
}

// A restore stores options as its backup has them.
TEST(Connection, StoredOptionsAreHeldToTheRulesOfNewOnes) {
  const auto whole_with = [](const std::string& name, std::string_view value) {
    return whole_connection({0, "meters", 7, {{"bootstrap.servers", "a:1"}, {name, std::string(value)}}}, 1,
                            {});
  };
  EXPECT_EQ(whole_with("security.protocol", "sasl_ssl")["sasl.mechanism"], "PLAIN");
  EXPECT_THROW(whole_with("sasl.mechanism", "GSSAPI"), Error);
  EXPECT_THROW(whole_with("secrets", to_bytes(Properties{{"plugin.library.paths", "x"}}).view()), Error);
}

TEST(Vault, RefusesChangedBytes) {
  const Vault vault("the cluster's secret");
  const std::string box = vault.encrypt("text", "purpose");
  EXPECT_EQ(vault.decrypt(box, "purpose"), "text");
  EXPECT_NE(vault.encrypt("text", "purpose"), box);
  for (size_t at = 0; at < box.size(); ++at) {
    std::string changed = box;
    changed[at] ^= 1;
    EXPECT_EQ(vault.decrypt(changed, "purpose"), std::nullopt);
    EXPECT_EQ(vault.decrypt(box.substr(0, at), "purpose"), std::nullopt);
  }
}

}  // namespace
}  // namespace millrace::kafka
