#pragma once

// What SnapshotClient needs from the native client: routing, retries and flow control without an
// attachment.

#include "client/request.h"
#include "client/route_source.h"

namespace buddy {

class ReadSession {
 public:
  virtual ~ReadSession() = default;

  // `request` names a snapshot.
  virtual void submit(VolumeRequest request) = 0;
};

class ReadSessionSource {
 public:
  virtual ~ReadSessionSource() = default;

  virtual void look_up_route(const std::string& name, RouteSource::RouteCallback callback) = 0;
  // No other session of `volume` exists.
  virtual std::shared_ptr<ReadSession> open_read_session(VolumeId volume) = 0;
};

std::unique_ptr<ReadSessionSource> create_read_session_source(Runtime& runtime,
                                                              ClientOptions options);

}  // namespace buddy
