// GET /, and the files that the console loads. They are all part of the program.

#include "server/http/call.h"

#pragma clang diagnostic ignored "-Wc23-extensions"

namespace millrace::server::http {
namespace {

constexpr unsigned char kIndex[] = {
#embed "../console/index.html"
};
constexpr unsigned char kStyle[] = {
#embed "../console/style.css"
};
constexpr unsigned char kApi[] = {
#embed "../console/api.js"
};
constexpr unsigned char kCluster[] = {
#embed "../console/cluster.js"
};
constexpr unsigned char kDom[] = {
#embed "../console/dom.js"
};
constexpr unsigned char kEditor[] = {
#embed "../console/editor.js"
};
constexpr unsigned char kMain[] = {
#embed "../console/main.js"
};
constexpr unsigned char kResults[] = {
#embed "../console/results.js"
};
constexpr unsigned char kAddress[] = {
#embed "../console/address.js"
};
constexpr unsigned char kFollower[] = {
#embed "../console/follower.js"
};
constexpr unsigned char kSearch[] = {
#embed "../console/search.js"
};
constexpr unsigned char kWindow[] = {
#embed "../console/window.js"
};
constexpr unsigned char kAside[] = {
#embed "../console/aside.js"
};
constexpr unsigned char kLists[] = {
#embed "../console/lists.js"
};
constexpr unsigned char kSignIn[] = {
#embed "../console/sign-in.js"
};
constexpr unsigned char kChart[] = {
#embed "chart.min.js"
};

const std::map<std::string_view, std::span<const unsigned char>> kFiles = {
    {"/", kIndex},
    {"/console/style.css", kStyle},
    {"/console/api.js", kApi},
    {"/console/cluster.js", kCluster},
    {"/console/dom.js", kDom},
    {"/console/editor.js", kEditor},
    {"/console/main.js", kMain},
    {"/console/results.js", kResults},
    {"/console/address.js", kAddress},
    {"/console/follower.js", kFollower},
    {"/console/search.js", kSearch},
    {"/console/window.js", kWindow},
    {"/console/aside.js", kAside},
    {"/console/lists.js", kLists},
    {"/console/sign-in.js", kSignIn},
    {"/console/chart.js", kChart},
};

std::string_view type_of(std::string_view path) {
  if (path.ends_with(".js")) return "text/javascript; charset=utf-8";
  return path.ends_with(".css") ? "text/css; charset=utf-8" : "text/html; charset=utf-8";
}

}  // namespace

Task<bool> get_console(const Call& call) {
  const auto found = kFiles.find(call.request.path);
  if (found == kFiles.end()) co_return false;
  const auto [path, contents] = *found;
  co_await call.connection.respond(
      {.content_type = type_of(path),
       .headers = "Content-Security-Policy: default-src 'self'; img-src data:; frame-ancestors 'none'\r\n"},
      {reinterpret_cast<const char*>(contents.data()), contents.size()});
  co_return true;
}

}  // namespace millrace::server::http
