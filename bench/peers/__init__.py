"""Other systems, run on the grid workload."""
