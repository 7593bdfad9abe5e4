#pragma once

// Opens an export for a new connection. The volume's primary decides who may write. The gateway
// adds what only it knows: who the peer is, what the name meant before, which processes have
// exited, and which connections are still open.

#include "frontend/exports/connection_group.h"
#include "frontend/gateway.h"

namespace buddy {

struct OpenedExport {
  uint64_t size_bytes = 0;
  bool is_read_only = false;
  std::shared_ptr<ExportHandle> handle;  // Null for a query.
};

struct OpenRequest {
  std::string export_name;
  // Changes nothing, so is_read_only is a prediction.
  bool is_query = false;
  // Valid while `is_waiting` returns true.
  PeerConnection* connection = nullptr;
  std::function<bool()> is_waiting;
  // Runs only while `is_waiting` returns true, possibly inside open_export.
  Client::Callback<OpenedExport> callback;
};

// Whether `error` refuses this client, and says nothing about the export's existence or health.
bool is_access_denied(const Error& error);

class ExportOpener {
 public:
  struct Context {
    Runtime& runtime;
    const GatewayOptions& options;
    Client& client;
    SnapshotClient& snapshots;
    MarkerTable& markers;
    ConnectionGroupTable& groups;
  };

  explicit ExportOpener(const Context& context);
  ~ExportOpener();

  void open_export(OpenRequest request);
  bool has_opens() const { return !openings_.empty(); }
  // Fails the opens in progress. As after a timeout, their changes may still take effect.
  void cancel_opens(const Error& error);

 private:
  class Opening;

  const Context context_;
  std::map<const Opening*, std::unique_ptr<Opening>> openings_;
};

}  // namespace buddy
