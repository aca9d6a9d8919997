"""Phase validation, screening and CFAR confirmation, without I/O."""
