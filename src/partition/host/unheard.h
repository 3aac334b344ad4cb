// A partition's part in the writes that the table's clock has not heard of. See routing/unheard_write.h.
#pragma once

#include "partition/host/hosted_table.h"
#include "partition/routing/tell_of_write.h"

namespace millrace::partition {

// Puts the write in the leader's next entry.
void take_unheard(HostedTable& table, Leader& leader, UnheardWrite write);

Task<Redirects> log_unheard(Runtime& runtime, std::shared_ptr<HostedTable> table, TellOfWrites request);

}  // namespace millrace::partition
