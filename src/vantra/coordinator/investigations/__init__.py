"""Work that goes ahead of the sweep: investigations of one receiver, and diagnoses beside a sweep."""
