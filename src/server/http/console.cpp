// GET /, and the files that the console loads. They are all part of the program.

#include "server/http/call.h"

#pragma clang diagnostic ignored "-Wc23-extensions"

namespace millrace::server::http {
namespace {

constexpr unsigned char kChartLibrary[] = {
#embed < chart.min.js>
};

}  // namespace

Task<bool> get_console(const Call& call) {
  if (call.request.path != "/chart.js") co_return false;
  co_await call.connection.respond({.content_type = "text/javascript; charset=utf-8"},
                                   {reinterpret_cast<const char*>(kChartLibrary), sizeof(kChartLibrary)});
  co_return true;
}

}  // namespace millrace::server::http
