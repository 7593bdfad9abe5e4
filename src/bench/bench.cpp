#include "bench/bench.h"

#include <future>
#include <random>
#include <thread>

#include "bench/bench_worker.h"
#include "bench/gateway_client.h"
#include "runtime/io_uring_runtime.h"

namespace buddy {
namespace {

constexpr Duration kStartPollInterval = 5ms;
constexpr size_t kHistoryBatchSize = 1024;

// What all threads share.
struct BenchPlan {
  const BenchOptions& options;
  const ClientOptions& client_options;
  HistoryWriter* history;
  uint32_t run_id;
  // Read once, so that every thread converts times alike.
  Duration unix_time_offset;
  // Holds an error if the bench is cancelled.
  std::shared_future<Result<WallTime>> start_time;
};

struct BenchThread {
  std::vector<std::string> names;
  std::vector<VolumeRate> rates;
  std::promise<Result<>> preparation;
  BenchResult result;
  std::thread thread;
};

Result<> validate_options(const BenchOptions& options) {
  const TrafficOptions& traffic = options.traffic;
  const auto reject = [](const char* name, auto value, const char* expectation) {
    return make_error(ErrorCode::kInvalidArgument, "{} is {}, expected {}", name, value,
                      expectation);
  };
  const auto is_fraction = [](double value) { return value >= 0 && value <= 1; };
  if (options.slice_index >= std::min<size_t>(options.slice_count, options.volume_names.size())) {
    return reject("the slice index", options.slice_index, "less than the slice and volume counts");
  }
  for (size_t index = options.slice_index; options.gateway && index < options.volume_names.size();
       index += options.slice_count) {
    if (!options.gateway->endpoints.contains(options.volume_names[index])) {
      return reject("a volume without an endpoint", options.volume_names[index],
                    "one for each volume of the slice");
    }
  }
  if (options.thread_count == 0) return reject("the thread count", 0, "at least 1");
  if (!(traffic.requests_per_second >= 0 && traffic.requests_per_second <= 1e9)) {
    return reject("the rate", traffic.requests_per_second, "0 to 1e9");
  }
  if (!is_fraction(traffic.write_fraction)) {
    return reject("the write fraction", traffic.write_fraction, "0 to 1");
  }
  if (!is_fraction(traffic.unaligned_fraction)) {
    return reject("the unaligned fraction", traffic.unaligned_fraction, "0 to 1");
  }
  if (!is_fraction(options.probes.volume_fraction)) {
    return reject("the probe fraction", options.probes.volume_fraction, "0 to 1");
  }
  // A slow probe counts from the fault time, which would make a late one a long stall.
  if (const Duration last_delay = options.probes.delay + options.probes.spread; last_delay > 1s) {
    return reject("the probe delay plus spread", to_seconds(last_delay),
                  "at most 1 s; lower --probe-fraction to send fewer probes");
  }
  if (traffic.request_bytes == 0 || traffic.request_bytes % kBenchSectorBytes != 0 ||
      traffic.request_bytes > 32 * kMiB) {
    return reject("the block size", traffic.request_bytes, "a multiple of 512 up to 32 MiB");
  }
  if (options.sample_interval < 100ms) {
    return reject("the sample interval", to_seconds(options.sample_interval), "at least 0.1 s");
  }
  return {};
}

// Gives each volume of this process's slice to one thread. No thread is left without volumes.
std::vector<BenchThread> distribute_volumes(const BenchOptions& options) {
  const size_t total_count = options.volume_names.size();
  const std::vector<VolumeRate> rates = assign_volume_rates(options.traffic, total_count);
  std::vector<BenchThread> threads(
      std::min<size_t>(options.thread_count,
                       divide_rounding_up(total_count - options.slice_index, options.slice_count)));
  for (size_t index = options.slice_index; index < total_count; index += options.slice_count) {
    BenchThread& thread = threads[index / options.slice_count % threads.size()];
    thread.names.push_back(options.volume_names[index]);
    thread.rates.push_back(rates[index]);
  }
  return threads;
}

// The function owns its client.
BenchWorker::AttachFunction create_attach_function(const BenchPlan& plan, EventLoop& loop,
                                                   BenchContext& context) {
  if (plan.options.gateway) {
    return std::bind_front(&GatewayClient::open_volume,
                           std::make_shared<GatewayClient>(loop, *plan.options.gateway));
  }
  ClientOptions client_options = plan.client_options;
  client_options.on_request_sent = [&](Duration wait) {
    if (context.is_load_running) context.result.client_waits.record(wait);
  };
  const std::shared_ptr<Client> client = create_client(context.runtime, std::move(client_options));
  return [client, &plan](const std::string& name, BenchWorker::AttachCallback callback) {
    client->attach_volume(name, plan.options.is_forced, std::move(callback));
  };
}

void run_worker(const BenchPlan& plan, BenchThread& thread, EventLoop& loop,
                BenchContext& context) {
  BenchWorker worker(context, create_attach_function(plan, loop, context), plan.options,
                     std::move(thread.names), std::move(thread.rates));
  // The loop keeps running while it waits for the start, because attachments need keep-alives.
  std::unique_ptr<Timer> start_timer = loop.create_timer([&] {
    if (plan.start_time.wait_for(0s) != std::future_status::ready) {
      return start_timer->start(kStartPollInterval);
    }
    const Result<WallTime>& start_time = plan.start_time.get();
    if (!start_time) return loop.stop();
    worker.run_load(MonotonicTime(start_time->time_since_epoch() - plan.unix_time_offset),
                    [&] { loop.stop(); });
  });
  worker.prepare_volumes([&](Result<> outcome) {
    thread.preparation.set_value(std::move(outcome));
    start_timer->start(kStartPollInterval);
  });
  loop.run();
}

void run_thread(const BenchPlan& plan, BenchThread& thread) {
  const auto loop = create_event_loop();
  if (!loop) return thread.preparation.set_value(tl::unexpected(loop.error()));
  BenchContext context{.runtime = **loop,
                       .result = thread.result,
                       .run_id = plan.run_id,
                       .is_prefilled = plan.options.should_prefill || plan.options.is_prefilled,
                       .unix_time_offset = plan.unix_time_offset};
  std::vector<HistoryRecord> records;
  if (plan.history != nullptr) {
    context.record_history = [&](const HistoryRecord& record) {
      records.push_back(record);
      if (records.size() < kHistoryBatchSize) return;
      plan.history->append(records);
      records.clear();
    };
  }
  run_worker(plan, thread, **loop, context);
  if (plan.history != nullptr) plan.history->append(records);
}

Result<> wait_for_preparation(std::vector<std::future<Result<>>>& preparations) {
  for (auto& preparation : preparations) RETURN_IF_ERROR(preparation.get());
  return {};
}

}  // namespace

Result<BenchResult> run_bench(const BenchOptions& options, const ClientOptions& client_options,
                              HistoryWriter* history,
                              const std::function<Result<WallTime>()>& choose_start_time) {
  RETURN_IF_ERROR(validate_options(options));
  std::random_device entropy;
  std::promise<Result<WallTime>> start_promise;
  const BenchPlan plan{
      .options = options,
      .client_options = client_options,
      .history = history,
      .run_id = std::uniform_int_distribution<uint32_t>(1, UINT32_MAX - 1)(entropy),
      .unix_time_offset = std::chrono::system_clock::now().time_since_epoch() -
                          std::chrono::steady_clock::now().time_since_epoch(),
      .start_time = start_promise.get_future().share()};

  std::vector<BenchThread> threads = distribute_volumes(options);
  std::vector<std::future<Result<>>> preparations;
  for (BenchThread& thread : threads) {
    preparations.push_back(thread.preparation.get_future());
    thread.thread = std::thread([&plan, &thread] { run_thread(plan, thread); });
  }
  const Result<WallTime> start_time =
      wait_for_preparation(preparations).and_then(choose_start_time);
  start_promise.set_value(start_time);
  for (BenchThread& thread : threads) thread.thread.join();
  RETURN_IF_ERROR(start_time);

  BenchResult result{.start_unix_seconds = to_seconds(start_time->time_since_epoch()),
                     .duration = options.duration,
                     .sample_interval = options.sample_interval};
  for (const BenchThread& thread : threads) result.merge(thread.result);
  return result;
}

}  // namespace buddy
