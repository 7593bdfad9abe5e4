#pragma once

// The steps of attaching and detaching, for the commands and the API.

#include "admin/admin_client.h"

namespace buddy {

enum class Transport { kNbd, kVhostUser };

struct AttachedExport {
  proto::Attachment attachment;
  proto::ProcessStatus gateway;
  std::string export_name;
  std::string address;  // An NBD URI, or the path of a vhost-user socket.
};

// An empty request.gateway() selects the only gateway. A repetition returns the same export.
Result<AttachedExport> attach_volume(AdminClient& client, const std::string& volume_name,
                                     proto::AttachmentChange::Attach request, Transport transport);

// Like AdminClient::change_attachments, and then removes the sockets of what `change` has ended.
Result<proto::AttachmentResult> change_attachments(AdminClient& client,
                                                   const std::string& volume_name,
                                                   const proto::AttachmentChange& change);

}  // namespace buddy
