# kiosk-4: a rollout expired during a slow module load

**Found by** a model, as the tester "kiosk". `ssc deploy --prefix` exited with 4 in three of four runs on a busy core. The answer was true.

**Cause.** The fix of [ci-18](ci-18-deployment-expires-during-module-load.md) resent only in `submit_with_module`, which a rollout uses only after a move.

**Fix.** Both send their request with `run_deployment`, which resends after a certified expiry. The cost is that of ci-18. No attempt failed.

**Test.** The case with three expiries in `module_is_uploaded_again_if_its_service_moves_before_the_deployment` fails without the fix.
