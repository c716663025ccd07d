# encore-1: one silent gateway ends the check of a route

**Status.** Fixed. The tests are "with any timeout, the check of a route outlasts silent gateways" in `recovery.test.ts`, and
"a first update reaches a moved service although the first gateway is silent or reaches no group" in `route_certificate.test.ts`.

**Found by** a model, as the tester "encore". The fix of sequel-1 caused it.

**Symptom.** A new TypeScript client sent its update to the stopped former group of the service, and got no reply.

**Cause.** A step of 15 s was as long as one attempt, so the second gateway was never asked. A gateway that reached no group had
the same effect, because its empty response also meant that the group answers.

| Option | Result |
|---|---|
| Lengthen the step to one attempt per gateway, within a quarter of `timeoutMs` | The first fix. It changed nothing at the default timeout |
| Divide the step among the gateways | Not built: with many gateways, it would abort each slow but correct one |
| Ask the next gateway after at most 3 s, and keep the earlier attempts | Chosen. All start within half of the step |

An empty response now has `Retry-After` unless the group has answered, and the client then asks the next gateway.

**Cost.** If a group needs over 250 ms for its first answer and another gateway is silent, the first update waits for the step.
A gateway that falsely claims an answer still ends the check.

**The Rust client** asks all members and groups concurrently. With the former group and one member of each other group paused, its first
update took 0.51 to 0.52 s, for each of the four choices of that member.
