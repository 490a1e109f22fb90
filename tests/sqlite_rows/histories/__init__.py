"""Records all that a crowd of SQL programs sends and gets back, and checks it against a serial run."""
