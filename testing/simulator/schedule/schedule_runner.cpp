#include "simulator/schedule/schedule_runner.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <map>
#include <memory>
#include <span>

#include "common/check.h"

namespace buddy {
namespace {

constexpr uint32_t kMaxJobCount = 256;
constexpr uint32_t kMaxSimulatedCellCount = 3;
// Of real time, for one schedule.
constexpr unsigned kHangTimeoutSeconds = 120;

struct Counter {
  std::array<char, 48> name;  // Empty for an unused entry.
  uint64_t value;
};

struct Stall {
  Duration duration;
  uint64_t seed;

  auto operator<=>(const Stall&) const = default;
};

// Written by one worker at a time. It outlives a worker that aborts.
struct JobState {
  uint64_t current_seed;
  uint64_t passed_count;
  uint64_t trace_hash_sum;
  Stall longest_stall;
  std::array<Counter, 256> counters;
};

struct SharedState {
  std::atomic<uint64_t> started_count;
  std::atomic<uint64_t> failed_count;
  std::array<JobState, kMaxJobCount> jobs;
};

void report_failure(const ScheduleRange& range, SharedState& shared, uint64_t seed,
                    std::string_view reason) {
  ++shared.failed_count;
  fmt::print(
      "seed {} failed: {}\n  reproduce with: buddy simulate --seed {} --verbose{}{}{}\n", seed,
      reason, seed, range.options.holds_faults ? " --hold-faults" : "",
      range.options.always_restores ? " --restore" : "",
      range.options.cell_count > 1 ? fmt::format(" --cells {}", range.options.cell_count) : "");
  std::fflush(stdout);
}

void add_to_counter(JobState& job, const std::string& name, uint64_t value) {
  const auto counter = std::ranges::find_if(job.counters, [&](const Counter& entry) {
    return entry.name[0] == '\0' || name == entry.name.data();
  });
  CHECK(counter != job.counters.end() && name.size() < counter->name.size());
  std::ranges::copy(name, counter->name.begin());
  counter->value += value;
}

[[noreturn]] void run_worker(const ScheduleRange& range, SharedState& shared, JobState& job) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  while (!range.stops_at_failure || shared.failed_count == 0) {
    const uint64_t index = shared.started_count++;
    if (index >= range.count) break;
    job.current_seed = range.first_seed + index;
    alarm(kHangTimeoutSeconds);
    const ScheduleResult result = run_schedule(job.current_seed, range.options);
    if (result.verdict) {
      ++job.passed_count;
    } else {
      report_failure(range, shared, job.current_seed, result.verdict.error().message);
    }
    job.trace_hash_sum += result.trace_hash;
    job.longest_stall = std::max(job.longest_stall, Stall{result.longest_stall, job.current_seed});
    for (const auto& [name, value] : result.counters) add_to_counter(job, name, value);
  }
  std::fflush(stdout);
  _exit(0);
}

Result<> run_workers(const ScheduleRange& range, SharedState& shared) {
  std::map<pid_t, JobState*> workers;
  const auto start_worker = [&](JobState& job) -> Result<> {
    const pid_t process_id = fork();
    if (process_id < 0) return make_error(ErrorCode::kIoError, "fork: {}", std::strerror(errno));
    if (process_id == 0) run_worker(range, shared, job);
    workers[process_id] = &job;
    return {};
  };
  std::fflush(stdout);
  for (uint32_t index = 0; index < range.job_count; ++index) {
    RETURN_IF_ERROR(start_worker(shared.jobs[index]));
  }
  while (!workers.empty()) {
    int status = 0;
    const auto worker = workers.extract(wait(&status));
    if (!worker || status == 0) continue;
    report_failure(range, shared, worker.mapped()->current_seed,
                   WIFSIGNALED(status) ? strsignal(WTERMSIG(status))
                                       : fmt::format("exit status {}", WEXITSTATUS(status)));
    RETURN_IF_ERROR(start_worker(*worker.mapped()));
  }
  return {};
}

double get_worker_cpu_seconds() {
  rusage usage{};
  getrusage(RUSAGE_CHILDREN, &usage);
  return static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
         static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

void print_summary(const ScheduleRange& range, const SharedState& shared) {
  JobState total{};
  std::map<std::string, uint64_t> counters;
  for (const JobState& job : std::span(shared.jobs).first(range.job_count)) {
    total.passed_count += job.passed_count;
    total.trace_hash_sum += job.trace_hash_sum;
    total.longest_stall = std::max(total.longest_stall, job.longest_stall);
    for (const Counter& counter : job.counters) {
      if (counter.name[0] != '\0') counters[counter.name.data()] += counter.value;
    }
  }
  for (const auto& [name, value] : counters) fmt::print("{:<32} {:>14}\n", name, value);
  fmt::print("longest stall under the bound's conditions: {:.1f} s, in seed {}\n",
             to_seconds(total.longest_stall.duration), total.longest_stall.seed);
  const uint64_t run_count = total.passed_count + shared.failed_count;
  fmt::print("{} of {} schedules passed from seed {}, {:.1f} ms of CPU each, trace hash {:016x}\n",
             total.passed_count, run_count, range.first_seed,
             get_worker_cpu_seconds() * 1000 / static_cast<double>(run_count),
             total.trace_hash_sum);
}

}  // namespace

Result<> run_schedules(const ScheduleRange& range) {
  if (range.count == 0 || range.job_count == 0 || range.job_count > kMaxJobCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "count is {} and jobs is {}, expected at least 1 and 1 to {}", range.count,
                      range.job_count, kMaxJobCount);
  }
  if (range.options.cell_count == 0 || range.options.cell_count > kMaxSimulatedCellCount) {
    return make_error(ErrorCode::kInvalidArgument, "cells is {}, expected 1 to {}",
                      range.options.cell_count, kMaxSimulatedCellCount);
  }
  void* memory =
      mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) {
    return make_error(ErrorCode::kIoError, "mmap: {}", std::strerror(errno));
  }
  const auto unmap = [](SharedState* state) { munmap(state, sizeof(SharedState)); };
  const std::unique_ptr<SharedState, decltype(unmap)> shared(new (memory) SharedState{}, unmap);

  RETURN_IF_ERROR(run_workers(range, *shared));
  print_summary(range, *shared);
  if (shared->failed_count == 0) return {};
  return make_error(ErrorCode::kFailedPrecondition, "{} schedules failed",
                    shared->failed_count.load());
}

}  // namespace buddy
