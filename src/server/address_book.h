#pragma once

#include <map>

#include "common/identifiers.h"
#include "rpc/control.pb.h"

namespace buddy {

// The addresses that the controller has sent. An unknown disk has empty addresses.
class AddressBook {
 public:
  void update(const proto::DiskAddress& address) { addresses_[DiskId{address.disk()}] = address; }

  const proto::DiskAddress& get(DiskId disk) const {
    const auto found = addresses_.find(disk);
    return found == addresses_.end() ? proto::DiskAddress::default_instance() : found->second;
  }

 private:
  std::map<DiskId, proto::DiskAddress> addresses_;
};

}  // namespace buddy
