# builder-7: reordered or unknown fields multiply the fuel of each read

**Found by** a model, as the tester "builder".

**Symptom.** After 30 fields were sorted by name, a query that had read 4,500 orders could not read 1,500.

**Cause.** The decoder compared each unexpected name with all names of the struct, byte by byte.

**Fix.** The compiler builds a hash table of the names of each struct and enum (`codec/name_table.rs`). A generated `match` on the bytes would have added code for
each byte of each name. A first table that hashed and compared names in loops still failed the reproduction, and one that compared their ends read 1,827 orders.
Now a name of up to 16 bytes is two masked words, and one query reads 2,531 reordered orders, against 8,542 in their order.

**Test.** `similar_names_are_found_after_few_probes` and `each_byte_of_a_name_is_compared`.

**Cost.** 36 to 72 bytes of data per name. A field out of order still takes about three times the fuel. A module must be rebuilt to get the fix.
