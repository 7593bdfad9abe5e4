#pragma once

#include <chrono>
#include <functional>

#include "bench/bench_options.h"
#include "bench/bench_result.h"
#include "bench/history/history.h"
#include "client/client.h"

namespace buddy {

// Runs a bench on options.thread_count threads, each with its own event loop and client. When every
// volume is attached and prefilled, choose_start_time says when the load starts; it may block.
// `history` is optional. Wrong data and failed requests are reported in the result, not as errors.
Result<BenchResult> run_bench(const BenchOptions& options, const ClientOptions& client_options,
                              HistoryWriter* history,
                              const std::function<Result<WallTime>()>& choose_start_time);

}  // namespace buddy
