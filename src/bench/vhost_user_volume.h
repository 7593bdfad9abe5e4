#pragma once

#include "client/client.h"
#include "runtime/io_uring_runtime.h"

namespace buddy {

// Connects to a vhost-user-blk socket, and blocks during the handshake. `on_opened` gets its
// outcome from a timer. The volume has one queue, and copies the data to and from its shared
// memory.
std::shared_ptr<AttachedVolume> open_vhost_user_volume(EventLoop& loop, const std::string& path,
                                                       VolumeId volume,
                                                       Client::Callback<void> on_opened);

}  // namespace buddy
