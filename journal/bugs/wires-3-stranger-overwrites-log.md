# wires-3: queries of any key erase the log of a service

**Found by** a model, as the tester "wires".

**Symptom.** A read-only device of a new key sent 512 queries with an unknown parameter. `ssc logs` then no longer named the key that had aborted an invocation.

**Cause.** The failure of each signed query or update went into the one ring that also held the lines about the actions of operators.

**Fix.** The lines about aborts and stream repairs also go into a second ring of 512 lines, which no other line overwrites. When `ssc logs` has missed lines, it reads that
ring with `DiagnosticQuery::AuditLog`. Both rings share a key range, so a move copies them together.

**Tests.** `failed_requests_do_not_overwrite_the_record_of_an_abort`, and `logs_show_an_abort_that_later_lines_have_overwritten` with real processes.

**Cost.** A second write per such line. Failed requests still overwrite the other lines, as the bound of the log allows.

**Rejected.** Dropping the lines of queries does not help, because 512 failed updates of any key do the same.
