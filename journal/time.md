# Clock steps and outages

## Problem

A group had one time, which never decreased. It drove the expiry of requests, all retention, timers and `get_time_ms()`.
With all clocks 48 h ahead for 12 s, every idempotency key expired, so a 15-second-old key ran again. After the correction,
block time stood still for 48 h: timers froze, and every request was past its retention. A real outage had a milder form of
the same fault, because it ended the retention of outcomes that no client had been able to fetch.

A group that restarts cannot tell a step from an outage, and after an outage it must serve clients at the new time at once.
So no design can refuse the jump. It can only make the jump reversible.

## Options

Only the last one was built. The numbers of the others are calculated.

| Option | Why not |
|---|---|
| Bound the rate of block time | At 100 times the real rate, an outage of 48 h takes 29 minutes to end, and a step of 12 s still moves the time by 20 minutes, which is four retention periods |
| Refuse a jump until an operator confirms it | An outage must end without an operator |
| Replicas follow their monotonic clocks and ignore steps | It does nothing across a restart, and a replica that restarts alone then disagrees with its peers |
| Reversible block time, with a list of the expiry intervals whose records are forgotten | When the real time reaches the interval of the step, all requests are refused for its duration plus 30 s |
| The same, but rewrite the records of the step at the correction | It needs an incremental scan, and the records must outlive the step anyway |
| Timers in served time | They are never early, but each outage makes every pending timer late by its length |
| Timers in confirmed time | After each outage, the confirmation would fire the timers of the preceding hour early |
| **Separate block, timer, served and confirmed time** | Chosen |

## Design

- The state tree expires entries by served time. It starts equal to block time, so the expiries of version 1 stay valid.
- Block time never falls below confirmed time. A request record is kept until confirmed time has passed its expiry by the
  retention period. During an unconfirmed jump of 48 h, a new record thus gets 48 h more, and nothing is rewritten later.
- `Expired` needs a record while the expiry is not confirmed. Otherwise the request could run after the correction, when
  its client has already signed a second one.
- Confirmation takes an hour. That bounds the records with a long retention, at 12 to 24 times the normal 5 minutes.
- A leader that sees its wall clock step against its monotonic clock sets one byte in its block. Only a member that has
  seen a step too votes for it; see the [review](review-version-2.md). A missing mark has the effect of a restart.
- Consensus no longer compares a time with that of the parent. Execution ignores decreases below 40 s, and voters accept a
  range of 25 s, so a faulty leader cannot gain served time by alternating its readings.
- The cost is one record per block, and no further read or write per request.

## Wrong guesses

- Counting a gap as 30 s of served time seemed harmless. It would leave confirmed time 30 s ahead after each correction, and
  expire every request. A gap counts as nothing.
- While the clocks are behind, confirmed time cannot advance at the full rate, because they would never reach it. It
  cannot stand still either, because timers would freeze. It advances at half of the rate.
- While two of four clocks are wrong, the view timeout backs off to 60 s, which would delay the recovery. Resetting the
  backoff on a proposal with a wrong time would let a faulty leader reset it at will, so only that view is shortened.
- The clients were part of the fault. A correction that they had learned during the step made their first update after it
  fail, and with one stepped group they alternated between two times.

## Why C6 cannot hold across a restart with wrong clocks

C6 asked that block time never decreases and is near the voters' clocks. Compare two runs. In the first, the group is down
for 48 h. In the second, it restarts at once with clocks that are 48 h ahead, and they are corrected after 12 s.

1. Disks, clocks and messages are the same in both runs until the correction, so no replica can tell them apart.
2. The first run must certify a block without an operator. Its time is near the clocks. A delay of any length only moves the
   correction in the second run.
3. So the second run certifies a time that is 48 h ahead. After the correction, the next block has a lower time, or a time
   that is far from the clocks, or does not exist for 48 h.

The same argument makes timers fire early. Block time takes the first choice, because requests expire by it. C6 holds
whenever the clocks of a quorum are right at its start and do not step.

## The time of services

Version 1 promised services a time that never decreases, and a sleep that advances it by its duration. Giving them block time
broke both. They now get timer time.

| Timer time after a correction | Why not |
|---|---|
| Continues at the full rate | It stays 48 h ahead for ever. A backward step after an outage also added that outage twice |
| Stands still, or runs at half speed | Timers freeze, or take twice as long |
| Never leads, because it is confirmed time | It is wrong for an hour after each real outage, which is far more common |
| A lower bound per service that has read the time | Queries write nothing, and services pass times to each other |
| **Runs 1/16 slower until block time reaches it** | Chosen. Timers are 7% late, and 48 h take 32 days |

Timers that were set before the jump are [postponed](bugs/known-13-restart-with-clocks-ahead.md) by the lead.
A service that prefers the right time to a monotonic one calls `get_block_time_ms()`. Start deadlines are converted to block
time at the caller, because the leads of two groups differ.
