#include "daemon/gateway_upgrade.h"

#include <algorithm>
#include <filesystem>

#include "common/log.h"
#include "daemon/former_sessions.h"
#include "daemon/gateway_loops.h"
#include "frontend/exports/peer.h"
#include "rpc/lineage.h"
#include "runtime/file_system.h"
#include "runtime/process_identity.h"
#include "runtime/slot_file.h"
#include "runtime/socket_address.h"

namespace buddy {
namespace {

using Role = FormerSession::Role;

struct SessionFile {
  std::string path;
  bool is_of_unix_socket = false;
};

Result<std::vector<SessionFile>> find_session_files(const GatewayOptions& options) {
  std::vector<SessionFile> files;
  for (const std::string& address : options.listen_addresses) {
    const auto socket_path = get_unix_path(address);
    const std::string prefix =
        socket_path.value_or(std::filesystem::path(options.state_directory) / address);
    for (size_t index = 0; index < GatewayLoops::kLoopCount; ++index) {
      const std::string path = prefix + (index == 0 ? "" : fmt::format(".{}", index)) + ".sessions";
      if (access(path.c_str(), F_OK) == 0) {
        files.push_back({path, socket_path.has_value()});
      } else if (errno == EACCES) {
        return make_file_error("examine", path);
      }
    }
  }
  return files;
}

Result<std::vector<FormerSession>> read_sessions(const SessionFile& file) {
  return read_file(file.path).and_then(std::bind_front(decode_session_file, file.path));
}

// The gateway merges markers of the same name and process when it loads them.
Result<> append_markers(EventLoop& loop, const std::string& path,
                        const std::vector<MarkerRecord>& markers) {
  Result<> outcome;
  const auto finish = [&](const Result<>& result) {
    outcome = result;
    loop.stop();
  };
  Result<std::unique_ptr<SlotFile>> file;
  file = SlotFile::open(loop, path, [&](const Result<SlotFile::RecordMap>& records) {
    if (!records) return finish(tl::unexpected(records.error()));
    for (const MarkerRecord& marker : markers) {
      (*file)->store_record((*file)->allocate_slot(), encode_marker(marker));
    }
    (*file)->call_when_durable(finish);
  });
  RETURN_IF_ERROR(file);
  loop.run();
  return outcome;
}

bool is_identified(const ProcessId& process, const GatewayOptions& options) {
  const Result<PeerIdentity> identity = inspect_process(static_cast<pid_t>(process.pid));
  return identity && classify_peer(*identity, options.direct_clients).process == process;
}

// Empty if the client continues. `others` are all sessions of the gateway.
std::string_view explain_loss(const FormerSession& session, bool has_identity,
                              const std::vector<FormerSession>& others) {
  if (is_snapshot_path(session.path)) {
    return session.tag.empty() ? "" : "a snapshot has no tags; open VOLUME@NAME+SNAPSHOT_ID";
  }
  if (session.must_be_refused()) return "it is fenced, or its volume has no record of it";
  if (session.role == Role::kReader) {
    return session.tag.empty() || session.tag == "ro" ? "" : "a reader has no tag; open VOLUME+ro";
  }
  if (session.tag == "ro") return "VOLUME+ro is now read-only";
  if (session.process) {
    return has_identity ? "" : "it is not a program of direct_clients on a Unix socket";
  }
  const bool has_competitor = std::ranges::any_of(others, [&](const FormerSession& other) {
    if (&other == &session || other.volume != session.volume || other.is_ended) return false;
    const bool are_anonymous = session.tag.empty() && other.tag.empty() && !other.process;
    return (are_anonymous && other.role != Role::kReader) ||
           (other.role == Role::kWriter && !other.is_abandoned);
  });
  return has_competitor ? "another client of this gateway has written or may write its volume" : "";
}

}  // namespace

Result<> convert_session_files(const GatewayOptions& options) {
  const auto files = find_session_files(options);
  RETURN_IF_ERROR(files);
  if (files->empty()) return {};
  const auto loop = create_event_loop();
  RETURN_IF_ERROR(loop);
  std::vector<std::unique_ptr<File>> locks;
  std::map<size_t, std::vector<MarkerRecord>> markers_by_loop;
  for (const SessionFile& file : *files) {
    auto lock = (*loop)->open_file(file.path);
    RETURN_IF_ERROR(lock);
    locks.push_back(std::move(*lock));
    const auto sessions = read_sessions(file);
    RETURN_IF_ERROR(sessions);
    for (FormerSession session : *sessions) {
      // Its own marker would refuse a process that this release does not identify.
      if (session.tag_process &&
          !(file.is_of_unix_socket && is_identified(*session.tag_process, options))) {
        session.tag_process.reset();
      }
      if (const auto marker = session.make_marker()) {
        markers_by_loop[GatewayLoops::get_loop_index(session.path)].push_back(*marker);
      }
    }
  }
  GatewayOptions loop_options = options;
  for (const auto& [index, markers] : markers_by_loop) {
    loop_options.loop_index = index;
    RETURN_IF_ERROR(append_markers(**loop, get_state_file_path(loop_options, "markers"), markers));
  }
  for (const SessionFile& file : *files) {
    RETURN_IF_ERROR((*loop)->rename_file(file.path, file.path + ".converted"));
    log_event(LogLevel::kInfo, "session_file_converted", "path={:?}", file.path);
  }
  return {};
}

Result<std::vector<std::string>> list_upgrade_losses(const GatewayOptions& options) {
  const auto files = find_session_files(options);
  RETURN_IF_ERROR(files);
  std::vector<FormerSession> sessions;
  std::vector<bool> identity_flags;
  for (const SessionFile& file : *files) {
    const auto file_sessions = read_sessions(file);
    RETURN_IF_ERROR(file_sessions);
    for (const FormerSession& session : *file_sessions) {
      const ProcessState state =
          session.process ? get_process_state(*session.process) : ProcessState::kUnknown;
      if (session.is_ended || state == ProcessState::kEnded || state == ProcessState::kOtherBoot) {
        continue;
      }
      sessions.push_back(session);
      identity_flags.push_back(file.is_of_unix_socket && session.process &&
                               is_identified(*session.process, options));
    }
  }
  std::vector<std::string> lines;
  for (size_t index = 0; index < sessions.size(); ++index) {
    const FormerSession& session = sessions[index];
    const std::string_view reason = explain_loss(session, identity_flags[index], sessions);
    if (reason.empty()) continue;
    const std::string peer = session.peer_id.substr(0, session.peer_id.find('/'));
    const bool is_pid = !peer.empty() && std::isdigit(static_cast<unsigned char>(peer[0])) != 0;
    lines.push_back(fmt::format("{} ({}{}): {}", session.get_export_name(), is_pid ? "pid " : "",
                                peer, reason));
  }
  std::ranges::sort(lines);
  return lines;
}

}  // namespace buddy
