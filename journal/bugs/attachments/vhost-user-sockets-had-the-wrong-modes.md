# The group could list the secret vhost-user sockets, and a reload kept its access

**Found by** the models that tested the outside contracts and the clients.

**Symptoms.** With `socket_group_access` and the packaged unit, any member of the group could list `/run/buddy`, and open the disk of a stopped VM. After
`socket_group_access = false` and a reload, all sockets kept the mode 0660.

**Cause.** The gateway set a mode only when it created something. systemd had already created the directory, with 0755, and a reload inherits its sockets.
For the same reason, a reload that enabled the setting left the vhost-user sockets, and a directory that the gateway had created, closed to the group.

**Fix.** Every start applies the setting to every socket. With the setting, it also makes the sockets' directory searchable for the group and unlistable, if the
gateway's user owns it and it holds only sockets. In any other listable directory, such as `/tmp`, a new vhost-user attachment is refused with the reason. The unit
sets `RuntimeDirectoryMode=0710`, because systemd applies that mode again at each start. The Nova driver's directory of links is unlistable too.

| rejected option | against |
| --- | --- |
| A private subdirectory for the sockets | Existing sockets cannot move. After a downgrade and a reboot, 0.4.0 would not create that directory again |
| Change the mode of any directory | A gateway that runs as root with `unix:/run/nbd.sock` would change `/run` |
| Refuse to start in a listable directory | It would stop gateways that serve only NBD |

The first fix refused only new attachments. The model that tested it showed that enabling the setting then opened the existing sockets of a listable directory.
Now no socket there gets the group's bits, and the gateway logs `vhost_user_group_access_withheld`.

**Cost.** In a listable directory with other files, the group's VMs cannot connect until the operator changes its mode, as the changelog says.

**Tests.** The last four of `tests/test_socket_group.py`, each of which fails without its fix.
