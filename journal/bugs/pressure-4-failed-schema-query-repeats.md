# pressure-4: a failing schema query runs again for each service

**Found by** a model tester, on real processes of version 4.

**Symptom.** `ssc deploy --prefix` of a module whose schema query exhausts its fuel stalls the group for 11 s with 40 services.

**Cause.** The query ran twice with 500 million fuel, and only a success was stored.

**Fix.** The group stores the cause of a failure with the module, in a new table, and deletes it with the module. The second attempt gets what the first has left, and at least 50 million. It is not omitted, because the SDK of version 3 leaves out the samples that fail.

**Second fix.** Each distinct module still cost one block of 550 million fuel. A guest cannot be interrupted, and a lower limit would refuse [large schemas](services-24-schema-query-runs-out-of-fuel.md).
The query now has a host with fixed answers, so it is a function of the module alone, and the job that compiles an upload runs it too. Replicas already hold deployments until that job ends.
The block is charged the same fuel. Logs of the query are dropped, and an undeclared module sees a fixed name and time in it.

`no_block_runs_the_schema_query_of_a_compiled_upload` replaces the expected failure, which bounded the charge. It counts the fuel that blocks have run.

**Not bounded.** A block runs the query where it also compiles the module: after a restart, and for an upload that four later ones have displaced. The [first port](suspects-4-port-changes-the-interface.md) of a module still runs its queries in the block.

**Test.** `failed_schema_query_runs_once_per_module` counts 2,001 million fuel for two services without the fix.

**Cost.** One more read at the first deployment of a module.
