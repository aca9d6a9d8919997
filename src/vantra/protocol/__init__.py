"""Messages and records shared by agents and coordinators."""
