// Feeds arbitrary bytes, in pieces, to the frame decoder and to an unauthenticated channel, and
// checks that a frame made of them survives encoding while a changed one does not.

#include <algorithm>

#include "common/check.h"
#include "rpc/frame_codec.h"
#include "simulator/simulated_world.h"

namespace buddy {
namespace {

// Returns the frames before the first error, encoded again.
std::vector<std::byte> decode_and_encode(ByteSpan input, size_t piece_bytes) {
  std::vector<std::byte> output;
  FrameDecoder decoder;
  decoder.allow_payloads();
  for (size_t offset = 0; offset < input.size(); offset += piece_bytes) {
    // A copy, so that the sanitizer catches a header that outlives its input.
    const Buffer piece =
        Buffer::copy_from(input.subspan(offset, std::min(piece_bytes, input.size() - offset)));
    for (ByteSpan rest = piece.span(); !rest.empty();) {
      const Result<std::optional<Frame>> result = decoder.decode_frame(rest);
      if (!result) return output;
      if (!*result) continue;
      const Frame& frame = **result;
      const EncodedFrameHead head(frame.type, frame.header, frame.payload.span());
      std::ranges::copy(head.get_bytes(), std::back_inserter(output));
      std::ranges::copy(frame.payload.span(), std::back_inserter(output));
    }
  }
  return output;
}

void fuzz_decoder(ByteSpan input, size_t piece_bytes, size_t header_bytes) {
  const std::vector<std::byte> accepted = decode_and_encode(input, piece_bytes);
  CHECK(std::ranges::equal(accepted, input.first(accepted.size())));

  const ByteSpan payload = input.subspan(header_bytes);
  const EncodedFrameHead head(FrameType::kAppend, input.first(header_bytes), payload);
  std::vector<std::byte> encoded(head.get_bytes().begin(), head.get_bytes().end());
  encoded.insert(encoded.end(), payload.begin(), payload.end());
  CHECK(decode_and_encode(encoded, piece_bytes) == encoded);
  encoded[(piece_bytes * 31 + header_bytes) % encoded.size()] ^= std::byte{1};
  CHECK(decode_and_encode(encoded, piece_bytes).empty());
}

// The input is a sequence of type, size and header, which gets valid checksums.
void fuzz_handshake(ByteSpan input) {
  SimulatedWorld world;
  SimulatedHost& host = world.add_host("host");
  std::unique_ptr<Channel> channel;
  const auto listener = host.listen("host:1", [&](std::unique_ptr<Stream> stream) {
    channel = accept_channel(host, std::move(stream), Credential(), Service::kServer,
                             {.on_ready = [] { CHECK(false); }});
  });
  const std::unique_ptr<Stream> stream = host.connect("host:1");
  stream->set_handlers({.on_data = [](ByteSpan) {}, .on_closed = [](const Error&) {}});
  for (std::array<uint8_t, 2> fields{}; consume_struct(input, fields);) {
    const ByteSpan header = input.first(std::min<size_t>(fields[1], input.size()));
    stream->send_copy(EncodedFrameHead(FrameType{fields[0]}, header, {}).get_bytes());
    input = input.subspan(header.size());
  }
  world.run_for(10s);
}

}  // namespace
}  // namespace buddy

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  buddy::ByteSpan input = std::as_bytes(std::span(data, size));
  std::array<uint8_t, 2> parameters{};
  if (!buddy::consume_struct(input, parameters)) return 0;
  buddy::fuzz_decoder(input, parameters[0] + 1, std::min<size_t>(parameters[1], input.size()));
  buddy::fuzz_handshake(input);
  return 0;
}
