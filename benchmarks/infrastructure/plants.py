"""Models of ordinary infrastructure, written from the user documentation without reading the detector.

Each model is a generator that yields its channel's value once a second, before the sensor's noise.
"""

import math
import random
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import count
from typing import NamedTuple

DAY_SECONDS = 86_400


@dataclass
class Inputs:
    """The parameters of the sender and the receiver, each from 0 to 1 with 0.5 as neutral."""

    sender: float = 0.5
    receiver: float = 0.5


Model = Callable[[Inputs, random.Random], Iterator[float]]


class Plant(NamedTuple):
    model: Model
    goal: str
    unit: str
    noise: float  # The standard deviation of the sensor.
    resolution: float  # The sensor rounds to multiples of this, unless it is 0.


PLANTS: dict[str, Plant] = {}


def register_plant(goal: str, unit: str, noise: float, resolution: float = 0) -> Callable[[Model], Model]:
    def register_model(model: Model) -> Model:
        PLANTS[model.__name__.removeprefix("simulate_")] = Plant(model, goal, unit, noise, resolution)
        return model

    return register_model


def clamp_value(value: float, minimum: float, maximum: float) -> float:
    return min(max(value, minimum), maximum)


@register_plant("maximize", "%", 0.3)
def simulate_cache_eviction(inputs, rng):
    """The sender's scans evict the receiver's keys, which its misses load again."""
    resident = 0.9
    while True:
        resident += (0.012 + 0.006 * inputs.receiver) * (1 - resident) - 0.006 * inputs.sender**2 * resident
        yield 100 * resident


@register_plant("minimize", "ms", 0.5)
def simulate_cache_prefetch(inputs, rng):
    """The sender's prefetching helps the receiver. Entries expire after 2 minutes."""
    prefetched = deque([0.5] * 120, 120)
    while True:
        prefetched.append(inputs.sender)
        yield 40 - 14 * sum(prefetched) / 120 - 4 * inputs.receiver


@register_plant("minimize", "ms", 0.05)
def simulate_connection_pool(inputs, rng):
    """The wait for one of 20 connections, by Sakasegawa's approximation, with lognormal noise."""
    while True:
        utilization = 0.3 + 0.5 * inputs.sender + 0.2 * inputs.receiver
        utilization = min(utilization, 0.97)
        wait = 50 * utilization ** (math.sqrt(42) - 1) / (20 * (1 - utilization))
        yield (2 + wait) * rng.lognormvariate(0, 0.15)


@register_plant("minimize", "ms", 1)
def simulate_gc_pause(inputs, rng):
    """The slowest request of the last 15 s. A full collection pauses the process when the heap is full."""
    heap, latencies = rng.random(), deque([20.0], 15)
    while True:
        heap += (0.001 + 0.02 * inputs.sender**3 + 0.001 * inputs.receiver) * rng.uniform(0.5, 1.5)
        pause = rng.gauss(400, 50) if heap >= 1 else 0
        heap %= 1
        latencies.append(20 + 10 * inputs.receiver + rng.expovariate(0.5) + pause)
        yield max(latencies)


@register_plant("minimize", "MB", 2)
def simulate_gc_heap(inputs, rng):
    """A sawtooth above the live objects, of which the sender's buffers are a part."""
    garbage, live = 0.0, 1500.0
    while True:
        live += (600 + 1400 * inputs.sender + 400 * inputs.receiver - live) / 20
        garbage += rng.uniform(5, 15)
        if garbage > 400:
            garbage = 0.0
        yield live + garbage


@register_plant("maximize", "MHz", 10)
def simulate_thermal_throttling(inputs, rng):
    """The package throttles at 90 °C, until it has cooled to 85 °C. The channel is a mean over 15 s."""
    temperature, is_throttled, frequencies = 75.0, False, deque([3000.0], 15)
    while True:
        heat = (30 + 40 * inputs.sender + 6 * inputs.receiver) * (0.7 if is_throttled else 1)
        temperature += (25 + heat - temperature) / 40
        is_throttled = temperature > (85 if is_throttled else 90)
        frequencies.append((2800 + 400 * inputs.receiver) * (0.6 if is_throttled else 1))
        yield sum(frequencies) / len(frequencies)


