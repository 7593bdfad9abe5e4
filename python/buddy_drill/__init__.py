"""Runs fault scenarios on a local cluster, and reports on local and multi-machine runs."""
