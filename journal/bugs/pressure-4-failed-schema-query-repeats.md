# pressure-4: a failing schema query runs again for each service

**Found by** a model tester, on real processes of version 4.

**Symptom.** `ssc deploy --prefix` of a module whose schema query exhausts its fuel stalls the group for 11 s with 40 services.

**Cause.** The query ran twice with 500 million fuel, and only a success was stored.

**Fix.** The group stores the cause of a failure with the module, in a new table, and deletes it with the module. The second attempt gets what the first has left, and at least 50 million. It is not omitted, because the SDK of version 3 leaves out the samples that fail.

**Not bounded.** Each distinct module may still cost one task of 550 million fuel, which needs an upload by the owner of a namespace.

**Test.** `failed_schema_query_runs_once_per_module` counts 2,001 million fuel for two services without the fix.

**Cost.** One more read at the first deployment of a module.
