// millrace.publications
#pragma once

#include "query/service.h"

namespace millrace::publication {

// One row for each publication, for administrators. Of a destination it shows only the hosts and the topic.
query::VirtualTable publications_view(Rpc& rpc);

}  // namespace millrace::publication
