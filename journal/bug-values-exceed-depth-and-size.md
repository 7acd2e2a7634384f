# Functions built values beyond the limits of depth and size

**Found by** three independent testers (models).

**Symptom.** `jsonb_set` or `jsonb_path_query_array` in a loop nested a value until a stack overflow aborted the node. A function's `OUT` parameters nested a record whose text needed 48 GiB. A `jsonpath` that selected one string 4,000 times took 2 GiB.

**Cause.** The depth of `jsonb` was checked when it was parsed or stored, and a variable is neither. Two places built a record without `build_record`. The size check of `jsonpath` divided the bytes of strings by the size of a node.

**Fix.** A tree becomes a `jsonb` value only through `TryFrom`, which checks its depth and size, and `jsonpath` adds up its items with the same code. Each `json` result has its depth checked too, because a deeper one could be stored and then neither read by `->>` nor restored from a dump. A record has a private constructor. `array_replace` and the assignment to a `jsonb` subscript, which multiply their arguments, check their size while they build.

**Cost.** One more pass over each `jsonb` result, and a search for brackets in each `json` result.

**Test.** `limits_the_depth_of_json_results` and `limits_the_size_of_built_values`.

**Another form.** The fix's independent tester (a model) ended two nodes with `SELECT x, x, ..., x` of a 40 MB string, because each row was copied whole before anything measured it. The places that gather a row now add up its size before each copy, and fail at 256 MiB. The large variables of a call are charged to its database. `limits_the_copies_of_a_large_value_in_a_row` shows both.
