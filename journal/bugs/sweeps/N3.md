# Under constant faults, a pair that needs a time of day loses all of its attempts

Status: open

**Found by** simulations with `--harsh --faults`. They were repeated after [N1](N1.md) with 8 loops, seeds 1 to 6, a first sweep and a second after `scenario mutate --fraction 0.5`.
One of the twelve sweeps left one pair: seed 1, a removed coupling.

**Trace.** That pair needs a look of about 200 s in a window of two hours. Each day it got five or six rounds there, and 96% to 100% of the recent experiments were void.
Six faults an hour wait for an eligible target, so those of a rest hit the next hold's first push. The round is then futile, and both loops rest for 15 minutes, in which further faults accumulate.
The pair ends as `deadline`, keeps its earlier verdict, and the next sweep continues it.

**Tried.** [Shorter experiments, earlier starts and ending futile rounds](../../sweep-tail.md) are in place. More repeats in a round do not help, because a restarted sender has left its hold.
A fix would let it rejoin that hold, or shorten the rest after a short one. Both change what owners are promised about `min_rest_seconds`, so neither was built.

**Test.** `test_pair_is_decided_although_its_sender_crashes_at_the_first_push_of_each_hold`, expected to fail.
