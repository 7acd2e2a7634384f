"""The systems and the network that the comparison scripts set up, and their workloads."""
