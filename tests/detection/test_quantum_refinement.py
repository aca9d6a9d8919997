"""A sensor whose first readings lie on a coarser lattice than its own."""

from tests.detection.response_plant import ResponseSweep
from vantra.detection.evidence import decode_evidence


def test_noise_unit_follows_a_finer_quantum():
    sweep = ResponseSweep("abcdefghijklmn", [], 0)
    for quantum, own_gain in ((300, 300), (30, 330)):
        sweep.plant.convert_reading = lambda _, value, quantum=quantum: quantum * round(value / quantum)
        sweep.plant.own_gain = own_gain
        sweep.run_rounds(1)
    channels = [decode_evidence(state).channels[0] for state in sweep.states.values()]
    units = [channel.noise.unit for channel in channels if channel.sensor.quantum == 30]
    assert units and max(units) < 30
