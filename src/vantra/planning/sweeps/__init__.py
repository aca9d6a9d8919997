"""The rules, calendar, scope and cost estimate of a sweep."""
