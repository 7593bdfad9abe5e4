#pragma once

// The requests with which commands keep the gateways' vhost-user sockets current.

#include "admin/admin_client.h"

namespace buddy {

// Returns the path of the attachment's socket on the gateway's host, once that listens durably.
Result<std::string> open_socket(AdminClient& client, const std::string& gateway,
                                const std::string& endpoint);

// Has the gateways remove the sockets of the volume's ended attachments. It waits only briefly,
// because such a socket only refuses, and each gateway also checks by itself.
void remove_ended_sockets(AdminClient& client, const std::string& volume_name);

}  // namespace buddy
