# A delayed confirmation deleted a copy that was found diverged later

## Symptom

A model that read the code suspected it, and a simulator scenario reproduced it.

## Cause

`volume confirm` both confirms a restored volume and deletes a diverged copy. The leader chose between these when the
request arrived, so a request for the first could do the second.

## Fix

The ticket records whether the volume had a diverged copy, and a request without that deletes none. A later
confirmation that deletes a copy also voids the earlier tickets.

## Test

`RestartedMemberTest.DelayedConfirmationKeepsACopyThatDivergedLater`.
