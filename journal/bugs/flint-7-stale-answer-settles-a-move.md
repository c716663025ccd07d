# flint-7: the answer of an earlier host settles a move too early

**Found by** a model, as the tester "flint". Version 4 has it too.

**Symptom.** A service moved away and back while a group with a held call to it was down. That group then confirmed the second move, and sent the call to the group in between. After an upgrade, the call ran with swapped arguments.

**Cause.** The settlement request found a refresh in progress, and waited only for its end. The answer to that refresh was older than the request, and named the earlier host.

**Fix.** A request replaces each refresh of its names by a new one, so only a host that is at least as new can end the hold.

**Test.** `answer_of_an_earlier_host_changes_no_route_after_the_settlement_request_of_a_later_one`, which failed without the fix.

**Cost.** The request of a move often follows its redirect, and then prolongs the hold by the time between them. The held calls are written once more.
