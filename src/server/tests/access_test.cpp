#include "server/access.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

namespace millrace::server {
namespace {

// The example of RFC 7677.
constexpr std::string_view kServerNonce = "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
constexpr std::string_view kClientFirst = "n,,n=user,r=rOprNGfwEbeRWgbNEkqO";
constexpr std::string_view kClientFinal =
    "c=biws,r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0,p=dHzbZapWIk4jUhN+"
    "Ute9ytag9zjfMHgsqmmiz7AndVQ=";

catalog::Verifier verifier_of(std::string_view password) {
  std::string salt;
  absl::Base64Unescape("W22ZaJ0SNY7soEsUEjb6gQ==", &salt);
  return catalog::Verifier::of(password, salt);
}

std::optional<std::string> log_in(std::optional<catalog::Verifier> verifier, std::string_view server_nonce) {
  ScramExchange scram("user", std::move(verifier), std::string(server_nonce));
  scram.answer_first(kClientFirst);
  return scram.answer_final(kClientFinal);
}

TEST(Access, OtherMachinesNeedTlsAndALogin) {
  catalog::State catalog;
  EXPECT_FALSE(needs_login(catalog, {.from_loopback = true}));
  EXPECT_THROW(needs_login(catalog, {.encrypted = true}), Error);
  catalog.users["ana"] = std::make_shared<catalog::User>();
  EXPECT_TRUE(needs_login(catalog, {.from_loopback = true}));
  EXPECT_TRUE(needs_login(catalog, {.encrypted = true}));
  EXPECT_THROW(needs_login(catalog, {}), Error);
}

TEST(Scram, AcceptsOnlyTheRightPassword) {
  EXPECT_EQ(log_in(verifier_of("pencil"), kServerNonce), "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
  EXPECT_EQ(log_in(verifier_of("pen"), kServerNonce), std::nullopt);
  EXPECT_EQ(log_in(std::nullopt, kServerNonce), std::nullopt);
}

TEST(Scram, RefusesAReplay) { EXPECT_THROW(log_in(verifier_of("pencil"), "another nonce"), Error); }

TEST(Scram, DoesNotShowWhichUsersExist) {
  const auto challenge = [](std::string_view user, std::optional<catalog::Verifier> verifier) {
    return ScramExchange(user, std::move(verifier), "n").answer_first(kClientFirst);
  };
  EXPECT_EQ(challenge("a", std::nullopt), challenge("a", std::nullopt));
  EXPECT_NE(challenge("a", std::nullopt), challenge("b", std::nullopt));
  EXPECT_EQ(challenge("a", std::nullopt).size(), challenge("a", verifier_of("pencil")).size());
}

}  // namespace
}  // namespace millrace::server
