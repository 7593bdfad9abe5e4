#pragma once

#include "client/client.h"
#include "client/completion_queue.h"

namespace buddy {

// What the bench's volumes on a gateway's two protocols share.
class GatewayVolume : public AttachedVolume {
 public:
  VolumeInfo get_info() const override { return info_; }

  void write_zeroes(uint64_t, uint64_t, Callback<void> callback) override {
    refuse_request("write_zeroes", std::move(callback));
  }

  void provision_zeroes(uint64_t, uint64_t, Callback<void> callback) override {
    refuse_request("provision_zeroes", std::move(callback));
  }

  void get_block_status(uint64_t, uint64_t, Callback<std::vector<BlockStatus>> callback) override {
    refuse_request("get_block_status", std::move(callback));
  }

 protected:
  GatewayVolume(Runtime& runtime, VolumeId volume)
      : info_{.id = volume},
        completions_(runtime, [](std::function<void()>& complete) { complete(); }) {}

  static Callback<Buffer> discard_data(Callback<void> callback) {
    return [callback = std::move(callback)](const Result<Buffer>& reply) {
      callback(reply.map([](const Buffer&) {}));
    };
  }

  template <typename Value>
  void complete_later(Callback<Value> callback, std::type_identity_t<Result<Value>> result) {
    completions_.push([callback = std::move(callback), result = std::move(result)]() mutable {
      callback(std::move(result));
    });
  }

  VolumeInfo info_;

 private:
  template <typename Value>
  void refuse_request(const char* name, Callback<Value> callback) {
    complete_later(std::move(callback),
                   make_error(ErrorCode::kInvalidArgument,
                              "the bench does not support {} through a gateway", name));
  }

  CompletionQueue<std::function<void()>> completions_;
};

}  // namespace buddy
