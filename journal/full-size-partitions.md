# 40,000 changing loops in partitions, on separate machines

## The questions

One machine of 32 cores cannot run 40,000 loops beside five nodes; see [the measurement with one planner](full-size.md).

1. With partitions under one leader, and 0.1% of the loops replaced each hour, how long does a round take at speed 40? Where does its time go?
2. Do fleet changes still take effect promptly at this size, and do they void or delay other experiments?
