# How a TypeScript client passes a retired group

## Problem

Only a group can prove that an update which was sent to it never runs, and a retired group answers nothing. The Rust client verifies the retirement in the
registry. The TypeScript client verifies no registry update, so it tried never to sign for such a group: it checked the route unless the group had hosted a
service in the last 4 minutes. Testers broke that in four ways, and each left an outcome unknown for ever. A gateway that lies about the route would be a fifth.

## Options

| Option | Verdict |
|---|---|
| Keep a drained group for 4 minutes, whatever `outcome_retention_ms` | It closes one of the five, and slows every shrink with a short retention. A stored request stays unknown |
| Probe the group with a certified query before each first update | It closes the lie and the failed request, but not the age. It also adds a round trip at each gateway that works |
| Verify registry updates in TypeScript | A second implementation of thresholds, operator changes and the order of records |
| A last signed statement of the closed group | Groups that version 4 has retired have none |
| Let any group certify the retirement | One group with more than f faulty members could make clients repeat the updates of every other group |
| Let the new host of the service certify it | Chosen |

The client reaches that host along routes that start at the retired group's own page. So the host could already forge every reply for this name, and gains no power. It answers
the existing `DescribeRetirement` with the retirement in its registry, so no message changes. The first plan had no such proof, and only stricter checks before the signature.

Those checks remain, because a former group that is merely down has no such proof. An inconclusive check now continues as an expired query, which uses the route
search of reads. The gateway's claim that a group answers is still believed: if it is false, the update waits for that group or for the proof above.

## When the client asks

Checking the route after each failed attempt would multiply the requests of an overloaded group. So the client asks only if a gateway says `group_retired`. A
false claim costs one route request, and the next attempt goes to another gateway.

## Limits

With a gateway or a host of version 4, an update that was signed for a retired group stays unknown. So does one that expired before the group had drained, because its outcome is no longer retained.
