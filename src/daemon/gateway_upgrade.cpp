#include "daemon/gateway_upgrade.h"

#include <algorithm>
#include <filesystem>

#include "attachment/former_attachment.h"
#include "common/log.h"
#include "daemon/daemon_loop.h"
#include "daemon/former_sessions.h"
#include "daemon/gateway_loops.h"
#include "frontend/exports/peer.h"
#include "rpc/controller_connection.h"
#include "rpc/lineage.h"
#include "runtime/file_system.h"
#include "runtime/process_identity.h"
#include "runtime/slot_file.h"
#include "runtime/socket_address.h"

namespace buddy {
namespace {

using Role = FormerSession::Role;

using MarkerMap = std::map<std::pair<std::string, std::optional<ProcessId>>, MarkerRecord>;

// A service manager may start the cluster only after this process has reported its start.
constexpr Duration kStartReportDelay = 2s;

struct SessionFile {
  std::string path;
  bool is_of_unix_socket = false;
};

// The files of a TCP address are in the default directory if state_directory was set after the
// former release had started.
std::vector<std::string> list_path_prefixes(const GatewayConfig& config,
                                            const std::string& address) {
  if (const auto socket_path = get_unix_path(address)) return {*socket_path};
  return {std::filesystem::path(config.options.state_directory) / address,
          std::filesystem::path(config.default_state_directory) / address};
}

Result<std::vector<SessionFile>> find_session_files(const GatewayConfig& config,
                                                    const std::string& address) {
  std::vector<SessionFile> files;
  for (const std::string& prefix : list_path_prefixes(config, address)) {
    for (size_t index = 0; index < GatewayLoops::kLoopCount; ++index) {
      const std::string path = prefix + (index == 0 ? "" : fmt::format(".{}", index)) + ".sessions";
      if (access(path.c_str(), F_OK) == 0) {
        files.push_back({path, get_unix_path(address).has_value()});
      } else if (errno == EACCES) {
        return make_file_error("examine", path);
      }
    }
    if (!files.empty() || access((prefix + ".sessions.converted").c_str(), F_OK) == 0) break;
  }
  return files;
}

Result<std::vector<FormerSession>> read_sessions(const SessionFile& file) {
  return read_file(file.path).and_then(std::bind_front(decode_session_file, file.path));
}

// All unidentified clients of a name share one marker, which must refuse whatever each would.
void merge_marker(MarkerMap& markers, const MarkerRecord& marker) {
  MarkerRecord& merged =
      markers.try_emplace({marker.export_name, marker.process}, marker).first->second;
  const bool is_revoked = merged.is_revoked || marker.is_revoked ||
                          merged.identity != marker.identity ||
                          (merged.former_owner != marker.former_owner &&
                           !are_owners_of_one_volume(merged.former_owner, marker.former_owner));
  if (merged.is_former_reader) merged = marker;
  merged.is_revoked = is_revoked;
}

// A marker that the file has already is from an earlier attempt, or from a later open.
Result<> append_markers(EventLoop& loop, const std::string& path, MarkerMap markers) {
  Result<> outcome;
  const auto finish = [&](const Result<>& result) {
    outcome = result;
    loop.stop();
  };
  Result<std::unique_ptr<SlotFile>> file;
  file = SlotFile::open(loop, path, [&](const Result<SlotFile::RecordMap>& records) {
    if (!records) return finish(tl::unexpected(records.error()));
    for (const auto& [slot, encoded] : *records) {
      if (const auto stored = decode_marker(encoded)) {
        markers.erase({stored->export_name, stored->process});
      }
    }
    for (const auto& [key, marker] : markers) {
      (*file)->store_record((*file)->allocate_slot(), encode_marker(marker));
    }
    (*file)->call_when_durable(finish);
  });
  RETURN_IF_ERROR(file);
  loop.run();
  return outcome;
}

// The former release may be put back until a leader of this one has admitted the process.
Result<bool> await_admission(EventLoop& loop, const GatewayConfig& config) {
  const ClientOptions& client = config.options.client;
  const auto root =
      connect_controllers(loop, client.controller_addresses, client.credential,
                          {.on_session_started = [&] { loop.stop(); }, .on_frame = [](Frame&) {}});
  const MonotonicTime report_time = loop.get_time() + kStartReportDelay;
  bool is_stopping = false;
  const auto shut_down = [&] {
    is_stopping = true;
    loop.stop();
  };
  RETURN_IF_ERROR(run_daemon_loop(loop, {}, {}, shut_down, [&] {
    if (loop.get_time() < report_time) return false;
    log_event(LogLevel::kWarning, "session_files_await_admission", "reason={:?}",
              root->get_last_error().message);
    return true;
  }));
  return !is_stopping;
}

bool is_identified(const ProcessId& process, const GatewayOptions& options) {
  const Result<PeerIdentity> identity = inspect_process(static_cast<pid_t>(process.pid));
  return identity && classify_peer(*identity, options.direct_clients).process == process;
}

// Empty if the client may continue. `others` are all sessions of the gateway.
std::string_view explain_refusal(const FormerSession& session, bool has_identity,
                                 const std::vector<FormerSession>& others) {
  if (is_snapshot_path(session.path)) {
    return session.tag.empty() ? "" : "a snapshot has no tags; open VOLUME@NAME+SNAPSHOT_ID";
  }
  if (session.must_be_refused()) return "it is fenced, or its volume has no record of it";
  if (session.role == Role::kReader && !session.tag.empty()) {
    return session.tag == "ro" ? "" : "a reader has no tag; open VOLUME+ro";
  }
  if (session.tag == "ro") return "VOLUME+ro is now read-only";
  if (session.process && session.role != Role::kReader) {
    return has_identity ? "" : "it is not a program of direct_clients on a Unix socket";
  }
  if (has_identity) return "";
  const bool has_competitor = std::ranges::any_of(others, [&](const FormerSession& other) {
    if (&other == &session || other.path != session.path) return false;
    const bool are_bare = session.tag.empty() && other.tag.empty();
    if (are_bare && other.must_be_refused()) return true;
    return session.role != Role::kReader && other.volume == session.volume &&
           ((are_bare && other.role != Role::kReader) ||
            (other.role == Role::kWriter && session.role != Role::kWriter && !other.is_abandoned));
  });
  return has_competitor ? "another client of this gateway has written or may write its volume" : "";
}

std::string_view explain_condition(const FormerSession& session) {
  if (is_snapshot_path(session.path)) return "it continues unless its snapshot has been deleted";
  if (session.role == Role::kReader) {
    return "it continues unless its volume has been deleted, or the upgrade locks the name because "
           "of another client";
  }
  if (session.role != Role::kWriter) {
    return "it has not written here, so it may lose its volume to any other client that has opened "
           "that";
  }
  if (session.process || !session.tag.empty()) {
    return "it continues if it is still its volume's last writer, which a successful write shows";
  }
  return "it continues if it is still its volume's last writer, no other client of the bare name "
         "is recorded at another gateway, and no unidentified reader here reconnects first";
}

Result<> convert_files(const std::vector<SessionFile>& files, const GatewayOptions& options) {
  const auto loop = create_event_loop();
  RETURN_IF_ERROR(loop);
  std::vector<std::unique_ptr<File>> locks;
  std::map<size_t, MarkerMap> markers_by_loop;
  for (const SessionFile& file : files) {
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
        merge_marker(markers_by_loop[GatewayLoops::get_loop_index(session.path)], *marker);
      }
    }
  }
  GatewayOptions loop_options = options;
  for (const auto& [index, markers] : markers_by_loop) {
    loop_options.loop_index = index;
    RETURN_IF_ERROR(append_markers(**loop, get_state_file_path(loop_options, "markers"), markers));
  }
  for (const SessionFile& file : files) {
    RETURN_IF_ERROR((*loop)->rename_file(file.path, file.path + ".converted"));
    log_event(LogLevel::kInfo, "session_file_converted", "path={:?}", file.path);
  }
  return {};
}

}  // namespace

