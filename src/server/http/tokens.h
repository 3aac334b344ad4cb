// Tokens, which stand in for a password over HTTP.
//
// A token is its user's name and 32 random bytes. The catalog keeps only its hash, so neither a backup nor a
// node's disk gives one away, and each can be revoked by itself.
#pragma once

#include "server/http/call.h"

namespace millrace::server::http {

// The login that `token` claims, which counts only once Login::check() has found the token among its user's.
std::optional<catalog::Login> claimed_by(const std::string& token);

Task<> post_token(const Call& call);
Task<> get_tokens(const Call& call);
Task<> delete_token(const Call& call, std::string id);

}  // namespace millrace::server::http
