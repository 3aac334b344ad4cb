// The part of Store that holds colocated dimensions.
#include <spdlog/spdlog.h>

#include <filesystem>

#include "partition/replica/colocated_store.h"

namespace millrace::partition {

ColocatedStore* Store::colocated(TableId dimension) const {
  const auto found = colocated_.find(dimension);
  return found == colocated_.end() || found->second->detached_at ? nullptr : found->second.get();
}

Store* Store::of(const TableDef& table) {
  if (table.colocate_with == 0) return this;
  ColocatedStore* const dimension = colocated(table.id);
  return dimension == nullptr ? nullptr : &dimension->rows;
}

bool Store::knows_dimensions() const {
  return std::ranges::all_of(header_.colocated, [&](const AttachedDimension& dimension) {
    return is_in_step_ && (!dimension.is_joined || dimensions_.find(dimension.id));
  });
}

void Store::maintain_dimensions(const std::shared_ptr<DimensionPool>& pool, Role role) {
  const lsm::Position durable = records_.durable_position();
  std::erase_if(colocated_, [&](const auto& entry) {
    ColocatedStore& dimension = *entry.second;
    if (dimension.detached_at && dimension.detached_at <= durable) {
      lsm::TrashBatch trash(pool->runtime);
      dimension.rows.destroy(trash);
      return true;
    }
    // Its rows are too few to fall due, and would keep the log after the records have left it.
    dimension.rows.persist_through(durable);
    if (dimension.detached_at) records_.persist_through(*dimension.detached_at);
    dimension.cache.maintain(pool, dimension.detached_at ? Role::kOther : role);
    return false;
  });
}

// The log after the stored header has all that any other dimension holds.
void Store::discard_unattached_files() try {
  const std::string tables = std::filesystem::path(directory_).parent_path();
  for (const std::string& name : scheduler_.storage()->runtime.disk().list(tables)) {
    const std::string path = fmt::format("{}/{}", tables, name);
    const auto has_it = [&](const AttachedDimension& dimension) {
      return std::ranges::count(ColocatedStore::directories_of(directory_, dimension.id), path) > 0;
    };
    if (path.starts_with(directory_ + ".") && std::ranges::none_of(header_.colocated, has_it))
      scheduler_.storage()->runtime.disk().remove(path);
  }
} catch (const Error& error) {
  spdlog::warn("files of dropped dimensions may stay until the next start: {}", error.message());
}

void Store::attach(const PartitionState& header) {
  for (const AttachedDimension& dimension : header.colocated) {
    // Opening one can fail, and must then leave no empty entry.
    if (!colocated_.contains(dimension.id)) {
      colocated_.emplace(dimension.id, std::make_unique<ColocatedStore>(scheduler_, directory_, dimension,
                                                                        on_damage_, *this));
    }
    ColocatedStore& held = *colocated_.at(dimension.id);
    held.attached = dimension;
    held.detached_at.reset();
  }
}

void Store::follow_attachments() {
  attach(header_);
  for (const auto& [id, dimension] : colocated_) {
    if (!dimension->detached_at && std::ranges::count(header_.colocated, id, &AttachedDimension::id) == 0)
      dimension->detached_at = records_.position();
  }
}

// After a restart each tree is where it was last saved, until the log has passed them all.
void Store::refresh_dimensions() {
  is_in_step_ = std::ranges::all_of(std::views::values(colocated_), [&](const auto& dimension) {
    return dimension->detached_at || dimension->position() == records_.position();
  });
  for (const auto& [id, dimension] : colocated_) {
    dimension->follow_header(is_in_step_);
    dimensions_ = dimensions_.with(id, dimension->in_effect());
  }
}

// A load may have indexes built every second, and the change log would keep them all.
void Store::let_go_of_states(std::optional<Instant> before) {
  if (before) {
    change_log_.forget_before(*before);
    open_change_log_.forget_before(*before);
  }
  refresh_dimensions();
}

}  // namespace millrace::partition
