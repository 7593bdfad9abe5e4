# A second VM wrote through the vhost-user socket of a paused VM

**Found by** the model that tested the clients. A migration's destination was still paused when a second VM was started with its socket. That VM's writes
succeeded, and after its exit the first guest resumed on changed data: Linux reported 6,243 wrong blocks.

**Cause.** Only the token's process kept a second VM out, and the token gets one when a queue starts. It must not get one earlier, because a handshake has to
succeed without the cluster.

**Fix.** The socket refuses a front end while another process has an open connection that is not refused. Its record already lists the front ends' processes, and
now also which were refused. So after a restart or a reload, the first VM keeps its claim for as long as it runs, even if the second reconnects first.

**Cost.** None in messages. A VM that gives up its disk while the gateway is down keeps the socket until it exits, as it would keep an opened token. A record of
0.4.0 has no processes, so after a crash of that release the first VM to reconnect wins. So it does for VMs that the gateway cannot see.

**Test.** `test_second_vm_cannot_use_the_socket_of_a_vm_that_has_not_started_its_disk`, which fails on 0.4.0.