Result<bool> convert_session_files(EventLoop& loop, const GatewayConfig& config) {
  std::vector<SessionFile> files;
  for (const std::string& address : config.options.listen_addresses) {
    const auto found = find_session_files(config, address);
    RETURN_IF_ERROR(found);
    files.insert(files.end(), found->begin(), found->end());
  }
  if (files.empty()) return true;
  Result<bool> is_admitted = await_admission(loop, config);
  if (is_admitted && *is_admitted) RETURN_IF_ERROR(convert_files(files, config.options));
  return is_admitted;
}

Result<UpgradeForecast> forecast_upgrade(const GatewayConfig& config) {
  const GatewayOptions& options = config.options;
  std::vector<SessionFile> files;
  for (const std::string& address : options.listen_addresses) {
    const auto found = find_session_files(config, address);
    RETURN_IF_ERROR(found);
    if (found->empty()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the clients of {} are unknown, because {}.sessions does not exist; run "
                        "this command beside release 0.3.0, with the STATE_DIRECTORY of its "
                        "process, which is /var/lib/buddy for the packaged unit",
                        address, list_path_prefixes(config, address).front());
    }
    files.insert(files.end(), found->begin(), found->end());
  }
  std::vector<FormerSession> sessions;
  std::vector<bool> identity_flags;
  for (const SessionFile& file : files) {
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
  UpgradeForecast forecast;
  for (size_t index = 0; index < sessions.size(); ++index) {
    const FormerSession& session = sessions[index];
    const std::string_view reason = explain_refusal(session, identity_flags[index], sessions);
    const std::string peer = session.peer_id.substr(0, session.peer_id.find('/'));
    const bool is_pid = !peer.empty() && std::isdigit(static_cast<unsigned char>(peer[0])) != 0;
    auto& lines = reason.empty() ? forecast.undecided_clients : forecast.refused_clients;
    lines.push_back(fmt::format("{} ({}{}): {}", session.get_export_name(), is_pid ? "pid " : "",
                                peer, reason.empty() ? explain_condition(session) : reason));
  }
  std::ranges::sort(forecast.refused_clients);
  std::ranges::sort(forecast.undecided_clients);
  return forecast;
}

}  // namespace buddy
