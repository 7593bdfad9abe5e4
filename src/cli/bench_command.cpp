// `buddy bench`: the verifying load generator.

#include <fstream>
#include <iostream>
#include <map>
#include <random>

#include "admin/admin_client.h"
#include "bench/bench.h"
#include "command_line/command.h"
#include "config/client_config.h"
#include "runtime/process_identity.h"

namespace buddy {
namespace {

// Like a gateway, the bench holds its requests through an outage.
constexpr Duration kIoTimeout = 30min;
constexpr Duration kStartDelay = 50ms;
constexpr uint32_t kMaxTemporaryVolumeCount = 10'000;

// Fails if writing `path` would destroy anything but an earlier output, which starts with `prefix`.
Result<> check_replaceable(const std::string& path, std::string_view prefix, const char* option) {
  if (std::error_code ignored; !std::filesystem::is_regular_file(path, ignored)) return {};
  std::ifstream file(path, std::ios::binary);
  std::string start(prefix.size(), '\0');
  file.read(start.data(), static_cast<std::streamsize>(start.size()));
  if (file.is_open() && (file.gcount() == 0 || start == prefix)) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} exists, and was not written by `buddy bench {}`: choose another path, or "
                    "move it away",
                    path, option);
}

// Binds an option whose value is one of the keys of `choices`.
template <typename Value>
void add_choice(OptionList& options, std::string name, Value& target, std::string description,
                const std::map<std::string, Value>& choices) {
  std::string keys;
  std::string default_key;
  for (const auto& [key, value] : choices) {
    keys += (keys.empty() ? "" : "|") + key;
    if (value == target) default_key = key;
  }
  const auto parse = [choices, keys](const std::string& text) -> Result<Value> {
    if (const auto choice = choices.find(text); choice != choices.end()) return choice->second;
    return make_error(ErrorCode::kInvalidArgument, "invalid value '{}': expected {}", text, keys);
  };
  options.add_parsed(std::move(name), target, std::move(description), keys, parse,
                     [&](const Value&) { return default_key; });
}

Result<std::set<std::string>> read_names(const std::string& path) {
  std::ifstream file(path);
  if (!file) return make_error(ErrorCode::kNotFound, "cannot open {}", path);
  return std::set<std::string>(std::istream_iterator<std::string>(file), {});
}

Result<GatewayTarget> read_gateway_target(const std::string& address, const std::string& path) {
  const auto words = read_names(path);
  RETURN_IF_ERROR(words);
  GatewayTarget target{.address = address};
  for (const std::string& word : *words) {
    const std::optional<Endpoint> endpoint = parse_endpoint(word);
    if (!endpoint) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} has {:?}, expected exports of `buddy volume attach --json`", path,
                        word);
    }
    target.endpoints[endpoint->volume_name] = *endpoint;
  }
  return target;
}

Result<GatewayTarget> read_socket_target(const std::string& config_path, const std::string& path) {
  const auto words = read_names(path);
  RETURN_IF_ERROR(words);
  const auto admin = AdminClient::connect(config_path);
  RETURN_IF_ERROR(admin);
  GatewayTarget target;
  for (const std::string& word : *words) {
    const size_t separator = word.find('=');
    if (separator == std::string::npos) {
      return make_error(ErrorCode::kInvalidArgument, "{} has {:?}, expected VOLUME=SOCKET", path,
                        word);
    }
    const std::string name = word.substr(0, separator);
    proto::AdminRequest request;
    request.mutable_show_volume()->set_name(name);
    const auto reply = (*admin)->call(request);
    RETURN_IF_ERROR(reply);
    target.endpoints[name] = {name, VolumeId{reply->volume().id()}};
    target.sockets[name] = word.substr(separator + 1);
  }
  return target;
}

Result<> create_volumes(const std::string& config_path, const std::vector<std::string>& names,
                        uint64_t size_bytes) {
  const auto admin = AdminClient::connect(config_path);
  RETURN_IF_ERROR(admin);
  proto::AdminRequest request;
  for (const std::string& name : names) {
    proto::VolumeSpecification& volume = *request.mutable_create_volumes()->add_volumes();
    volume.set_name(name);
    volume.set_size_bytes(size_bytes);
  }
  RETURN_IF_ERROR((*admin)->call(request));
  return {};
}

Result<> delete_volumes(const std::string& config_path, const std::vector<std::string>& names) {
  const auto admin = AdminClient::connect(config_path);
  RETURN_IF_ERROR(admin);
  for (const std::string& name : names) {
    RETURN_IF_ERROR((*admin)->delete_volume(name, /*is_forced=*/true));
  }
  return {};
}

class BenchCommand : public Command {
  void declare_options(OptionList& options) override {
    declare_volume_options(options);
    declare_load_options(options);
    declare_measurement_options(options);
  }