@register_plant("minimize", "rpm", 25, 30)
def simulate_fan_curve(inputs, rng):
    """The fan has a step for each 5 °C above 50 °C, with a hysteresis of 2 °C."""
    temperature, step = 57.0, 1
    while True:
        temperature += (42 + 22 * inputs.sender + 10 * inputs.receiver - step - temperature) / 70
        if temperature > 55 + 5 * step:
            step += 1
        elif step > 0 and temperature < 48 + 5 * step:
            step -= 1
        yield 3000 + 900 * step


@register_plant("maximize", "min", 0.2, 1)
def simulate_ups_runtime(inputs, rng):
    """The estimate follows Peukert's law, and is published every 30 s in whole minutes."""
    load, runtime = 6.0, 30.0
    for second in count():
        load += (3 + 4 * inputs.sender + 2 * inputs.receiver + rng.gauss(0, 0.3) - load) / 10
        if second % 30 == 0:
            runtime = 30 * (6 / load) ** 1.2
        yield runtime


@register_plant("maximize", "%", 0.05, 0.1)
def simulate_ups_peak_shaving(inputs, rng):
    """The battery supplies the load above the feed's limit, and recharges to 100% below it."""
    charge = 100.0
    while True:
        excess = 40 + 40 * inputs.sender + 20 * inputs.receiver - 80
        charge = clamp_value(charge - max(0.002 * excess, -0.01), 0, 100)
        yield charge


@register_plant("maximize", "req/s", 1)
def simulate_token_bucket(inputs, rng):
    """A shared quota of 200 requests a second. The sender's extreme uses up the burst in 50 s."""
    tokens = 2000.0
    while True:
        demand = 60 + 40 * inputs.receiver
        total = demand + 20 + 140 * inputs.sender
        admitted = min(total, tokens + 200)
        tokens = min(tokens + 200 - admitted, 2000)
        yield demand * admitted / total


@register_plant("maximize", "IOPS", 20)
def simulate_burst_credits(inputs, rng):
    """A volume bursts to 3,000 IOPS on credits, which the sender's extreme uses up in 2 minutes."""
    credits = 120_000.0
    while True:
        demand = 400 + 400 * inputs.receiver
        total = demand + 2400 * inputs.sender**2
        served = min(total, credits + 2000)
        credits = min(credits + 2000 - served, 120_000)
        yield demand * served / total


@register_plant("minimize", "GB", 0.005)
def simulate_log_disk(inputs, rng):
    """Both loops write logs, which are compressed to a tenth and pruned once an hour."""
    current, archived = 0.0, deque([0.0], 24)
    for second in count(rng.randrange(3600)):
        current += (0.5 + 4 * inputs.sender + inputs.receiver) * rng.uniform(0.8, 1.2) / 1000
        if second % 3600 == 0:
            archived.append(current / 10)
            current = 0.0
        yield 40 + current + sum(archived)


@register_plant("minimize", "messages", 0, 1)
def simulate_consumer_lag(inputs, rng):
    """A consumer handles 1,000 messages a second. Its backlog grows only near the sender's extreme."""
    backlog = 0.0
    while True:
        arrivals = rng.gauss(300 + 800 * inputs.sender, 30)
        backlog = max(backlog + arrivals - 900 - 200 * inputs.receiver, 0)
        yield backlog + arrivals * rng.uniform(0.05, 0.1) * (1.5 - inputs.receiver)


def simulate_autoscaler(inputs, rng):
    """Yield the replicas and their utilization. They start within 60 s, and stop after 300 s."""
    requested = deque([10] * 300, 300)
    while True:
        demand = (2.5 + 5 * inputs.sender + 2 * inputs.receiver) * rng.gauss(1, 0.01)
        requested.append(math.ceil(demand / 0.62))
        replicas = max(list(requested)[:-60])
        yield replicas, demand / replicas


