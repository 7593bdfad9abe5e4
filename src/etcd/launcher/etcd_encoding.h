#pragma once

// What the readers of etcd's write-ahead log and database share.

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <string>

#include <google/protobuf/unknown_field_set.h>

#include "common/buffer.h"

namespace buddy {

inline Buffer read_file_or_empty(const std::filesystem::path& path) {
  std::error_code error;
  const uintmax_t size = std::filesystem::file_size(path, error);
  const Buffer content = Buffer::allocate(error ? 0 : size);
  std::ifstream file(path, std::ios::binary);
  file.read(reinterpret_cast<char*>(content.data()), static_cast<std::streamsize>(content.size()));
  return content.slice(0, file.gcount());
}

inline ByteSpan get_clamped_range(ByteSpan bytes, uint64_t offset, uint64_t size = UINT64_MAX) {
  bytes = bytes.subspan(std::min<uint64_t>(offset, bytes.size()));
  return bytes.first(std::min<uint64_t>(size, bytes.size()));
}

// A protobuf message, read without its schema.
struct EtcdMessage {
  explicit EtcdMessage(ByteSpan encoded) {
    using google::protobuf::UnknownField;
    google::protobuf::UnknownFieldSet fields;
    is_valid = fields.ParseFromArray(encoded.data(), static_cast<int>(encoded.size()));
    for (int index = 0; index < fields.field_count(); ++index) {
      const UnknownField& field = fields.field(index);
      if (field.number() >= std::ssize(integers)) continue;
      if (field.type() == UnknownField::TYPE_LENGTH_DELIMITED) {
        strings[field.number()] = field.length_delimited();
      }
      if (field.type() == UnknownField::TYPE_VARINT) integers[field.number()] = field.varint();
    }
  }

  bool is_valid = false;
  // By field number.
  std::array<uint64_t, 11> integers{};
  std::array<std::string, 11> strings;
};

}  // namespace buddy
