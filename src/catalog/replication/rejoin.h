// Lets a node whose history is not its cluster's begin again, without deleting what it holds.
#pragma once

#include "base/rpc.h"

namespace millrace::catalog {

// Call one of these before a node starts. Both block, and throw Error.
//
// If the node has stopped or been given up, and its cluster runs at a `join` address, this moves all that its
// directory has into a new folder there, set-aside-N. Any other node keeps its data.
Task<> set_aside_to_rejoin(Runtime& runtime, std::vector<Address> join);
// Finishes such a move, if it was interrupted.
void finish_setting_aside(Disk& disk);

// The names of those folders. It is for a worker.
std::vector<std::string> folders_set_aside(Disk& disk);

}  // namespace millrace::catalog
