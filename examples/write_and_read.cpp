// Blocking calls: writes TEXT at the start of a volume, and prints what it reads back.

#include <iostream>
#include <span>
#include <string>

#include <buddy/client.h>

int main(int argument_count, char** arguments) try {
  if (argument_count != 4) {
    std::cerr << "usage: write_and_read CONFIG_FILE VOLUME TEXT\n";
    return 2;
  }
  buddy::api::Client client(arguments[1]);
  buddy::api::Volume volume = client.attach_volume(arguments[2]);

  const std::string text = arguments[3];
  volume.write(0, std::as_bytes(std::span(text)));
  std::string result(text.size(), '\0');
  volume.read(0, std::as_writable_bytes(std::span(result)));
  std::cout << result << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
