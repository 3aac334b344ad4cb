// Finds the files that a VACUUM waits for. None of this is for the event loop.
#pragma once

#include <set>

#include "base/disk.h"
#include "partition/table/table.h"

namespace millrace::erasure {

// Those of their colocated dimensions too.
std::vector<std::string> list_trees(Disk& disk, const std::set<partition::TableId>& tables);

// All that is, or once was, a component of one of the tables.
std::set<std::string> list_components(Disk& disk, const std::set<partition::TableId>& tables);

// A file that has gone may only have moved to the trash, with its tree.
std::set<std::string> remains_of(Disk& disk, std::set<std::string> paths);

}  // namespace millrace::erasure
