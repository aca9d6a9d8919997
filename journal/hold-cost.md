# Held loop-hours per sweep

The tag `baseline` is commit c5ae8d5: 2,286 held loop-hours and at most 36.8 h on vantra-400 over 5 seeds, without a
violation. The real cluster was measured a few commits earlier (cfd8900: 2,295 against 2,304 simulated).

Unless stated, figures here come from the real planner and detector under ideal execution, on generated 400-loop
fleets with exact effects. "One fleet" is seed 11 and "three fleets" is the mean of seeds 11 to 13. One run varies by
about 25 loop-hours, so smaller differences mean nothing. [docs/hold-cost.md](../docs/hold-cost.md) uses other seeds.

## Before the baseline (one fleet)

| change | loop-hours | sweep hours | undecided |
| --- | --- | --- | --- |
| Sequential screening, randomized trains, greedy packing | 2,673 | 66 | 3 |
| A neutral window after each job on a lagged resource | 2,794 | 83 | 23 |
| First looks with 2.3 standard deviations of margin, not 1.7 | 2,579 | 56 | 8 |
| Lag fitted on prewhitened readings | 2,404 | 36 | 0 |

We blamed the stragglers on missing references. They came from false lags: drift looked like a slow transient.

## Where the time goes

Nearly every loop holds during the whole first pass, because its three resources tie it to the rest of the fleet. That
pass costs about 1,000 loop-hours. Retests are most of the rest, and two thirds of them are for lagged channels, which
are 29% of the tests. Half of an estimate's variance is the baseline's.

## Each change alone

| change | before | after | note |
| --- | --- | --- | --- |
| Fit more of a well-modelled transient instead of waiting | 2,290 | 2,258 | one fleet |
| Anneal a schedule of several rounds, 60 moves a job | 2,258 | 2,249 | 56 s of planning instead of 2 |
| First-look margin 1.9, not 2.3 | 2,249 | 2,157 | +1 sweep hour |
| Down-weight spikes and level shifts | 2,118 | 2,086 | |
| Larger shares of the miss budget, counting the overlap of looks | 2,086 | 1,964 | see [miss-rate.md](miss-rate.md) |
| Larger debits from the false-alarm pool | 2,086 | 2,065 | −4 h |
| A sender's trains wait for its retests | 1,931 | 1,896 | −5 h; 603 trains became 514 |
| Trains are less urgent than retests | 1,896 | 1,869 | |
| Sparse rounds start before all loops have rested | 1,896 | 1,895 | 27.7 h became 24.2 |
| Anneal one round only, with 25 times the moves | 1,821 | 1,755 | three fleets, as are the rows below |
| Lags with standard errors; the sender holds through the references | | | +1.8% and +4.7%, for correct miss rates |
| Repeat a look as the noise unit improves | 1,826 | 1,777 | |
| Narrower prior on drift | 1,777 | 1,768 | |

Two response-surface fits (88 and 98 runs, 15 and 16 constants) set the other constants. The optimum is flat: only the
first-look margin, the neutral window and the mean that sizes a job moved the cost by more than 45 loop-hours. The
planner that looks several rounds ahead is commit fc8875f.

## What failed

| idea | result |
| --- | --- |
| Spread the jobs of lightly loaded resources | +26 to +81 |
| A longer gap between the two probes | 1,896 to 1,994 |
| A short first round, to learn the lags | 1,755 to 1,785 |
| Suspects from 3 standard errors, not 3.5 | 2,086 to 2,215 |
| Outliers from 2.4 noise units, not 3 | 1,777 to 1,852 |
| Leave weak couplers unheld during retests | 2,069 to 2,086, and +7 h |
| Shorter references in the first pass | 1,753 to 1,751; a quarter of the length, 1,782 |
| Four times the annealing moves | 1,777 to 1,783 |
| A separate job for slow channels | no change on a harsh fleet, with 38% more experiments |

Annealing the first pass alone for 24 s gave 997 against 1,072 for greedy packing, so scheduling has little left.

Not built, on estimates:

- **Other senders' pulses as references**, where they show nothing. We estimate −380 loop-hours, the largest gain
  left. P5 forbids it: such a window is contaminated whatever it shows.
- **High and low as one contrast.** A one-sided coupling must still be excluded per probe, so the worst case gains nothing.
- **Screening data counted toward confirmation.** It is charged for every test, which doubles the first pass to save
  trains that cost about 190 loop-hours.
- **Interleaved trains with a token per pulse.** At most a quarter of those 190, for several times the leases.

## Later sweeps

Reusing lags, noise shapes and couplings gave 1,754 to 1,713. Every pair needs fresh evidence at full power, and
clearing uncoupled pairs is nine tenths of the cost, so the previous map has little to save.

## Mixed channels (one fleet)

| change | loop-hours | sweep hours |
| --- | --- | --- |
| A collision costs its overlapping cells | 13,017 | 149 |
| It costs the whole window, and retests avoid collisions (with the detector changes above) | 6,793 | 80 |
| The same, ignoring collisions in the first pass | 9,968 | 108 |
| The same, nearly one sender at a time | 6,462 | 111 |
| One-round planner | 6,182 | 96 |
| **Retests accept a few collisions** | 5,858 | 89 |

With one sender at a time most loops optimize, and their couplings add noise to every mixed channel. With many,
windows collide. Either way there are about 20,000 retests instead of 7,000, and holding their noisy neighbors costs as
much as holding the receivers.

