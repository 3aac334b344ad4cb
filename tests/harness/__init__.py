"""What the cluster tests share: real nodes, stand-ins for brokers, and libraries that break a machine."""
