# known-8: a lost device gets its stored reply if the service records refusals

The [authorization hook](../authorization-hook.md) has since replaced the trials and their tests.

Found by a model, as the tester "known". The trial of the lost phone wrote the same audit log as its first update, which counted as an admission, although
its reply differed from that of the account key.

[known-10](known-10-admitted-device-gets-failed.md) has the fix, the test and the cost.
