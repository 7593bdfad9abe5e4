#pragma once

#include <memory>
#include <string>

#include "runtime/file_descriptor.h"
#include "runtime/loop_context.h"
#include "runtime/resolver.h"
#include "runtime/runtime.h"

namespace buddy {

// Returns a closed descriptor and sets errno on failure. Accepted sockets inherit the options.
FileDescriptor create_socket(int family);

std::unique_ptr<Stream> create_accepted_stream(LoopContext& context, FileDescriptor socket);
// See EventLoop::try_release_socket.
FileDescriptor try_take_socket(Stream& stream);
// See EventLoop::try_seize_socket.
FileDescriptor try_take_socket(Stream& stream, std::string& output);
std::unique_ptr<Stream> connect_stream(LoopContext& context, Resolver& resolver,
                                       const std::string& address);

}  // namespace buddy
