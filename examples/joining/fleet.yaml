# The plant has no lag, so short trials and rests let a sweep finish in minutes.
settings: {trial_seconds: 1, lease_seconds: 10, max_hold_seconds: 240, min_rest_seconds: 20}
resources:
  - {id: chw-0, kind: chilled_water}
loops:
  - id: cooling-7
    owner: facilities
    resources: [chw-0]
    max_apply_seconds: 10
    parameters:
      setpoint: {low: 16, neutral: 18, high: 22}
    channels:
      - {id: supply_temp, goal: minimize, unit: °C, max: 26}
  - id: batch-2
    owner: batch
    resources: [chw-0]
    max_apply_seconds: 10
    parameters:
      concurrency: {low: 2, neutral: 8, high: 14}
    channels:
      - {id: throughput, goal: maximize, unit: jobs/min}
