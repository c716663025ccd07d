# piston-2: In a busy group, one large request closes the queue for all clients

**Found by** a model, as the tester "piston". The admission of version 5 reaches that state far more often than that of version 4.

**Symptom.** Beside 200 updates of 500 KB per second, 9 to 60% of the updates of a light client were refused.

**Cause.** During an overload, the limit of the queue can fall to 350 µs of cost, and all flows are refused at twice the limit. One large request costs 2,000 µs.

**Fix.** A flow that would be admitted if no other flow held more than it does is refused only at the limit without an overload, which still bounds the queue.

The tester "sextant" showed that this share was only 10 signed requests at the smallest window, which a client with 20 updates/s exceeded on a starved host (sextant-4).
So while a large request is queued, the flows share at least the cost of the largest one, for admission and for expiry.

**Test.** `requests_above_the_limit_of_an_overload_leave_a_light_flow_its_share`.

**Cost.** During an overload, each of many flows can queue one request, which may then expire instead of being refused at once.