Cheap collisions caused a livelock on one of five new fleets: two retests for one receiver shared so many held neighbors
that running them at once paid off, although it voided both. A lost window now also forfeits its share of the job's value.

## Small effects and tight held fractions

| fleet | change | before | after |
| --- | --- | --- | --- |
| 50 loops, `min_effect` 1 | Repeated pulses get their own reference gaps | 1,771 (186 h) | 1,208 (88 h) |
| 70 loops, held fraction 0.2 | Every neighbor's first look comes before retests, until the noise unit has 10 blocks | 1,449 (297 h) | 820 (129 h) |

Both were regressions from tuning on 400-loop fleets at the default settings.

## Harsh fleets (200 loops, seed 4)

Costs swung between 3,000 and 4,500 for no visible reason. A channel whose lag had been revised lost its noise unit,
short holds could not measure it again, and all its neighbors were held for dozens of rounds. With longer holds for such
channels the cost is 3,179. Shorter gaps (0.1 of a pulse, and 1.2 time constants after a job) gave 2,724.

The slow channels set the floor. For a time constant of 7.5 trials under this drift, the best square wave yields about
0.2 units of information per trial, or 80 trials per sender. With 22 senders that is about 2,900 loop-hours per 400
loops, before retests, trains and the fast channels.

## Crowded resources

One sender pushes at a time, so a resource's duration is its lock time. A sender there has 15 couplings and always some
retests, and needs about 90 trials even without idle time. A week gives each of 500 members 50, because loops rest a third of the time. One
randomized train that both screens and confirms would need about 41 trials, plus about 25 for the pairs it leaves, plus
the sender's other resources. It would not fit either, so it was not built.

We first measured 510 h, not the 300 that this predicts, and blamed resting loops. That was wrong: the rounds were full.
Each receiver released its suspects when its own screening ended, so a sender needed about 6.6 trains instead of 2.

| 500 loops on one resource, ideal execution | sweep hours | trials per sender: first look, retests, trains |
| --- | --- | --- |
| Trains wait while the lock is busy with screening; a large pool allows levels up to 0.22 | 304 | 10, 54, 34 |
| **Trains start at 2% of the retests left, and serve those too** | 260 | 10, 33, 39 |
| The same at 7% | 253, with 3.5% more hold time | 10, 29, 46 |
| At 4.5%, with shorter trains and suspects from 3.6 standard errors | 250, with 2.5 times the false detections | 10, 27, 47 |
| Looks twice as long | stopped: 24,000 pairs open at 116 h, against about 10,000 | |

Longer looks fail because pulses follow each other with one neutral trial between them, so the baseline limits the
estimate. The remaining variants only move time between retests and trains. A sender needs 83 trials, and a week
gives about 56. We estimate 200 h for the single train described above, which is still too long.

On ordinary fleets, trains that serve retests change nothing: 1,783 against 1,775 loop-hours over six fleets, and 2,748
against 2,750 at a held fraction of 0.2.

The crowded lock also delayed the loops that it does not reach, to 29.4 h. Their urgency was scaled by its load, and
their rounds waited for all rests while its first pass lasted. With both computed without crowded locks they take 22.2 h.

## Measurements of f012e28

| strategy | held loop-hours | recall | false-alarm rate |
| --- | --- | --- | --- |
| Fixed fan-out blocks, 15 minutes a sender | 8,070 | 0.71 | 0.00030 |
| Fixed fan-out blocks, 25 minutes a sender | 11,750 | 0.93 | 0.00036 |
| **Vantra, first sweep** | **1,942** | 0.97 | 0.00002 |
| Vantra, next sweep with a tenth of the couplings changed | 1,879 | 0.99 | 0.00001 |
| Roofline of a fixed-size test | 629 | | |
| Roofline of a sequential test | 119 | | |

The rooflines assume white noise, no lag, a known baseline and perfect scheduling.

| options | seeds | held loop-hours | at c5ae8d5 | sweep hours | push loop-hours | most-held loop |
| --- | --- | --- | --- | --- | --- | --- |
| None | 801 to 803, 921 to 923 | 1,838 | | 18 to 24 | 87 | 10 h |
| `--faults` | 801 to 803, 921 to 923 | 1,968 | | 25 to 36 | 93 | 12 h |
| `--mixed-channels` | 801 to 803, 921 to 923 | 6,548 | | 98 to 149 | 171 | 56 h |
| `--harsh --traces DIR` | 801 to 803, 921 to 923 | 5,717 | 13,766, on other seeds | 53 to 74 | 253 | 32 h |
| `--harsh --faults --traces DIR` | 801 to 808, 921 to 923 | 6,474 | | 76 to 145 | 292 | 48 h |
| `--max-held-fraction 0.2` | 11 | 3,532 | 3,388 | 129 | 213 | 17 h |
| `--crowded-resource 150` | 11 | 3,780 | 4,589 | 86 | 94 | 31 h |
| `--loops 800 --crowded-resource 500` | 801 | 42,305 | | **284** | 200 | 154 h |
| `--loops 100 --coupled-fraction 0.3` | 11 | 1,401 | 1,870 | 48 | 44 | 30 h |
| `--loops 100 --single-channel` | 11 | 1,243 | 15,338 | 68 | 36 | 33 h |