@register_plant("minimize", "cores", 0.2)
def simulate_autoscaler_cost(inputs, rng):
    for replicas, _ in simulate_autoscaler(inputs, rng):
        yield 2 * replicas


@register_plant("minimize", "ms", 0.5)
def simulate_autoscaler_latency(inputs, rng):
    """The harm is transient: it lasts until the new replicas have started."""
    for _, utilization in simulate_autoscaler(inputs, rng):
        yield 10 / (1 - min(utilization, 0.95))


@register_plant("minimize", "µs", 3)
def simulate_ssd_write_cache(inputs, rng):
    """Writes are slow once the cache is full, until a fifth of it is free again."""
    used, is_full = 0.0, False
    while True:
        rate = 0.2 + 1.6 * inputs.sender**2 + 0.2 * inputs.receiver
        used = clamp_value(used + (rate - 1) / 80, 0, 1)
        is_full = used > 0.8 if is_full else used >= 1
        yield (60 + 40 * inputs.receiver) * (5 if is_full else 1)


@register_plant("minimize", "ms", 0.2)
def simulate_database_checkpoint(inputs, rng):
    """A checkpoint of 30 s slows the commits. It starts after 1 GB of log, or after 5 minutes."""
    log_size, age = 0.0, rng.randrange(300)
    while True:
        log_size, age = log_size + 0.001 + 0.016 * inputs.sender**3, age + 1
        if log_size > 1 or age > 300:
            log_size, age = 0.0, 0
        yield 3 + 2 * inputs.receiver + (8 if age < 30 else 0)


@register_plant("maximize", "%", 0)
def simulate_circuit_breaker(inputs, rng):
    """Overload causes errors. A breaker then rejects all requests for 30 s. The channel is a success rate."""
    error_rate, open_seconds, successes = 0.0, 0, deque([100.0], 15)
    while True:
        overload = max(0.9 * inputs.sender + 0.2 * inputs.receiver - 0.8, 0)
        errors = clamp_value(0.01 + 0.01 * inputs.receiver + overload + rng.gauss(0, 0.004), 0, 1)
        error_rate += (errors - error_rate) / 20
        open_seconds = max(open_seconds - 1, 0)
        if open_seconds:
            error_rate = 0.0
        elif error_rate > 0.15:
            open_seconds = 30
        successes.append(0 if open_seconds else 100 * (1 - errors))
        yield sum(successes) / len(successes)


@register_plant("minimize", "ms", 0.3)
def simulate_bufferbloat(inputs, rng):
    """A saturated link's queue follows the sawtooth of TCP's window."""
    queue = 0.0
    while True:
        excess = 0.8 * inputs.sender + 0.3 * inputs.receiver - 0.8
        queue = max(queue + 60 * excess, 0)
        if queue > 200:
            queue /= 2
        yield 20 + 2 * inputs.receiver + queue + rng.expovariate(1)


@register_plant("minimize", "tasks", 0, 0.01)
def simulate_load_average(inputs, rng):
    """Linux's load average over 5 minutes."""
    average = 8.0
    for second in count():
        if second % 5 == 0:
            runnable = max(round(rng.gauss(2 + 8 * inputs.sender + 4 * inputs.receiver, 2)), 0)
            average += (runnable - average) * (1 - math.exp(-5 / 300))
        yield average


@register_plant("minimize", "kWh", 0, 0.01)
def simulate_energy_meter(inputs, rng):
    """A counter. The sender's heat raises the receiver's power after a lag."""
    energy, heat = 48_000.0, 0.5
    while True:
        heat += (inputs.sender - heat) / 30
        energy += (40 + 16 * heat + 20 * inputs.receiver + rng.gauss(0, 3)) / 3600
        yield energy