  void declare_volume_options(OptionList& options) {
    options.add("--volume", bench_.volume_names, "Existing volumes, empty or written by bench");
    options.add("--prefix", prefix_, "Likewise, the volumes PREFIX0, PREFIX1, ...");
    options.add("--count", volume_count_, "Number of volumes, with --prefix or temporary ones");
    options.add_size("--size", volume_bytes_,
                     "Size of the temporary volumes, used without --volume and --prefix");
    options.add("--slice-index", bench_.slice_index, "This process's share of the volumes");
    options.add("--slice-count", bench_.slice_count, "Number of processes that share the load");
    options.add("--threads", bench_.thread_count, "Event loops, each with its own client");
    options.add("--zone", client_.zone, "The zone in which this client runs");
    options.add_flag(
        "--force", bench_.is_forced,
        "Overwrite data that bench did not write, and fence any other attached client");
    options.add("--gateway", gateway_address_,
                "Send the load over NBD to unix:PATH or HOST:PORT, or over vhost-user. Needs "
                "--endpoints and --force");
    options.add_path("--endpoints", endpoints_path_,
                     "File with each volume's export from `buddy volume attach --json`, or with "
                     "VOLUME=SOCKET for vhost-user");
    options.add_flag("--prefill", bench_.should_prefill, "Write every volume completely first");
    options.add_flag("--prefilled", bench_.is_prefilled, "Require the data of an earlier prefill");
  }

  void declare_load_options(OptionList& options) {
    TrafficOptions& traffic = bench_.traffic;
    options.add_duration("--duration", bench_.duration, "Length of the load");
    options.add("--rate", traffic.requests_per_second, "Requests per second over all slices");
    options.add("--queue-depth", bench_.queue_depth,
                "Run a closed loop with this many requests per volume instead of --rate");
    options.add("--write-fraction", traffic.write_fraction, "Share of writes in the requests");
    add_choice(options, "--pattern", traffic.pattern, "Choice of offsets",
               {{"realistic", AccessPattern::kRealistic},
                {"random", AccessPattern::kRandom},
                {"sequential", AccessPattern::kSequential}});
    add_choice(options, "--profile", traffic.has_mixed_sizes,
               "Request sizes: --block-size, or 4 KiB to 512 KiB",
               {{"small", false}, {"mixed", true}});
    options.add_size("--block-size", traffic.request_bytes, "Request size of the small profile");
    options.add("--unaligned-fraction", traffic.unaligned_fraction,
                "Share of sub-block requests in the realistic pattern");
    options.add_size("--working-set", traffic.working_set_bytes,
                     "Bytes of each volume that the load uses; 0 is all");
    options.add("--seed", traffic.seed, "Selects each volume's rate");
    options.add("--start-at", start_unix_seconds_, "Unix time at which the load starts");
    options.add_flag("--wait-for-start", should_wait_for_start_,
                     "Print \"ready\", then read the start time from standard input");
    options.add_duration("--io-timeout", client_.io_timeout, "When a request fails");
    options.add_duration("--completion-timeout", bench_.completion_timeout,
                         "Outside the load, fail when nothing completes for this long");
  }

  void declare_measurement_options(OptionList& options) {
    ProbeOptions& probes = bench_.probes;
    options.add_duration("--probe-interval", probes.interval,
                         "Write to each volume that had no write for this long; 0 is never");
    options.add_duration("--probe-at", probes.fault_times,
                         "Fault times, from the start, after which every volume is probed once");
    options.add("--probe-fraction", probes.volume_fraction,
                "Share of volumes that --probe-at probes");
    options.add_duration("--probe-delay", probes.delay, "From a fault time to its first probe");
    options.add_duration("--probe-spread", probes.spread, "From a fault's first probe to its last");
    options.add_duration("--changes-from", bench_.changes_start,
                         "Start of the period in which distinct changed bytes are counted");
    options.add_duration("--changes-until", changes_end_, "End of that period");
    options.add_path("--affected", affected_path_,
                     "File that names the affected volumes [default: those that have stalled]");
    add_choice(options, "--verify", bench_.verify_scope, "What to read back after the load",
               {{"none", VerifyScope::kNone},
                {"written", VerifyScope::kWritten},
                {"all", VerifyScope::kAll}});
    options.add_duration("--sample-interval", bench_.sample_interval, "Resolution of the timeline");
    options.add_path("--output", output_path_, "Write the result to this JSON file");
    options.add_path("--history", history_path_,
                     "Record every request in this file (48 bytes each)");
  }

