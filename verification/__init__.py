"""Records a cluster's history from outside and checks the promises. It imports nothing from `vantra`."""
