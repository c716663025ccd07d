"""true outcomes for clients: a refused device must not get the reply of a method that admits only registered devices.

Trigger: the registered devices are a list. With --control, they are the keys of a map.
"""

from harness import *

METHOD, PARAMETERS = ("issue_code_by_session", [False]) if IS_CONTROL else ("issue_code_by_list", [])
run_check(lambda directory: find_vault_disclosure(directory, METHOD, PARAMETERS))
