# A few failed route requests use up the timeout of a TypeScript operation

**Found by** CI, in "clients with the first keys find every service after each change of the cluster", at a load of 120.

**Symptom.** While the former group of a service was paused, an update ended as unknown after its 60 s, without having been sent. The first guess, that it had outlasted its lifetime of 5 s, was wrong.

**Cause.** The delay between the route checks of a read or probe doubled up to 15 s, also if the gateway had failed the check. So there were only eight. The gateway of that test fails every second one at random, and its seed has eight
failures in a row, from draw 105 on. A quiet run needs 103 draws, and a loaded one probably more. With the draws advanced to 103 before the fourth pause, the test failed with the error and the stack of CI.

**Fix.** A check that all gateways have failed is repeated within 2 s, like any failed request. The delay still doubles after an answer. The test is unchanged, and passes with the advanced draws.

**Test.** "a first update reaches a moved service although its gateway fails nine route requests in a row".

**Cost.** One more request per 2 s for each slow read, while its gateways fail route requests.
