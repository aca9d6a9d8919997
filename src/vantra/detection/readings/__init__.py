"""Which readings and experiments of a hold are valid, and what the sensor does to them."""
