"""The costs of past holds, and the estimates for work that has not started."""
