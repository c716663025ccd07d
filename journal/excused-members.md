# Replacing a member while another is down

## Problem

The key generation waited for every member that stays. With one host gone and another in repair, a group of 7 had its quorum but could
not replace the first, unless the operator also gave up the second with its data.

## Who decides that a member is left out

| Option | Verdict |
|---|---|
| A timeout in block time | No. A faulty leader decides who is late, so it leaves out f correct members and halts the group by going silent ([membership](membership.md)) |
| Encrypt a share for the absent member's identity key | No. A faulty dealer cheats exactly that member, and nobody can complain |
| Publish the shares of absent members | No. Then f faulty members and one correct member can certify |
| The operators name it in the update | Chosen. It counts among the f faults, and share recovery already existed for outdated key files |

## Where the excusal is stored

| Option | Verdict |
|---|---|
| Call `close_phase` once only excused members are missing | No. An excused Byzantine member announces in time, is then awaited in the later phases, and blocks every attempt |
| A field of the stored attempt | No. It needs a migration of the transcript |
| An announcement without keys, which no valid message has | Chosen. The layout stays, the transcript digest covers it, and replicas see from the transcript alone that they owe nothing |

## The open question of the earlier review

A proof of knowledge is not bound to its session, and [that review](review-membership.md) asked for another look before any member is left out. While
excused and faulty members are together at most f, 2f + 1 correct recipients still determine each polynomial. Beyond that bound, a dealer can
replay an old constant term that it does not know. That term is independent of this session's honest dealings, so it yields no chosen key.

## What the command refuses

The protocol bounds only the number of excused members. That is not enough: a member that is `recovering` takes part in the key generation, but votes in the
next epoch only after a quorum has certified its rejoin. One such member and f excused ones halt the group. So the command counts all staying members
that do not vote, and `registry submit` repeats the check.
