# A fence set a loop to neutral again after its return had passed neutral

**Found by** fault schedule 3300401, as a rest of 74 s. A replacement ramped from a push through neutral toward the tuner's value.
Its writes failed on the way, and the fence then wrote neutral.

**Cause.** [Every step of that ramp](fence_disarmed_by_replacement_ramp.md) kept the fence armed.

**Fix.** A step between neutral and the tuner's values has no deadline. That schedule passes.

**Test.** `test_fence_leaves_a_return_alone_once_it_has_passed_neutral` in `tests/agent/test_ramps.py`.
