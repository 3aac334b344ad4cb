// /v1/sign-in, by which the console gets a token from the identity provider. It needs no login.
//
// The console is a public client, whose id is oidc.audience, and uses the authorization code with PKCE. The
// node passes its code on, so that the provider need not allow requests from the console's origin.
#pragma once

#include "server/http/call.h"

namespace millrace::server::http {

Task<> get_sign_in(const Call& call);
Task<> post_sign_in(const Call& call);

}  // namespace millrace::server::http
