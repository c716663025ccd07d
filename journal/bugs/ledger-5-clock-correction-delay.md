# ledger-5: a group stays unavailable after two clocks are corrected

**Found by** a model, as the tester "ledger".

**Symptom.** After two of four clocks had been 30 s off, updates resumed only 16 to 28 s after the correction.

**Cause.** The view timeout backs off to 60 s, and only a proposal that was 40 s off shortened it.

**Fix.** Any proposal that is too far ahead, or older than the widest allowance, shortens its view.

**Test.** `group_commits_soon_after_half_of_its_clocks_are_corrected`, with 38 offsets and durations.

**Cost.** None.
