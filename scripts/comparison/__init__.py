"""The systems and the network that compare_with_postgres.py sets up."""
