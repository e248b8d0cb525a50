# The reserve for a repair can lie on the lost server and its partner

**Finder.** A model tester, on real processes of `5d23f3bb`.

**Symptom.** Volumes were created until `policy.reserve_repair_space` refused one. On 8 servers of 952 MiB, `n07` and `n08` then held
568 MiB each, as copies of each other, and the others were full. `node remove n08 --destroyed` was refused, because 384 MiB would have kept
one copy. On 18 servers in three racks, `n17` and `n18` were affected. `status` names such servers beforehand, in `unrepairable_nodes`.

**Cause.** The admission compares only the sum of all free space with the largest server. New volumes fill the fewest servers, so that sum
gathers on the last ones. The free space of the lost server is gone, and a partner cannot take a second copy of its own runs.

**Fix.** From 16 servers the reserve is twice the largest server, which covers the free space of both. With 8 to 15 that would be up to a
quarter of all space, so the bug is open there. The admission would have to keep `unrepairable_nodes` empty, or the placement would have to leave one server empty.

**Test.** `EveryServerOfAFullClusterOfEighteenCanBeRepaired` fails with a reserve of one server. On 8 servers,
`test_reserve_fits_the_repair_of_the_server_that_was_filled_last` is expected to fail.
