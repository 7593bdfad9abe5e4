#pragma once

#include <list>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "client/client.h"
#include "frontend/nbd/nbd_socket.h"

namespace buddy {

// An attached volume. All of its connections submit to this one AttachedVolume, which orders their
// overlapping requests.
struct Export {
  std::shared_ptr<AttachedVolume> volume;
  std::vector<NbdSocket*> sockets;
};

// Attaches a volume for its first connection, and detaches it after its last.
class ExportTable {
 public:
  using OpenCallback = std::function<void(Result<std::shared_ptr<Export>>)>;

  // `on_detached` runs after each detach, and must not destroy the table.
  ExportTable(Client& client, bool is_attach_forced, std::function<void()> on_detached);

  // The callback may run inside this call. The table must outlive the Export.
  void open_export(const std::string& name, OpenCallback callback);
  // Does not attach. An open export is answered inside this call, without the control plane.
  void look_up_export(const std::string& name, Client::Callback<VolumeInfo> callback);
  void list_exports(Client::Callback<std::vector<std::string>> callback);

  bool has_unfinished_detach() const { return !detaching_volumes_.empty(); }

 private:
  std::shared_ptr<Export> find_usable_export(const std::string& name);
  void handle_attach_result(const std::string& name,
                            Result<std::shared_ptr<AttachedVolume>> volume);
  void close_export(const std::string& name, std::shared_ptr<AttachedVolume> volume);

  Client& client_;
  const bool is_attach_forced_;
  const std::function<void()> on_detached_;
  std::map<std::string, std::weak_ptr<Export>> exports_;
  std::map<std::string, std::vector<OpenCallback>> pending_opens_;
  std::list<std::shared_ptr<AttachedVolume>> detaching_volumes_;
  // Two gateways that both force would otherwise fence each other at every reconnect.
  std::set<std::string> fenced_names_;
};

}  // namespace buddy
