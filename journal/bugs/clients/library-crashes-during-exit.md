# The client library crashed its program if it connected during exit()

**Found by** the model that tested the clients.

**Symptom.** A program with a global `Volume` returned from `main` while its servers restarted, and died of SIGSEGV before its last write.

**Cause.** OpenSSL registers its cleanup with `atexit` at its first use, so that runs before the destructors of older globals. The next
handshake's `HMAC()` then locked a freed lock.

**Fix.** The handshake uses Nettle's HMAC, which has no global state. `OPENSSL_INIT_NO_ATEXIT` was rejected: it has no effect if the
application has used OpenSSL first. The client's only other call into OpenSSL, `CRYPTO_memcmp`, is stateless.

**Test.** `test_static_volume_reconnects_and_finishes_its_write_during_exit`.
