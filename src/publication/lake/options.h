// The options of a lake, in the form that catalog/model/lakes.h reads.
#pragma once

#include "catalog/model/publication.h"

namespace millrace::publication {

// As set_destination(). None of them is secret, since each node takes a bucket's keys from its environment.
void set_lake_options(catalog::PublicationDef& def, const std::map<std::string, std::string>& given);

}  // namespace millrace::publication
