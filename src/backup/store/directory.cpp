// A directory as an object store. Several machines may have mounted it.
#include <sys/stat.h>

#include <filesystem>

#include "backup/store/system_stores.h"
#include "runtime/descriptor.h"
#include "runtime/posix_disk.h"

namespace millrace::backup {
namespace {

namespace fs = std::filesystem;

void sync_file(const Descriptor& file, const fs::path& path) {
  if (fsync(file.number()) != 0) throw_io_error("sync", path.native());
}

void sync_names(const fs::path& directory) {
  sync_file(Descriptor(directory, O_RDONLY | O_DIRECTORY), directory);
}

std::optional<Bytes> read_file(const fs::path& path) {
  if (!fs::exists(path)) return std::nullopt;
  const std::shared_ptr<File> file = open_posix_file(path, OpenMode::kRead);
  return file->read(0, file->size());
}

void write_file(const fs::path& path, const fs::path& draft, const Bytes& contents) {
  try {
    const std::shared_ptr<File> file = open_posix_file(draft, OpenMode::kWrite);
    file->write(0, contents.view());
    file->sync();
    fs::rename(draft, path);
  } catch (const std::exception&) {
    std::error_code ignored;
    fs::remove(draft, ignored);
    throw;
  }
}

// Others may add and remove files meanwhile.
void add_files(const fs::path& root, const std::string& prefix, size_t enough,
               std::vector<ObjectInfo>& found) {
  std::error_code error;
  for (fs::directory_iterator next(root / prefix, error), end; next != end && found.size() < enough;
       next.increment(error)) {
    const std::string key = prefix + next->path().filename().string();
    if (key == "lost+found") continue;  // The root of a file system has it from the start.
    struct stat status{};
    if (stat(next->path().c_str(), &status) != 0) {
      if (errno != ENOENT) throw_io_error("find", next->path().native());
    } else if (S_ISDIR(status.st_mode)) {
      add_files(root, key + "/", enough, found);
    } else {
      found.emplace_back(key, status.st_size, Timestamp(std::chrono::seconds(status.st_mtime)));
    }
  }
  if (error && error != std::errc::no_such_file_or_directory)
    throw Error(sqlstate::kStoreFailed, "cannot list {}: {}", (root / prefix).native(), error.message());
}

class DirectoryStore final : public ObjectStore {
 public:
  DirectoryStore(SystemStores& stores, fs::path root) : stores_(stores), root_(std::move(root)) {}

  Task<std::optional<Bytes>> get(std::string key) override {
    return stores_.run([path = path_of(key)](std::stop_token) { return read_file(path); });
  }

  Task<> put(std::string key, Bytes contents) override {
    const fs::path draft =
        path_of(fmt::format("{}.{:016x}{}", key, stores_.runtime().random(), kDraftSuffix));
    return stores_.run([root = root_, key = fs::path(key), draft, contents](std::stop_token) {
      if (!fs::exists(draft.parent_path())) make_directory_durably(draft.parent_path());
      write_file(root / key, draft, contents);
      // Whoever made these may not have got as far as syncing them.
      for (fs::path below = key; !below.empty(); below = below.parent_path())
        sync_names(root / below.parent_path());
    });
  }

  Task<> remove(std::string key) override {
    return stores_.run([root = root_, key = fs::path(key), path = path_of(key)](std::stop_token) {
      if (!fs::exists(path)) return;
      const Descriptor parent(path.parent_path(), O_RDONLY | O_DIRECTORY);
      fs::remove(path);
      sync_file(parent, path.parent_path());
      fs::path empty = key.parent_path();
      while (empty.has_parent_path() && rmdir((root / empty).c_str()) == 0) empty = empty.parent_path();
    });
  }

  Task<std::vector<ObjectInfo>> list(std::string prefix, size_t enough) override {
    check_key(prefix);
    return stores_.run([root = root_, prefix, enough](std::stop_token) {
      std::vector<ObjectInfo> found;
      add_files(root, prefix, enough, found);
      return found;
    });
  }

 private:
  fs::path path_of(const std::string& key) const {
    check_key(key);
    return root_ / key;
  }

  SystemStores& stores_;
  fs::path root_;
};

}  // namespace

std::unique_ptr<ObjectStore> SystemStores::open_store(const Directory& directory) {
  if (directory.user != geteuid()) throw Error(sqlstate::kStoreFailed, "it runs under another account");
  return std::make_unique<DirectoryStore>(*this, directory.path);
}

}  // namespace millrace::backup
