# waits-2, pressure-6: the draws of an older service take every coin

**Found by** two model testers, on real processes of version 4.

**Symptom.** While one service draws thousands of values per block, a draw of a service that was created later never finishes.

**Cause.** A coin took the first 8,192 draws in the order of service and invocation IDs.

**Fix.** The services take turns with one draw each, and within a service the invocations take turns. A slot has no age, and an order of arrival would not survive a restart. So a coin that leaves draws behind stores where the next one continues. A random start needs no record, but the gaps between IDs would make it favour a few invocations.

**Test.** `draws_of_all_services_and_invocations_take_turns` fails without the fix.

**Cost.** One read per block that assigns a coin.
