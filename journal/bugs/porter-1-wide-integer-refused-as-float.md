# porter-1: An `f64` parameter refuses an exact integer beyond 64 bits

Found by the model tester "porter".

**How it showed.** The JSON integer 2^64 failed an `f64` parameter, although it converts exactly.

**Cause.** Neither the decoder nor the group's check read a bignum as a float.

**Fix.** Both do in a message, with one conversion. A stored value or a pending argument still refuses an upgrade from `u128` to `f64`, because the group cannot tell
whether the new module has this decoder.

**Test.** `float_in_a_message_accepts_a_wide_integer_that_converts_exactly`, which failed without the fix. A service gets the fix when it is rebuilt.
