# admin-5: a zero-padded IPv4 address counted as another host

**Found by** a model, as the tester "admin".

**Symptom.** An inventory with the addresses 192.0.2.1 and 192.0.2.001 put two members of a group of 4 on one machine.

**Cause.** The standard parser refuses leading zeros, so the text counted as a host name. The resolver reads it as an address.

**Fix.** An address whose labels are all numbers must be four decimal numbers without leading zeros.

**Test.** `a_numeric_address_must_have_four_decimal_numbers` in `ssc-cluster` fails without the check.

**Cost.** Short forms such as 127.1 are refused too.
