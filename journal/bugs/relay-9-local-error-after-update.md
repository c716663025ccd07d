# relay-9: `ssc call` exits with 1 for an update that has run

**Found by** a model, as the tester "relay".

**Symptom.** After a panic of the I/O thread of the client, the command reported a local error and no reference.

**Cause.** A dropped responder became `ClientError::Internal`, which the commands took for an error before the request.

**Fix.** An update or a lookup whose thread stops ends as `Unknown` with its reference, also in a `RequestQueue`. The commands list the errors that
are local, instead of those that are not. The same mistake gave exit code 1 for an undecodable reply to a management request, and for unwritable
output after `deploy`, `delete`, `lookup`, `invocation abort` and the changing `service` and `module` commands. The gateway already answered 504.

**Test.** `stopped_thread_leaves_an_update_and_a_lookup_unknown` in `ssc-client`, and `output_that_cannot_be_written_fails_the_command`.

**Cost.** Those cases now exit with 6. An operation holds one more reference to its request.
