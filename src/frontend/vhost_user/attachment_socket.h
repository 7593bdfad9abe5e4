#pragma once

#include <deque>
#include <filesystem>
#include <map>

#include "attachment/endpoint.h"
#include "frontend/vhost_user/front_end_connection.h"
#include "runtime/slot_file.h"

namespace buddy::vhost_user {

// The socket of one attachment. The protocol has no export names, so the socket's path stands for
// the token: it is secret, and no other attachment ever has it. The primary decides who may write,
// so a socket that outlasts its attachment only refuses.
//
// The token gets its process only when a queue starts, but a paused guest's memory already depends
// on the volume. So the socket also refuses a front end while an earlier one remains.
//
// A front end without a connection cannot learn that its attachment has ended, and its requests
// would wait for ever. So the record lists the connections and lasts as long as they do, and the
// next process listens until they have returned, even if the attachment has ended.
class AttachmentSocket {
 public:
  enum class State {
    kUnconfirmed,  // The primary has not yet confirmed the token.
    kInherited,    // From the previous process. The file of records has not been loaded.
    kStored,
    kEnded,  // Every connection refuses. The file and the record remain only for front ends.
  };

  struct Context {
    GatewayContext& gateway;
    DescriptorLoop& loop;
    SlotFile& file;
    // The socket may have ended or lost a connection. It must not destroy the socket.
    std::function<void()> on_changed;
  };

  AttachmentSocket(Context context, Endpoint endpoint);
  // In kInherited. Null if `record` is malformed.
  static std::unique_ptr<AttachmentSocket> decode_record(const Context& context,
                                                         const std::string& record);
  // For one in kInherited: listens at once, without the cluster, and becomes kStored. Without a
  // `slot`, the file lacks its record.
  void restore(std::optional<size_t> slot);

  const Endpoint& get_endpoint() const { return endpoint_; }
  const std::filesystem::path& get_path() const { return path_; }
  State get_state() const { return state_; }
  size_t get_connection_count() const { return connections_.size(); }
  bool has_record() const { return slot_.has_value(); }

  // Asks the primary. If the attachment exists, the socket listens and is durable before `callback`
  // succeeds. If it has ended, so has the socket.
  void check_attachment(Client::Callback<void> callback);
  // Call it periodically.
  void handle_tick();
  // Has the connections refuse every request, also those that return later.
  void end(const Error& reason);
  // For one in kEnded: leaves the file and the record to another socket of the same endpoint.
  void remove_files();
  // Stops listening, and shuts the connections down. The record remains.
  void shut_down();

  // For a replacement of the gateway. After hand_over, the socket changes neither its file nor its
  // record, and its connections continue until each is transferred.
  ReplacementRecord hand_over();
  void take_over(ReplacementRecord record);
  void list_connections_outside_groups(std::vector<TransferableConnection*>& list) const;
  void adopt_connection(const std::shared_ptr<ConnectionGroup>& group, ReplacementRecord record);

 private:
  using ConnectionList = std::list<std::unique_ptr<FrontEndConnection>>;

  struct Check {
    Client::Callback<void> callback;
    // A controller with an empty or outdated log also denies a volume. So that answer removes only
    // a socket without connections, and not when a guest may yet reconnect.
    bool trusts_absence = false;
  };

  void add_check(Check check);
  void start_check();
  void inspect_token();
  void handle_inspection(const Result<proto::AttachmentResult>& result);
  void handle_deletion();
  void fail_check(const Error& error);
  void finish_check(const Result<>& result);
  const DiskProperties& refresh_disk();
  bool awaits_front_end() const {
    return awaited_connection_count_ > 0 || !awaited_processes_.empty();
  }
  std::string encode_record() const;
  // Brings the record and the file up to date with the state and the connections.
  void update_files();
  void handle_check_timer();
  void stop_checks(const Error& reason);
  void watch_listener(FileDescriptor listener);
  Result<> start_listening();
  void remove_listener();
  void accept_connections();
  FrontEndConnection& add_connection(FileDescriptor socket);
  bool has_other_front_end(const FrontEndConnection& connection) const;
  void admit_connection(FrontEndConnection& connection);
  void remove_connection(ConnectionList::iterator connection);

  const Context context_;
  const Endpoint endpoint_;
  std::filesystem::path path_;  // Part of the record, because the gateway's directory may change.
  State state_ = State::kUnconfirmed;
  bool is_released_ = false;  // Another process has, or will have, the file and the record.
  std::optional<size_t> slot_;
  std::string stored_record_;
  // The previous process's connections. 0 once they have returned, or kCheckInterval has passed.
  size_t awaited_connection_count_ = 0;
  // Their front ends, as far as they were identified, and whether each was refused. Each is awaited
  // for as long as it runs.
  std::map<ProcessId, bool> awaited_processes_;
  Error end_reason_;  // In kEnded.
  DiskProperties disk_;
  // The stored size, and then the primary's. A cached route may have a smaller one.
  uint64_t min_size_bytes_ = 0;
  std::shared_ptr<OpenVolume> volume_;  // For the size, from the first check on.
  std::deque<Check> checks_;            // The first is in progress.
  const std::unique_ptr<Timer> check_timer_;
  std::unique_ptr<AsyncDescriptor> listener_;
  bool has_waiting_connections_ = false;
  ConnectionList connections_;
  Lifetime lifetime_;
};

}  // namespace buddy::vhost_user
