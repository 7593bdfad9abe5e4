# The duration of the tests, and tests in real time

A run of `scripts/test` on a new machine with 32 cores took 930 s. The stages ran in sequence, and the end-to-end stage
mostly waited for 454 s.

| change | reason |
| --- | --- |
| The sanitizer build, the seeded bugs, clang-tidy and the models run at idle priority during the end-to-end tests | They need over 4,300 s of CPU time, and have no timeouts. The unit tests have timeouts, so they run afterwards |
| Workers take single tests, the three promise checks first | Those take about 110 s each, and were the last three tests |
| 5 workers instead of 4 | |

At a load average of 40 to 80 and with a partly filled compiler cache, the stages then took 1,195 s in total, and the run
771 s. The changes were not timed separately.

## Tests that depended on the load

- **The etcd leader watchdog** acts only after 40 consecutive probes with a timeout of 50 ms, which a loaded machine need not
  answer. A long election timeout did not help with that. Its decisions now run against mock members in virtual time, which
  detected each of six mutations. One test with real etcd multiplies the watchdog's timeouts by 100. All passed 24 of 24 runs,
  four at a time on two loaded cores.
- **A move of a busy volume** fell to about 16 KiB/s per fill at a load average of 90, as the latency feedback allows, and missed
  a test's timeout of 120 s. The three tests of such moves now disable the feedback.

## A tier for each merge

`scripts/test quick` took 205 s with `JOBS=8` at a load average of 70, without the builds: 1,167 unit tests on four jobs
in 195 s, and meanwhile 24 end-to-end tests on two workers in 113 s. The omitted unit tests are those that exceeded 4 s in one
loaded run, or their whole suite if a quarter of it did.

In a full run, the unit tests in virtual time now also run during the end-to-end tests. That change has not been timed.

## The stages of 0.4.0

One run of each with `JOBS=10` on a 32-core virtual machine, at a load average of 40 to 120:

| stage | wall time, s | CPU time, s |
| --- | --- | --- |
| The sanitizer build, with an empty compiler cache | 1,192 | 7,840 |
| `unit`, 2,023 tests on 5 jobs | 879 | 3,890 |
| `seeded-bugs` | 27 | 47 |
| `tidy` | 509 | 3,690 |
| `threads`, nearly all for its build | 416 | 2,520 |
| `model` | 331 | 1,590 |

On the idle machine with 32 jobs, `end-to-end` took 960 s, of which about 130 s were the release build. From these figures a full run
without a compiler cache should take about 22 minutes. That is an estimate. Two items bound the background stages, whatever the number of
cores: one ownership model takes 330 s, and `OvercommitTest.FillsUnevenlyTo85PercentAndThenLosesAZone` 200 s.

A failed stage no longer ends the run. The stages behind `end-to-end` had printed nothing while it failed, which hid one failing unit test
and four findings of clang-tidy.

A later full run with 32 jobs took 1,300 s, at a load average of about 50 and with most of the builds in the compiler cache. The background
stages took 1,270 s of that: 160 s for `seeded-bugs`, 563 s for `simulated-unit`, 260 s for `tidy` and 283 s for `model`.
