#include "consensus/tests/ledger.h"

namespace millrace::consensus {

Ledger::Ledger(Host& host, GroupId id, GroupOptions options, History& history)
    : host_(host),
      id_(id),
      options_(std::move(options)),
      history_(history),
      directory_(fmt::format("ledger-{}-{}", id.table, id.index)) {
  std::string damage;
  try {
    disk().make_directory(directory_);
    if (const auto manifest = read_document(disk(), path("manifest"), 1))
      manifest_ = from_bytes<Manifest>(*manifest);
    std::vector<std::string> paths = manifest_.files;
    for (std::string& name : paths) name = path(name);
    commands_ = read_files(paths);
    check_against_history();
  } catch (const Error& error) {
    damage = error.message();
    manifest_ = {};
  }
  group_ = &host.open(id, options_, *this);
  if (!damage.empty()) group_->rebuild(damage);
}

void Ledger::start_over() {
  on_leading(false);
  flush_.reset();
  host_.drop(id_);
  commands_.clear();
  try {
    adopt({});
  } catch (const Error& error) {
    host_.runtime().halt(error.message());
  }
  group_ = &host_.open(id_, options_, *this);
}

Ledger::Commands Ledger::read_files(const std::vector<std::string>& paths) const {
  Commands commands;
  for (const std::string& name : paths) {
    const std::optional<Bytes> contents = read_document(disk(), name, 1);
    if (!contents) throw Error(sqlstate::kDamaged, "{} is missing", name);
    commands.merge(from_bytes<Commands>(*contents));
  }
  return commands;
}

void Ledger::check_against_history() {
  if (commands_ != Commands(history_.commands.begin(), history_.commands.upper_bound(manifest_.index))) {
    history_.violations.push_back(fmt::format("the state at {} is not the history's", manifest_.index));
  }
}

Task<bool> Ledger::write(std::string command) {
  if (!group_->leading() || !group_->has_room()) co_return false;
  const Future<bool> committed(host_.runtime());
  const LogIndex index = group_->propose(Bytes::copy_of(command));
  writes_.try_emplace(index, std::move(command), committed);
  co_return co_await committed;
}

void Ledger::apply(LogIndex index, Bytes command) {
  const LogIndex previous = commands_.empty() ? 0 : commands_.rbegin()->first;
  const auto known = history_.commands.try_emplace(index, command.view()).first;
  if (known->second != command.view() || history_.commands.upper_bound(previous) != known) {
    history_.violations.push_back(fmt::format("command {} differs or is out of order", index));
  }
  commands_.emplace(index, command.view());
  if (const auto write = writes_.extract(index)) {
    if (write.mapped().first != command.view())
      history_.violations.emplace_back("a leader applied another's command");
    write.mapped().second.set(true);
  }
}

void Ledger::on_leading(bool leading) {
  for (const auto& [index, write] : std::exchange(writes_, {})) write.second.set(false);
  const Address& self = host_.runtime().network().self();
  if (leading && !history_.leaders.try_emplace(group_->term(), self).second) {
    history_.violations.push_back(fmt::format("term {} has had two leaders", group_->term()));
  }
}

void Ledger::adopt(Manifest manifest) {
  disk().sync_directory(directory_);
  write_document(disk(), path("manifest"), 1, to_bytes(manifest).view());
  for (const std::string& name : std::exchange(manifest_, std::move(manifest)).files) {
    if (std::ranges::count(manifest_.files, name) == 0) disk().remove(path(name));
  }
}

void Ledger::persist_through(LogIndex /*index*/) {
  if (flush_ || jammed || group_->applied() < awaited) return;
  flush_ = host_.runtime().after(5ms, [this] {
    flush_.reset();
    if (commands_.empty() || commands_.rbegin()->first <= manifest_.index) return;
    constexpr size_t kFilesBeforeMerge = 6;
    Manifest next = manifest_.files.size() < kFilesBeforeMerge ? manifest_ : Manifest{};
    const Commands fresh(commands_.upper_bound(next.index), commands_.end());
    next.index = commands_.rbegin()->first;
    next.files.push_back(new_name());
    try {
      write_document(disk(), path(next.files.back()), 1, to_bytes(fresh).view());
      adopt(std::move(next));
    } catch (const Error& error) {
      host_.runtime().halt(error.message());
    }
  });
}

Snapshot Ledger::snapshot() {
  Snapshot snapshot{.index = manifest_.index};
  for (const std::string& name : manifest_.files) {
    snapshot.files.push_back({name, disk().open(path(name), OpenMode::kRead)});
  }
  return snapshot;
}

Task<> Ledger::install(ReceivedSnapshot snapshot) {
  flush_.reset();
  co_await sleep(host_.runtime(), 3ms);
  Commands commands = read_files(snapshot.paths);
  disk().make_directory(directory_);
  Manifest next{.index = snapshot.index};
  for (const std::string& received : snapshot.paths) {
    next.files.push_back(new_name());
    disk().rename(received, path(next.files.back()));
  }
  adopt(std::move(next));
  commands_ = std::move(commands);
  check_against_history();
}

}  // namespace millrace::consensus