@register_plant("minimize", "kW", 0.8)
def simulate_chiller_staging(inputs, rng):
    """A second compressor starts after 60 s of high load, and then runs for at least 5 minutes."""
    high_seconds, run_seconds = 0, 0
    while True:
        is_high = inputs.sender + 0.3 * inputs.receiver > 0.95
        high_seconds = high_seconds + 1 if is_high else 0
        run_seconds = 300 if high_seconds > 60 and not run_seconds else max(run_seconds - 1, 0)
        run_seconds = max(run_seconds, high_seconds > 60)
        yield 80 + 20 * inputs.receiver + (45 if run_seconds else 0)


@register_plant("minimize", "°C", 0.03)
def simulate_supply_temperature(inputs, rng):
    """A PI controller rejects the sender's heat, until its valve is fully open near the extreme."""
    temperature, integral = 18.0, 0.6
    while True:
        error = temperature - 17 - 2 * inputs.receiver
        integral = clamp_value(integral + 0.002 * error, 0, 1)
        valve = clamp_value(integral + 0.15 * error, 0, 1)
        temperature += (18 + 10 * (0.1 + inputs.sender - valve) - temperature) / 60
        yield temperature


@register_plant("minimize", "°C", 0.05, 0.1)
def simulate_air_recirculation(inputs, rng):
    """Exhaust air reaches the receiver's inlet after 45 s. The room also follows the time of day."""
    exhaust, rise = deque([0.5] * 45, 45), 1.5
    for second in count(rng.randrange(DAY_SECONDS)):
        exhaust.append(inputs.sender)
        rise += (2 * exhaust[0] + inputs.receiver - rise) / 90
        yield 22 + rise + 1.5 * math.sin(2 * math.pi * second / DAY_SECONDS)


@register_plant("minimize", "errors", 0)
def simulate_request_timeouts(inputs, rng):
    """The number of timeouts in the last 15 s, which is 0 in most trials at neutral."""
    timeouts = deque([0], 15)
    while True:
        timeouts.append(rng.random() < 0.01 + 0.02 * inputs.receiver + 0.5 * inputs.sender**6)
        yield sum(timeouts)


@register_plant("minimize", "s", 0.3, 1)
def simulate_replication_lag(inputs, rng):
    """The replica applies the log at a fixed rate, and reports its delay in whole seconds."""
    delay = 0.0
    while True:
        write_rate = (0.3 + 0.9 * inputs.sender + 0.1 * inputs.receiver) * rng.uniform(0.8, 1.2)
        delay = max(delay + 1 - 1 / write_rate, 0)
        yield 1 + delay


@register_plant("maximize", "V", 0.15)
def simulate_tap_changer(inputs, rng):
    """A transformer corrects its voltage by 3 V once that has been 2.5 V off for 60 s."""
    tap, deviation_seconds = 0, 0
    while True:
        deviation = 3 * tap - 10 * (inputs.sender - 0.5) - 3 * (inputs.receiver - 0.5)
        deviation_seconds = deviation_seconds + 1 if abs(deviation) > 2.5 else 0
        if deviation_seconds > 60:
            tap, deviation_seconds = tap - int(math.copysign(1, deviation)), 0
        yield 230 + deviation


@register_plant("minimize", "ms", 0)
def simulate_latency_histogram(inputs, rng):
    """The 99th percentile of 20 requests a second over a minute, interpolated in a histogram's buckets."""
    bounds = (0, 5, 10, 25, 50, 100, 250, 500, 1000)
    rates = deque([1 / 15], 60)
    quantile = 70.0
    for second in count():
        rates.append(1 / (8 + 14 * inputs.sender**2 + 4 * inputs.receiver))
        if second % 15 == 0:
            tails = [sum(math.exp(-rate * bound) for rate in rates) / len(rates) for bound in bounds]
            tails = [max(tail + rng.gauss(0, math.sqrt(tail * (1 - tail) / 1200)), 0) for tail in tails]
            index = next(index for index, tail in enumerate(tails) if tail < 0.01)
            fraction = (tails[index - 1] - 0.01) / (tails[index - 1] - tails[index])
            quantile = bounds[index - 1] + fraction * (bounds[index] - bounds[index - 1])
        yield quantile
