# connectors-21: a resumed `ssc dev` moves its gateway

**Found by** a model, as the tester "connectors".

**Symptom.** Without `--gateway-port`, each start took another port.

**Cause.** It did not read `gateway.url`.

**Fix.** It takes the port of that file. If another process has it, it warns and takes a free one.

**Test.** `dev_resumes_with_the_port_of_its_gateway`.

**Cost.** None.
