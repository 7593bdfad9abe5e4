#pragma once

#include <vector>

#include "command_line/output.h"
#include "common/result.h"
#include "rpc/admin.pb.h"

namespace buddy {

// The rows of `volume show` for used bytes and traffic.
std::vector<TableRow> format_usage_rows(const proto::VolumeDescription& volume);

// Prints nothing if no gateway has a client of the volume.
void print_guests(const Result<proto::GuestList>& list);

}  // namespace buddy
