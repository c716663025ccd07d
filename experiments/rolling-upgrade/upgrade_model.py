"""Exhaustive model of the upgrade of one group of 4. Usage: upgrade_model.py [DISABLED_RULE].

Members 0 to 2 are correct. Member 3 is Byzantine: it announces and signs anything, and serves nothing. Correct members crash
at any time, which loses what is not durable. The state is frozen by one step, because consensus is not modelled.
"""

import sys
from collections import deque
from collections.abc import Iterator
from itertools import product
from typing import NamedTuple

RULES = ("trial", "durability", "switch", "sync")
# With the signature of the Byzantine member, these are a quorum.
CORRECT_SIGNATURE_COUNT = 2


class Member(NamedTuple):
    has_binary: bool
    has_announced: bool = False
    # Its copy of the last checkpoint: "missing", "written" or "durable".
    checkpoint: str = "missing"
    has_signed: bool = False
    is_switched: bool = False
    # The rules under which it has executed the first block of the next epoch: "", "old", "new" or "new on an old state".
    execution: str = ""


Group = tuple[Member, ...]


def is_certified(group: Group) -> bool:
    return sum(member.has_signed for member in group) >= CORRECT_SIGNATURE_COUNT


def iter_member_steps(group: Group, member: Member, disabled_rule: str) -> Iterator[Member]:
    if member.has_binary or disabled_rule == "trial":
        yield member._replace(has_announced=True)
    if member.checkpoint == "written":
        yield member._replace(checkpoint="durable")
        yield member._replace(checkpoint="missing")
    if not member.is_switched and all(other.has_announced for other in group):
        if member.checkpoint == "missing":
            yield member._replace(checkpoint="written")
        if member.checkpoint == "durable" or (member.checkpoint == "written" and disabled_rule == "durability"):
            yield member._replace(has_signed=True)
    if not is_certified(group):
        return
    if not member.is_switched:
        # A start deletes the files of a checkpoint that is not durable.
        yield member._replace(is_switched=True, checkpoint=member.checkpoint.replace("written", "missing"))
        if disabled_rule == "switch":
            yield member._replace(execution="old")
    elif member.has_binary:
        if member.checkpoint == "durable":
            yield member._replace(execution=member.execution or "new")
        elif disabled_rule == "sync":
            yield member._replace(execution="new on an old state")
        elif any(other.checkpoint == "durable" for other in group):
            yield member._replace(checkpoint="durable")


def find_violation(group: Group) -> str | None:
    if any(member.execution not in ("", "new") for member in group):
        return "a member has executed a block of the next epoch with other rules or another state"
    if is_certified(group) and not all(member.has_binary for member in group):
        return "the group has handed over, and a correct member cannot start"
    if all(member.is_switched and member.checkpoint == "missing" for member in group):
        return "no correct member has the state, and none can replay to it"
    return None


def explore_states(disabled_rule: str) -> str:
    queue: deque[Group] = deque(tuple(map(Member, binaries)) for binaries in product((True, False), repeat=3))
    visited = set(queue)
    while queue:
        group = queue.popleft()
        if violation := find_violation(group):
            return violation
        for index, member in enumerate(group):
            for next_member in iter_member_steps(group, member, disabled_rule):
                successor = (*group[:index], next_member, *group[index + 1 :])
                if successor not in visited:
                    visited.add(successor)
                    queue.append(successor)
    assert any(all(member.execution == "new" for member in group) for group in visited), "no upgrade completes"
    return f"no violation in {len(visited)} states"


for rule in sys.argv[1:] or ("", *RULES):
    print(f"without {rule}:" if rule else "all rules:", explore_states(rule))
