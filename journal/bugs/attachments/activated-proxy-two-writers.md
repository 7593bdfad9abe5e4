# Two guests wrote through a socket-activated proxy

## Symptom

The model that tested the gateway ran a proxy that had inherited its listener from another network namespace. Two
untagged guests both wrote.

## Cause

The gateway searched only the socket tables of the proxy's own namespace, and took an unlisted socket for harmless.

## Fix

A stream socket that no table lists makes the process a possible proxy.

## Failed attempts and wrong guesses

The tables also omit a TCP socket whose connection has ended, so reconnecting clients counted as proxies. For TCP, the rule
now applies only to a process outside the gateway's network namespace.

## Test

`test_guests_behind_the_proxy_have_one_writer`.
