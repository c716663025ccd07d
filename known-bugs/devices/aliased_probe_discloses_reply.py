"""true outcomes for clients: a device whose entry marks it as inactive must not get its stored reply.

Trigger: the method writes the time of use to that entry before it refuses. With --control, it only reads the entry.
"""

from harness import *

run_check(lambda directory: find_vault_disclosure(directory, "issue_code_by_session", [not IS_CONTROL]))
