# A forced attach did not fence the holder under a handover permit

## Symptom

The model that tested the clients attached with `kForced` after `allow_handover`. The holder could still write.

## Cause

`decide_attach` admitted the client as a standby before it looked at the flag.

## Fix

A forced attach never becomes a standby. It replaces the holder, and ends the permit.

## Test

`AttachFenceTest.ForcedAttachFencesTheHolderUnderAPermit`. An existing test had asserted the wrong behavior. It now
makes the same assertions about an unforced attach.
