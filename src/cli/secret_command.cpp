// `millrace secret`
#include "cli/command.h"
#include "cli/secret.h"
#include "runtime/descriptor.h"

namespace millrace::cli {
namespace {

int write_secret(const std::string& path) {
  const std::string line = generate_secret() + "\n";
  if (path.empty()) {
    fmt::print("{}", line);
    if (std::fflush(stdout) != 0) throw_io_error("write", "the secret");
    return EXIT_SUCCESS;
  }
  // A cluster may depend on the secret that is there.
  const Descriptor file(path, O_WRONLY | O_CREAT | O_EXCL);
  if (::write(file.number(), line.data(), line.size()) != std::ssize(line) || ::fsync(file.number()) != 0)
    throw_io_error("write", path);
  return EXIT_SUCCESS;
}

const Command kCommand("secret", "Make the secret for a new cluster", [](CLI::App& app) -> Command::Action {
  const auto path = std::make_shared<std::string>();
  app.add_option("file", *path,
                 "A new file, which only its owner can read; by default the secret is printed");
  return [path] { return write_secret(*path); };
});

}  // namespace
}  // namespace millrace::cli
