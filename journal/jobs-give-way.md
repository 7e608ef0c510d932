# A burst of jobs gives way to routes

A gateway spreads a burst of submissions and finishes over as much time as the cluster needs to keep its commits prompt.
