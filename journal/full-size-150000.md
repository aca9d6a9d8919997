# 150,000 loops on eight nodes

## The questions

One machine of 32 cores holds neither 150,000 connections with their plants nor eight nodes of 8 cores.

1. Do 150,000 changing loops run two rounds in real time on eight nodes while one is cut off? How much of the rest do analyses and planning take, and how large is a node?
2. How many analyses a second do five nodes save, and twenty? What does one node at half speed cost?
