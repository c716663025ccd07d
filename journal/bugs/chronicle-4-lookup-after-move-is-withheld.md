# chronicle-4: a device cannot look up its own long update after the service has moved

Found by a model, as the tester "chronicle". The relayed outcome did not renew the record of the service in the group that had accepted the request.

[wires-2](wires-2-long-update-lookup-is-withheld.md) has the fix, the test and the cost.
