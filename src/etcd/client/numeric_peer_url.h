#pragma once

// etcd looks a peer's name up at each connection, and gives up before the resolver tries a second
// nameserver. So a member with a host name gets its IP address as another peer URL. A running etcd
// alternates between a member's URLs, so the name still finds a renumbered host.

#include <string>
#include <vector>

#include "etcd/client/etcd_api.h"

namespace buddy {

// The member's named peer address with the host's cached IP address. Empty if there is none.
std::string find_numeric_peer_address(const ListedMember& member);

// Makes `numeric_address` the numeric peer URL of `member`, an element of `members`. etcd refuses
// a URL that another member has, so that member loses it first, unless its name also resolves to
// it. Updates `members`.
Result<> publish_numeric_peer_url(HttpsClient& client, std::vector<ListedMember>& members,
                                  ListedMember& member, const std::string& numeric_address,
                                  CallTiming timing);

// Replaces each numeric peer URL whose member's name now resolves to other addresses.
Result<> correct_numeric_peer_urls(HttpsClient& client, CallTiming timing);

}  // namespace buddy
