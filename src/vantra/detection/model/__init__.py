"""The model of a channel: its noise, its responses and their estimates."""
