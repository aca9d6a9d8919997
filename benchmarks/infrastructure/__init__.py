"""Plants modelled on ordinary infrastructure, with their truth from paired runs."""
