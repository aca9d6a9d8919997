# With several parameters, a weaker harm still gave a complete limit

**Found by** an independent test of [that fix](weaker_harm_gives_complete_limit.md).

**Cause.** The verdict listed only a joint probe, and all of its harm beyond the curves counted as an interaction.

**Fix.** Only an interaction that the diagnosis has measured counts. If the curves miss a fifth of a joint probe's harm, the diagnosis pushes
that probe twice more. Without those pushes, a true interaction beyond the limits would leave every result inconclusive.

**Tests.** `test_weaker_harm_gives_no_complete_limit_under_a_joint_probe` and the test after it, in `tests/fleet/test_understated_curves.py`.
