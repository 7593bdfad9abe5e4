# The API executed requests whose callers had given up

**Found by** the model that read the documents' promises. A late fence ended a newer attachment, and a late `PUT` recreated a deleted volume.
The model that fixed it reproduced both with a paused daemon: the caller timed out, closed its connection and went on, and the daemon executed
the request when it resumed.

**Cause.** The control plane dates a change by its ticket, which the daemon gets only once it has read the request.

**Fix.** The daemon begins no change whose connection is closed. That needs nothing from a caller, since every HTTP client closes a connection on
which it has timed out.

**What stays open.** A request can arrive before the close does, or through a proxy that keeps its own connection. It then has the same bytes as a
deliberate new request, so only the caller could date it. These were considered:

| option | why not |
| --- | --- |
| Refuse a request if its duplicate has ended while it was being received | It needs the first byte to arrive in time, and both requests at one daemon |
| An interim response, whose acknowledgement proves that the caller's socket is open | Clients fail on an interim response that they have not requested |
| A ticket from the caller | It helps no caller of 0.4.0, and a ticket dates neither an attachment nor a fence, which are not in the control log |

**Cost.** A caller that shuts down its sending side before the response gets 503.

**Test.** `test_paused_daemon_executes_no_change_whose_caller_has_timed_out`. The rest is in `tests/known_issues/test_late_api_requests.py`.
