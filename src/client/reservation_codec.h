#pragma once

#include "client/client.h"
#include "rpc/admin.pb.h"

namespace buddy {

inline proto::VolumeReservation encode_reservation(const VolumeReservation& reservation) {
  proto::VolumeReservation encoded;
  encoded.set_volume(to_integer(reservation.volume));
  encoded.set_number(reservation.number);
  encoded.set_inherited_table(reservation.inherited_table);
  return encoded;
}

}  // namespace buddy
