// Calls one method of the client library per line of standard input: COMMAND NAME. Prints one line
// per call: its result, or the name of its error code.

#include <array>
#include <future>
#include <iostream>
#include <latch>
#include <map>
#include <string>
#include <thread>

#include <buddy/client.h>

namespace {

using buddy::api::Client;
using buddy::api::ErrorCode;
using buddy::api::Volume;

std::string get_error_name(ErrorCode code) {
  static const std::map<ErrorCode, std::string> kNames = {
      {ErrorCode::kInvalidArgument, "kInvalidArgument"},       {ErrorCode::kNotFound, "kNotFound"},
      {ErrorCode::kFailedPrecondition, "kFailedPrecondition"}, {ErrorCode::kTimeout, "kTimeout"},
      {ErrorCode::kAttachedElsewhere, "kAttachedElsewhere"},   {ErrorCode::kFenced, "kFenced"}};
  return kNames.contains(code) ? kNames.at(code) : std::to_string(static_cast<int>(code));
}

void write_until_success(Volume& volume) {
  volume.write_async(0, std::array<std::byte, 512>{},
                     [&volume](const std::optional<buddy::api::Error>& error) {
                       if (error) write_until_success(volume);
                     });
}

std::future<void> run_in_callback(Volume& volume, std::function<void()> function) {
  const auto task = std::make_shared<std::packaged_task<void()>>(std::move(function));
  std::future<void> result = task->get_future();
  volume.write_zeroes_async(0, 0, [task](const std::optional<buddy::api::Error>&) { (*task)(); });
  return result;
}

// Two clients attach "disk" and "other". A callback of each runs `action` on the other's volume.
void run_crossed_callbacks(const std::string& config_path,
                           const std::function<void(std::optional<Volume>&)>& action) {
  constexpr std::chrono::seconds kIoTimeout(30);
  std::optional<Volume> first = Client(config_path, kIoTimeout).attach_volume("disk");
  std::optional<Volume> second = Client(config_path, kIoTimeout).attach_volume("other");
  std::latch started(3);
  const auto run_action = [&](std::optional<Volume>& volume) {
    started.arrive_and_wait();
    action(volume);
  };
  std::future<void> first_result = run_in_callback(*first, [&] { run_action(second); });
  std::future<void> second_result = run_in_callback(*second, [&] { run_action(first); });
  started.count_down();
  second_result.wait();
  first_result.get();
  second_result.get();
}

std::string run_command(Client& client, std::map<std::string, Volume>& volumes,
                        const std::string& command, const std::string& name) {
  std::array<std::byte, 512> sector{};
  if (command == "look_up_size_bytes") return std::to_string(client.look_up_size_bytes(name));
  if (command == "attach_volume") {
    volumes.emplace(name, client.attach_volume(name));
  } else if (command == "open_snapshot") {
    volumes.emplace(name, client.open_snapshot(name));
  } else if (command == "create_snapshot") {
    client.create_snapshot(name);
  } else if (command == "read") {
    volumes.at(name).read(0, sector);
  } else if (command == "write") {
    volumes.at(name).write(0, sector);
  } else if (command == "write_async") {
    sector.fill(std::byte{'w'});
    volumes.at(name).write_async(0, sector, [](const std::optional<buddy::api::Error>&) {});
  } else if (command == "write_async_and_detach") {
    volumes.at(name).write_async(0, sector, [](const std::optional<buddy::api::Error>&) {});
    volumes.at(name).detach();
  } else if (command == "write_until_success") {
    write_until_success(volumes.at(name));
  } else if (command == "start_slow_callback") {
    const auto started = std::make_shared<std::promise<void>>();
    volumes.at(name).write_async(0, sector, [started](const std::optional<buddy::api::Error>&) {
      started->set_value();
      std::this_thread::sleep_for(std::chrono::seconds(4));
    });
    started->get_future().wait();
  } else if (command == "write_with_empty_callback") {
    volumes.at(name).write_async(0, sector, {});
  } else if (command == "block_in_crossed_callbacks") {
    run_crossed_callbacks(/*config_path=*/name, [](auto& volume) { volume->get_size_bytes(); });
  } else if (command == "destroy_in_crossed_callbacks") {
    run_crossed_callbacks(/*config_path=*/name, [](auto& volume) { volume.reset(); });
  } else if (command == "detach") {
    volumes.at(name).detach();
  } else if (command == "detach_concurrently") {
    auto other_detach = std::async(std::launch::async, [&] { volumes.at(name).detach(); });
    volumes.at(name).detach();
    other_detach.get();
  } else if (command == "destroy") {
    volumes.erase(name);
  } else {
    throw std::invalid_argument("unknown command " + command);
  }
  return "ok";
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    std::cerr << "usage: client_library_shell CONFIG_FILE IO_TIMEOUT_SECONDS\n";
    return 2;
  }
  // It is destroyed after every exit handler that the library's dependencies register.
  static std::map<std::string, Volume> volumes;
  Client client(arguments[1], std::chrono::seconds(std::stoi(arguments[2])));
  for (std::string command, name; std::cin >> command >> name;) {
    try {
      std::cout << run_command(client, volumes, command, name) << '\n' << std::flush;
    } catch (const buddy::api::Error& error) {
      std::cerr << command << ' ' << name << ": " << error.what() << '\n';
      std::cout << get_error_name(error.get_code()) << '\n' << std::flush;
    }
  }
}
