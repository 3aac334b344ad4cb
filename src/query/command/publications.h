// CREATE, ALTER and DROP PUBLICATION.
#pragma once

#include "query/command/command.h"

namespace millrace::query {

Task<std::string> create_publication(SessionState& session, Binder& binder,
                                     const PgQuery__CreatePublicationStmt& create);
Task<std::string> alter_publication(SessionState& session, Binder& binder,
                                    const PgQuery__AlterPublicationStmt& alter);
Task<std::string> drop_publications(SessionState& session, Binder& binder, const PgQuery__DropStmt& drop);

}  // namespace millrace::query
