#include "frontend/exports/peer.h"

#include <fnmatch.h>

#include <algorithm>

#include "common/seeded_bug.h"

namespace buddy {
namespace {

constexpr size_t kMaxDescribedProgramBytes = 48;

std::string get_program_name(const std::vector<std::string>& arguments) {
  const std::string name = arguments.front().substr(arguments.front().rfind('/') + 1);
  // nbdsh executes `python3 -m nbd`.
  const bool is_nbdsh = name.starts_with("python") && arguments.size() > 1 &&
                        (arguments[1] == "-mnbd" ||
                         (arguments.size() > 2 && arguments[1] == "-m" && arguments[2] == "nbd"));
  return is_nbdsh ? "nbdsh" : name;
}

// With -persist, which may be abbreviated, another process of nbd-client reconnects.
bool is_persist_option(const std::string& argument) {
  return argument.starts_with("-p") || argument.starts_with("--p");
}

// `qemu-nbd --connect` serves only the kernel, which does not reconnect.
bool is_reexporter(const std::string& program, const std::vector<std::string>& arguments) {
  const auto is_connect_option = [](const std::string& argument) {
    return argument.starts_with("-c") || argument.starts_with("--connect");
  };
  return program == "qemu-storage-daemon" || program == "nbdkit" ||
         (program == "qemu-nbd" && std::ranges::none_of(arguments, is_connect_option));
}

}  // namespace

Peer classify_peer(const PeerIdentity& identity, const std::vector<std::string>& direct_clients) {
  if (!identity.process || identity.arguments.empty()) return {identity.description};
  const std::vector<std::string>& arguments = identity.arguments;
  const std::string program = get_program_name(arguments);
  std::string printable = program.substr(0, kMaxDescribedProgramBytes);
  std::ranges::replace_if(
      printable, [](char letter) { return letter < ' ' || letter > '~'; }, '?');
  Peer peer{fmt::format("{} ({})", printable, identity.description)};

  peer.is_reexporter = is_reexporter(program, arguments);
  const bool is_listed = std::ranges::any_of(direct_clients, [&](const std::string& pattern) {
    return fnmatch(pattern.c_str(), program.c_str(), 0) == 0;
  });
  if (!is_listed && !is_bug_seeded("relay_is_identified")) return peer;
  if (program == "nbd-client" && std::ranges::any_of(arguments, is_persist_option)) return peer;
  peer.process = identity.process;
  // The children of other programs may be different guests.
  if (program == "fio" || is_bug_seeded("child_counts_as_its_parent")) {
    peer.job_parent = identity.forking_parent;
  }
  peer.is_incoming = std::ranges::any_of(arguments, [](const std::string& argument) {
    return argument == "-incoming" || argument == "--incoming";
  });
  return peer;
}

proto::ProcessIdentity encode_process(const ProcessId& process) {
  proto::ProcessIdentity encoded;
  encoded.set_boot_hash(process.boot_hash);
  encoded.set_pid_namespace(process.pid_namespace);
  encoded.set_pid(process.pid);
  encoded.set_start_ticks(process.start_ticks);
  return encoded;
}

ProcessId decode_process(const proto::ProcessIdentity& encoded) {
  return {encoded.boot_hash(), encoded.pid_namespace(), encoded.pid(), encoded.start_ticks()};
}

std::optional<ProcessId> get_attached_process(const proto::Attachment& attachment) {
  if (!attachment.has_process()) return std::nullopt;
  return decode_process(attachment.process());
}

}  // namespace buddy
