# Another cluster's backup revokes this cluster's keys

**Found by** the model that tested the operator's tools. After a restore of the wrong backup, and then of the right one, every key stayed revoked whose name the
other cluster had revoked. With keys from before 0.4.0, that included the administrator's.

**Cause.** A controller signs whatever revocations its log has. Servers enforced and kept them although that cluster had refused them, and returned them to the
next leader.

**Fix.** `Leadership` carries the log's cluster identifier, and a server that belongs to another cluster ignores its revocations. 0.4.0 ignores the field, and
sends 0, which means its former behavior, so this needs no finalization.

**Cost.** Ten bytes in each announcement.

**Test.** `test_restore_of_another_clusters_backup_revokes_no_key`, which failed on 22e8773c. The finder's script passes, also with retired keys.
