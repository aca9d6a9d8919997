"""Runs agents and coordinators in one process, in virtual time, reproducibly from a seed."""
