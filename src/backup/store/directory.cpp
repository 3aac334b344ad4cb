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

// Whoever made the key's directories may not have got as far as syncing them.
void sync_names_above(const fs::path& root, const fs::path& key) {
  for (fs::path below = key; !below.empty(); below = below.parent_path())
    sync_names(root / below.parent_path());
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

// A mount can hang for ever, and a caller may hold what others need.
template <class Work>
auto call(SystemStores& stores, const fs::path& root, Work work) {
  return stores.run(root, std::move(work), stores.limits().directory_call_time_max);
}

// A rename cannot be made on a condition, but it fails if its source is gone. So a replacement begins by
// making its draft, and then deletes all other drafts of its key. That also clears away what killed writers
// leave. Other accounts read these files, so they get the modes that the umask allows.
class DirectoryReplacement final : public Replacement {
 public:
  static Task<std::unique_ptr<Replacement>> begin(SystemStores& stores, fs::path root, std::string key) {
    std::string stem = key + "~";
    std::ranges::replace(stem, '/', '~');
    const fs::path draft =
        root / "_drafts" / fmt::format("{}{:016x}{}", stem, stores.runtime().random(), kDraftSuffix);
    const bool has_predecessor = co_await call(stores, root, [=, path = root / key](std::stop_token) {
      fs::create_directories(draft.parent_path());
      const int made = ::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666);
      if (made < 0) throw_io_error("create", draft.native());
      ::close(made);
      for (const fs::path& other : fs::directory_iterator(draft.parent_path())) {
        if (other != draft && other.filename().native().starts_with(stem)) fs::remove(other);
      }
      return fs::exists(path);
    });
    co_return std::make_unique<DirectoryReplacement>(stores, root, key, draft, has_predecessor);
  }

  DirectoryReplacement(SystemStores& stores, fs::path root, fs::path key, fs::path draft,
                       bool has_predecessor)
      : stores_(stores),
        root_(std::move(root)),
        key_(std::move(key)),
        draft_(std::move(draft)),
        has_predecessor_(has_predecessor) {}

  bool has_predecessor() const override { return has_predecessor_; }

  Task<> append(Bytes bytes) override {
    return call(stores_, root_, [draft = draft_, key = key_, bytes](std::stop_token) {
      if (!fs::exists(draft)) throw replaced_by_another(key.native());
      const Descriptor file(draft, O_WRONLY | O_APPEND);
      for (std::string_view left = bytes.view(); !left.empty();) {
        const ssize_t written = ::write(file.number(), left.data(), left.size());
        if (written < 0 && errno != EINTR) throw_io_error("write", draft.native());
        left.remove_prefix(std::max<ssize_t>(written, 0));
      }
      // The next descriptor might not be told that these bytes were lost.
      sync_file(file, draft);
    });
  }

  Task<> commit() override {
    return call(stores_, root_, [root = root_, draft = draft_, key = key_](std::stop_token) {
      if (!fs::exists(draft)) throw replaced_by_another(key.native());
      fs::create_directories((root / key).parent_path());
      fs::rename(draft, root / key);
      sync_names(draft.parent_path());
      sync_names_above(root, key);
    });
  }

 private:
  SystemStores& stores_;
  fs::path root_;
  fs::path key_;
  fs::path draft_;
  bool has_predecessor_;
};

class DirectoryStore final : public FencedStore {
 public:
  DirectoryStore(SystemStores& stores, fs::path root) : stores_(stores), root_(std::move(root)) {}

  Task<std::optional<Bytes>> get(std::string key) override {
    return call(stores_, root_, [path = path_of(key)](std::stop_token) { return read_file(path); });
  }

  Task<> put(std::string key, Bytes contents) override {
    const fs::path draft =
        path_of(fmt::format("{}.{:016x}{}", key, stores_.runtime().random(), kDraftSuffix));
    return call(stores_, root_, [root = root_, key = fs::path(key), draft, contents](std::stop_token) {
      if (!fs::exists(draft.parent_path())) make_directory_durably(draft.parent_path());
      write_file(root / key, draft, contents);
      sync_names_above(root, key);
    });
  }

  Task<std::unique_ptr<Replacement>> replace(std::string key) override {
    check_key(key);
    return DirectoryReplacement::begin(stores_, root_, std::move(key));
  }

  Task<> remove(std::string key) override {
    return call(stores_, root_, [root = root_, key = fs::path(key), path = path_of(key)](std::stop_token) {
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
    return stores_.run(root_, [root = root_, prefix, enough](std::stop_token) {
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

std::unique_ptr<FencedStore> SystemStores::open_store(const Directory& directory) {
  if (directory.user != geteuid()) throw Error(sqlstate::kStoreFailed, "it runs under another account");
  return std::make_unique<DirectoryStore>(*this, directory.path);
}

}  // namespace millrace::backup
