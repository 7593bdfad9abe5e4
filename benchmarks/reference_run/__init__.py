"""The zone outage on separate machines, with one comparable report."""
