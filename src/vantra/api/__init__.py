"""HTTP API, authentication, metrics and the web map."""
