# An idle reader of a shared export made later guests get EPERM

## Symptom

The model that tested the clients opened a reader while a holder on another gateway was disconnected. After that holder
had resumed and written, no guest of the reader's gateway could write.

## Cause

New guests shared the reader's claim. The gateway compared only owner numbers, which a resumed holder's write does not
change.

## Fix

[The primary says whether the shared claim is valid](shared-export-rival-claim.md). Otherwise the guest gets a fresh
one, which later guests share.

## Test

`test_outdated_reader_of_a_shared_export_does_not_stop_later_guests`,
`AttachFenceTest.WriteOfTheResumedHolderVoidsASharedClaim`.