  Result<> check_arguments() const override {
    if (gateway_address_.empty() != endpoints_path_.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "give both --gateway and --endpoints, or none");
    }
    if (!gateway_address_.empty() && !bench_.is_forced) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--gateway {} needs --force, because the bench cannot check for other data "
                        "through a gateway",
                        gateway_address_);
    }
    if (!bench_.volume_names.empty() || (!prefix_.empty() && volume_count_ > 0)) return {};
    if (volume_count_ == 0 || volume_count_ > kMaxTemporaryVolumeCount || bench_.slice_count != 1) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--count {} --slice-count {}: without --prefix, expected 1 to {} volumes "
                        "and one slice",
                        volume_count_, bench_.slice_count, kMaxTemporaryVolumeCount);
    }
    return {};
  }

  Result<> run(const GlobalOptions& global) override {
    const auto config = global.get_config_path().and_then(load_client_config);
    RETURN_IF_ERROR(config);
    const std::string zone = client_.zone;
    apply_client_config(*config, global.config_path, client_);
    client_.zone = zone;
    client_.description = "bench " + describe_own_process();
    bench_.changes_end = changes_end_.value_or(Duration::max());
    if (!affected_path_.empty()) {
      auto names = read_names(affected_path_);
      RETURN_IF_ERROR(names);
      bench_.affected_volumes = std::move(*names);
    }
    if (!gateway_address_.empty()) {
      auto target = gateway_address_ == "vhost-user"
                        ? read_socket_target(global.config_path, endpoints_path_)
                        : read_gateway_target(gateway_address_, endpoints_path_);
      RETURN_IF_ERROR(target);
      bench_.gateway = std::move(*target);
    }
    if (!prefix_.empty()) add_numbered_volumes();
    if (!bench_.volume_names.empty()) return run_and_report(global);
    return run_on_temporary_volumes(global);
  }

  Result<> run_on_temporary_volumes(const GlobalOptions& global) {
    prefix_ = fmt::format("bench-{:08x}-", std::random_device()());
    add_numbered_volumes();
    RETURN_IF_ERROR(create_volumes(global.config_path, bench_.volume_names, volume_bytes_));
    const Result<> outcome = run_and_report(global);
    const Result<> deletion = delete_volumes(global.config_path, bench_.volume_names);
    return outcome ? deletion : outcome;
  }

  void add_numbered_volumes() {
    for (uint32_t index = 0; index < volume_count_; ++index) {
      bench_.volume_names.push_back(prefix_ + std::to_string(index));
    }
  }

  Result<> run_and_report(const GlobalOptions& global) {
    RETURN_IF_ERROR(check_replaceable(output_path_, R"({"format_version":)", "--output"));
    RETURN_IF_ERROR(check_replaceable(
        history_path_, {reinterpret_cast<const char*>(&kHistoryMagic), sizeof(kHistoryMagic)},
        "--history"));
    // Opened first, so that a bad path does not cost a whole run.
    std::ofstream output;
    if (!output_path_.empty()) output.open(output_path_);
    if (!output) return make_error(ErrorCode::kIoError, "cannot create {}", output_path_);
    Result<std::unique_ptr<HistoryWriter>> history;
    if (!history_path_.empty()) history = HistoryWriter::create(history_path_);
    RETURN_IF_ERROR(history);

    const auto result =
        run_bench(bench_, client_, history->get(), [this] { return choose_start_time(); });
    RETURN_IF_ERROR(result);
    fmt::print("{}", global.is_json ? format_bench_json(*result) : format_bench_summary(*result));
    if (output.is_open() && !(output << format_bench_json(*result) << std::flush)) {
      return make_error(ErrorCode::kIoError, "cannot write {}", output_path_);
    }
    if (*history) RETURN_IF_ERROR((*history)->close());
    if (result->is_correct()) return {};
    return make_error(ErrorCode::kDamaged,
                      "{} wrong reads, {} lost writes, {} client errors, {} unfinished requests",
                      result->wrong_reads.count, result->lost_writes.count,
                      result->client_errors.count, result->unfinished_count);
  }

  Result<WallTime> choose_start_time() {
    if (should_wait_for_start_) {
      std::cout << "ready\n" << std::flush;
      if (!(std::cin >> start_unix_seconds_.emplace())) {
        return make_error(ErrorCode::kCancelled, "standard input held no start time");
      }
    }
    const WallTime now = std::chrono::system_clock::now();
    if (!start_unix_seconds_) return now + kStartDelay;
    const double remaining_seconds = *start_unix_seconds_ - to_seconds(now.time_since_epoch());
    if (!(remaining_seconds >= 0 && remaining_seconds <= to_seconds(24h))) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the start time is {:+.1f} s from when the volumes were ready, expected "
                        "within the next day",
                        remaining_seconds);
    }
    return WallTime(from_seconds(*start_unix_seconds_));
  }

  BenchOptions bench_;
  ClientOptions client_{.io_timeout = kIoTimeout};
  std::string prefix_;
  uint32_t volume_count_ = 16;
  uint64_t volume_bytes_ = 64 * kMiB;
  std::optional<double> start_unix_seconds_;
  bool should_wait_for_start_ = false;
  std::optional<Duration> changes_end_;
  std::string affected_path_;
  std::string gateway_address_;
  std::string endpoints_path_;
  std::string output_path_;
  std::string history_path_;
};

const CommandRegistration<BenchCommand> kBench(
    "bench", "Send load through the native client or a gateway, and verify every read");

}  // namespace
}  // namespace buddy
