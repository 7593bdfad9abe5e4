# A write inside the new size failed just after `resize_volume`

**Found by** the model that checked the record of requests. 145 of 2,775 resizes were followed by `kOutOfRange`.

**Cause.** The attachment checks its cached size, which a route push raised only later.

**Fix.** `resize_volume` looks the volume up before it returns. The answer is a route, which the attachment applies
first.

**Test.** `ClientLibraryTest.AttachmentHasTheNewSizeWhenResizeReturns`.
